# F202: A crash within a minute of a `chmod` counted as a reboot

- **Found by:** An independent tester (a model), on marks.
- **Showed:** With 1 of 8 voters down, the others got a `chmod` of `voters.log`, and SIGKILL 3 s later. After their restart, absent keys timed out.
- **Cause:** The checkpoint took the journal's new change time only every minute and at a clean stop.
- **Fix:** The node compares it every second. A crash within that second still counts as a reboot, which the README lists under F57.
- **Cost:** One `stat` each second.
- **Test:** TestCheckpointFileSurvivesACrashSoonAfterAChmod.
