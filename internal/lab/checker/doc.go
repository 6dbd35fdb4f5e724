// Package checker tests a history against the promises of the system. It shares no logic with the
// code under test.
//
// A receiver does not record a request that its caller cancels before the deadline of unanswered_request, or that the
// transport drops before it decodes the header. Such a request counts only if the caller's operation fails. Repaired
// replicas and parity are not required to replace signers, and the signers of a catalog entry are not recorded.
package checker
