# F53: A node without its disk made other nodes' chunks unreadable

Found by an independent tester (a model), on storage.

**Symptom.** With the disk of one running node unmounted, `get` timed out for a chunk whose records had spilled past that node, for any chunk if it was the only live bootstrap peer, and for an absent key.

**Cause.** The node rejected every miss as busy and named no peers. A fetch kept a busy node in its window without limit, so the search never widened, restarted or concluded.

**Fix.** A node that stays busy for 3 s leaves the window, also if its backoff comes from other fetches. `REJECT` has a new field, *closer*, which a congested node fills too. Five busy nodes still prevent a not-found.

**Failed attempt.** A lookup whose listed holders are all dead or busy slows to one request a second, and may not reach a distant record in time. Lifting that pace sent 205 requests where `TestUnresponsiveHoldersCauseFewLookups` allows 45, so the pace remains.

**Cost.** Field 6 of `REJECT`, and up to 5 more contacts in a congested node's rejection.

**Test.** `TestBusyNeighborDoesNotKeepTheSearchFromWidening`, `TestRejectionOfTheOnlyKnownPeerNamesCloserNodes` and `TestNotFoundPassesOverAtMostFourBusyNodes` in internal/download.
