# F257: a takedown during `check` made healthy holders unreachable

- **Found by** an independent tester (a model), on the fixes of `check`.
- **Symptom.** One file of a pack was taken down during its transfer from second-release holders. `check` reported all 30 files as unreadable.
- **Cause.** Holders have a statement up to 10 s before a client, which took their rejection for a denylist. The transfers of K16 made that window likely.
- **Fix.** Before it decides, the checker pulls the statements of that holder, or of its relay, if their digest differs. Behind a relay of the first release, which another tester showed to be missed, it asks up to 20 other peers.
- **Cost.** One ping, or those calls, for each chunk that a holder's denylist withholds.
- **Tests.** `TestCheckLearnsATakedownFromTheHolderThatEnforcesIt`, `TestCheckLearnsATakedownFromOtherPeers`.
