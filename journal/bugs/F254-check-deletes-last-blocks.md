# F254: `check` made a first-release holder delete the last copy of some blocks

- **Found by** an independent tester (a model), on the fixes of `check`.
- **Symptom.** Two replicas had damage in different blocks, and one was offline. After a `check`, the file was permanently unreadable.
- **Cause.** The fix of K16 read every block of a first-release replica, and that release deletes a replica when a read meets damage.
- **Fix.** Such a replica is transferred only after another has proved intact. While 5 of that release remain, they are tried one at a time. Trying only one let a chunk with 6 holders, 2 of them damaged, pass as healthy, as another tester showed.
- **Cost.** A short chunk without a proved replica reports those of that release as `unverified`. A reader of the damaged block, or that release's scrub, still causes the deletion.
- **Tests.** `TestCheckDoesNotReadAllOfALastReplicaOfTheFirstRelease`, `TestCheckCountsNoDamagedReplicaAmongSixOfTheFirstRelease`.
