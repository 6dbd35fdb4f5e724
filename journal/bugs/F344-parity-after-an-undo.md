# F344: a restored file had no usable parity if another was taken down meanwhile

- **Found by** an independent tester (a model), on takedowns.
- **Symptom.** After the takedowns of `a` and `b` and the undo of the first, `a` had a margin of 0 without a `parity_error`. The loss of its chunk then destroyed it.
- **Cause.** The original group has the withheld `b`, and the replacement groups omit `a`. An undo only published its statement.
- **Fix.** If takedowns remain, an undo replaces the parity of its CID and of the catalog entries that share its bytes, or sets `parity_error`. After a revocation, `publisher announce` does so for every entry that has bytes of a remaining takedown, which also covers a takedown whose undo is void.
- **Open** if no command with a publisher key follows the revocation: `announce` has none, and then sets `parity_error`, or a node spreads the list from its network file. **No fix exists** for that. Nodes accept a new chunk only with a publisher's signature, so the parity would have to be saved during the takedown. But served parity that gives `a` a margin without `b` lets any modified client reconstruct `a` while it is taken down, and likewise every other such file. Parity that the takedown itself withholds would have to survive any later takedown, and so be a further copy of the file, which first-release nodes serve.
- **Closed** as a limit in docs/takedown.md. The [rebuild](../rebuild.md) cannot sign new parity either. `catalog check --watch` now counts such entries in `weakened_parity_count`, which has an alert rule, and with `--repair` and a key replaces their parity: `TestWatchReportsAndReplacesParityAfterAModeratorsRevocation`.
- **Cost.** An undo and `announce` ping their peers once more. While other takedowns remain, they compare the catalog for up to 30 s and save the new groups. That delays the command's exit, not the undo or the revocation.
- **Tests.** `TestUndoReplacesParityThatAnotherTakedownImpairs`, `TestParityIsReplacedDirectlyAfterAModeratorsRevocation`. `TestRepairReplacesParityAfterARevocationVoidsOneOfTwoTakedowns` expects a failure before its repair, and requires the margin after it.
