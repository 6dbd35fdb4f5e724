# F172: damaged blocks in two shards stopped `get` and `check --repair`

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** Two packs of a group with one parity chunk each had one replica with one damaged block, at different offsets. `check` reported margin 0, but `get` timed out and `check --repair` restored nothing.
- **Cause.** That of F171: each pack was an erasure for all of the other.
- **Fix.** Downloads and repair share one decoder for single blocks. It keeps the chunk's own intact blocks, and uses those of every other shard. It also restores parity chunks, and verifies against the key if the block hashes are lost.
- **Cost.** Such a reconstruction also reads the damaged shards. Not measured.
- **Tests.** `TestAuditAgreesWithGet`, `TestGroupSurvivesADamagedBlockInEveryShard`.
