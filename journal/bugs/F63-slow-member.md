# F63: `get` timed out while another member was arriving

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** With margin 0 and one member at 600 kbit/s, `get` exited 4 after 31 s.
- **Cause.** A member that was not written yet was an erasure, and no attempt followed the timeout.
- **Fix.** A reconstruction that lacks shards waits for the members whose fetches are advancing, without holding a slot, and runs again.
- **Cost.** A download that fails can take longer to do so.
- **Tests.** `TestReconstructionWaitsForASlowMember`.
