// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import "testing"

// ExpectFailure records the result of a test that checks the promise which the open bug bugID breaks.
// violation describes how the promise was broken. A nil violation fails the test, so that CI reports a
// fixed bug that is still listed.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("%s no longer occurs: assert the promise directly, and remove %s from docs/known-issues.md", bugID, bugID)
		return
	}
	t.Logf("expected failure of %s: %v", bugID, violation)
}
