# F271: After a repair that lost no marks, a revocation makes a valid name time out

- **Found by:** An independent tester (a model), on departures.
- **Showed:** Edition 1 was acknowledged, 2 skipped and 3 abandoned. After `network repair --all` and a cutoff at edition 1, `resolve` exited 4. In a simulated network, an abandoned edition 2 or a revocation without a cutoff has the same effect.
- **Cause:** The repair writes an abandoned entry's edition marks without acceptance marks. Since the fix of F200 it also writes those of the numbers below, without skip marks, so the case with a skipped number is a regression. Once the key is revoked, a reader passes over neither.
- **Fix:** **Open.** Publishing the name again ends the timeout. Passing over a reserved number without publication marks was not implemented, because it is unsafe: f5e6ecf writes no publication marks, and can have an acknowledged edition with that number. If its holders and records are unreachable, the reader sees the same marks and would return the older edition, as in F203.
- **Why the fix of F200 stays:** Without it, a gap in the edition marks hides an acknowledged edition. That is a wrong answer, and this is a timeout.
- **Cost:** None: nothing changed.
- **Test:** Expected failure: TestCutoffPassesOverAnAbandonedEditionAfterARepair.

**Closed** by [storing the entries on the voters](../catalog.md): `TestRevocationNamesTheLastValidEditions`. A name that already timed out does so until it is published again.
