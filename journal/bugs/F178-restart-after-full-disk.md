# F178: A restart after full disks stopped not-found

- **Found by:** An independent tester (a model), on the record of clients' requests.
- **Showed:** With 1 of 12 voters down, 5 that had had full disks restarted, and absent keys timed out.
- **Cause:** A failed append changed the journal after its last checkpoint.
- **Fix:** That of F157: the checkpoint describes the append, and the next start discards its partial data.
- **Cost:** See F157.
- **Test:** TestCheckpointFileResolvesAnInterruptedWrite, in the case of a partial append.
