# F195: A chown or chmod of voters.log made the next restart count as a reboot

- **Found by:** A review of the code (a model).
- **Showed:** After a `chmod` of a running node's journal, its next process was not intact. With voters down, absent keys then time out (F57).
- **Cause:** The checkpoint kept the change time of the last write.
- **Fix:** The node reads the change time again every minute and at its stop. It has locked the directory until then, and the next start still compares the digests. **A change while it is stopped remains a case of F57.** The change time is all that differs after a release without checkpoints has acknowledged marks, and the journal is restored from a hard link. Ignoring it would trade a timeout for a false not-found. The package's scripts run neither command.
- **Cost:** One `stat` a minute.
- **Test:** TestCheckpointFileSurvivesAChmodWhileTheNodeRuns.
