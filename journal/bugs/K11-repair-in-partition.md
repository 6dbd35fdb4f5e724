# K11: A repair in a partition caused false denials

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** The voters on the other side denied a later upload.
- **Cause:** Voters that did not answer were taken to be stopped.
- **Fix:** Without a confirmation, the repair refuses if they could deny, and keeps the list if they could hold or take a mark. The randomized test found two holes in the first attempt: a list with no open voter (seed 177), and a seat that had not joined (seed 293). A false confirmation remains outside the assumptions. F123 covers concurrent repairs.
- **Cost:** Scripts need `--yes`, and Go programs `AssumeStopped`, after a loss of voters.
- **Test:** TestUnconfirmedRepairInAPartitionCausesNoDenial, TestUnconfirmedRepairsUnderRandomFaults.
