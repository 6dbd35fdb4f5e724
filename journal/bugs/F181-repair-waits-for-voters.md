# F181: the repair of chunks waited for voters

- **Found by** an independent tester (a model), on the partial fix of F75.
- **Symptom.** With 16 of 20 voters stopped, most repairs held their worker for 8 s.
- **Cause.** A worker wrote the mark of each chunk that had under 5 known holders, as any has after a withdrawal.
- **Fix.** The mark is written in the background. A handoff still waits for it, because the node may stop as soon as it has drained.
- **Cost.** A mark is skipped if the node stops first (see F197). `check --repair` can return before it is written.
- **Test.** `TestRepairDoesNotWaitForVoters`.
