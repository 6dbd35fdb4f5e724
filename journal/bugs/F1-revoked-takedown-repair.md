# F1: A taken-down chunk of a revoked publisher was never repaired or drained

- **Found by:** an independent tester (a model), on storage, names, operator and review.
- **Cause:** The receiver's evidence was a GET of block 0, which holders withhold.
- **Fix:** The voters' mark or a holder's confirmation is the evidence, and holders with a denylist are asked to copy too.
- **Cost:** STORE has a repair flag (key 4). Older receivers still refuse such chunks. A modified sender with a mark collision no longer has to serve a block.
- **Test:** TestBlockedChunkOfARevokedPublisherIsDrainedAndRepaired.

| Internal use of `GET` | With withheld blocks |
|---|---|
| Evidence for a revoked key, listing holders | Needs no block |
| Proof in a check or repair | A takedown's rejection counts; a denylist's does not, but that holder copies |
| Readability of damaged replicas, new parity | Skips what is taken down |
| Reconstruction | Uses replacement groups (F2) |
| Rewrite of a damaged replica, and its authorization | A signed rewrite request, and the authorization in the rejection (F3) |
| Space estimate, hot copies | Counts the chunk as new; makes no copy |
