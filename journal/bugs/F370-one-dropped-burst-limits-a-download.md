# F370: one holder's dropped burst limited a new reader for 30 s

- **Found by** the testbed, in `absent-key` at seed 9202, on a loaded host.
- **Symptom.** A new reader's download of 2 MB missed the testbed's deadline of 30 s, with all 5 signers up (`lost_after_ack`). The uplink of one had fallen from 100 to 1 Mbit/s 7 s before.
- **Reproduction.** That run kept no history, and 4 reruns with the same seed had no violation. In virtual time, with similar signers and that fall just before the read, 3 of 180 new readers took 32 to 38 s. So the cause below explains the violation, but was not traced in it.
- **Cause.** That holder sent its first ranges at its old rate, and its own queue dropped about 80 packets. The reader attributed them to its link, and limited all sources to that holder's 30 kB/s. The limit held until 600 packets had repaid the loss, which takes about 30 s at that rate. Blocks kept arriving, so the fetch itself did not time out.
- **Fix and cost.** Those of [F356](F356-lossy-holders-stall-a-reader.md): the first block from a healthy source ends the limit. The slowest of the 180 reads then took 6 s.
- **Tests.** `TestWitnessEndsTheLossLimitOfAnotherSource`.
