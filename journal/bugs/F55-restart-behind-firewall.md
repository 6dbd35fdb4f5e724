# F55: Restarted nodes behind a firewall reported "direct"

Found by an independent tester (a model), on the operator's tools.

**Symptom.** After a restart of the network, such nodes had no relays, and a chunk whose last signer was one of them timed out.

**Cause.** The reachability test knew only the contacts of this process, but the firewall still admitted those of the previous one.

**Fix.** A positive result is confirmed from a new socket if it is new, or within 10 minutes of the start. A peer that did not answer counts as contacted. A firewall that filters by address alone passes that test too, so the record asks for fallback relaying in those 10 minutes.

**Cost.** One more `DIAL_BACK` for each such test, and one more change of the record after each start.

**Test.** `TestOldMappingsDoNotMakeANodeReachable` in internal/nat.
