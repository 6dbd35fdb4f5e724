# F259: a repair makes a first-release holder delete its damaged replica

- **Found by** an independent tester (a model), on the fix of F254.
- **Symptom.** In the state of F254, `check --repair` left the file permanently unreadable.
- **Cause.** The only reachable holder is asked for copies. It reads its replica, and that release deletes one that is damaged.
- **Fix.** **Open, and impossible with that release.** An intact and a damaged replica give the same answers until the damaged block is read, which deletes all unread blocks. A last replica has to be copied in the first case, so every block has to be read in both. Refusing while another holder is offline would instead leave every intact last replica unrepaired. Upgrading the holder ends it.
- **Cost.** None.
- **Tests.** The repair in `TestCheckDoesNotReadAllOfALastReplicaOfTheFirstRelease` is expected to fail.
- **Closed.** An outdated holder is asked for no block or copy by a check or a repair. A download can still make it delete a damaged replica. Test: `TestOutdatedHolderIsUnverifiedAndAskedForNoBlockOrCopy`.
