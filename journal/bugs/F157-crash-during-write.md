# F157: A voter that crashes during a write is not intact

- **Found by:** An independent tester (a model), on the fixes of the voters.
- **Showed:** With 4 voters down, SIGKILL during uploads made absent keys time out.
- **Cause:** The checkpoint follows the sync, so the journal has changed since.
- **Fix:** Directly before a write changes the journal, the checkpoint gets its offsets, its time and the digests that will follow it. A journal that last changed within 0.5 s of that time is compared with those digests if it has the whole write. Otherwise the partial append is discarded, and the earlier digests apply.
- **Cost:** A second write to memory, of 40 kB, for each sync. A crash after the disk has delayed the system call by over 0.5 s still counts as a reboot, since a later change time could be that of a restored backup.
- **Test:** TestNotFoundAfterACrashDuringAWriteWhileVotersAreDown, TestCheckpointFileResolvesAnInterruptedWrite, TestCheckpointsUnderRandomFaults.
