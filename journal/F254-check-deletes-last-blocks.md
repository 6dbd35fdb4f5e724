# F254: `check` made a first-release holder delete the last copy of some blocks

- **Found by** an independent tester (a model), on the fixes of `check`.
- **Symptom.** Two replicas had damage in different blocks, and one was offline. After a `check`, the file was permanently unreadable.
- **Cause.** The fix of K16 read every block of a first-release replica, and that release deletes a replica when a read meets damage.
- **Fix.** Such a replica is transferred only after another has proved intact. If all 5 are of that release, one is tried first, and the others only if it is intact.
- **Cost.** A short chunk without a proved replica can count a damaged one of that release (K16). A reader of the damaged block, or that release's scrub, still causes the deletion.
- **Tests.** `TestCheckDoesNotReadAllOfALastReplicaOfTheFirstRelease`.
