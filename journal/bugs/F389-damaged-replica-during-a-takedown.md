# F389: during a takedown, a damaged replica that other holders denylist stopped every drain

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** The drain exited 5 with 1 of 5 receipts, beside empty nodes without a denylist. It was never released.
- **Cause.** Since F340, a signer refuses a handoff for denylisted blocks that are taken down too. Holders did not report those, so the repair that replaces a damaged replica saw 5 healthy ones and made no copy.
- **Fix.** A holder also reports the blocks for which it signs no handoff. The leaving node counts only the holders that will sign, and the source of the copies uses the same blocks. `check` still counts a taken-down replica whatever its denylist.
- **Cost.** A new optional field in the answer to `REPAIR`, of up to 32 bytes, which earlier releases ignore.
- **Tests.** `TestDrainDuringATakedownHandsOffADamagedReplica`.
