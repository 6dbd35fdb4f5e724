# F344: a restored file had no usable parity if another was taken down meanwhile

- **Found by** an independent tester (a model), on takedowns.
- **Symptom.** After the takedowns of `a` and `b` and the undo of the first, `a` had a margin of 0 without a `parity_error`. The loss of its chunk then destroyed it.
- **Cause.** The original group has the withheld `b`, and the replacement groups omit `a`. An undo only published its statement.
- **Fix.** If takedowns remain, an undo replaces the parity of its CID and of the catalog entries that share its bytes, or sets `parity_error`. **Open** if a moderator's revocation ends the takedown. `check --repair` with a publisher key restores the margin then. An automatic replacement was not attempted: saving parity needs a publisher key, which neither nodes nor `revoke` and `announce` are given.
- **Cost.** An undo pings its peers once more. While other takedowns remain, it compares the catalog for up to 30 s and saves the new groups. That delays the command's exit, not the undo.
- **Tests.** `TestUndoReplacesParityThatAnotherTakedownImpairs`. `TestRepairReplacesParityAfterARevocationVoidsOneOfTwoTakedowns` expects a failure before its repair, and requires the margin after it.
