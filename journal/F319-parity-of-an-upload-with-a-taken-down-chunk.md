# F319: the parity of an upload with a taken-down chunk exceeds 25%

- **Found by** an independent tester (a model), on the fix of F294.
- **Symptom.** `parity_size` was 45% of such an upload, instead of 22%.
- **Cause.** `put` saves the unusable group first, and then its replacement.
- **Fix.** **Open.** Omitting the replacement would bring back F294, which loses data. Not attempted: leaving known takedowns out while the groups are encoded. A takedown during the upload would still need both groups.
- **Cost.** None.
- **Test.** `TestParityOfAnUploadWithATakenDownChunkIsWithinItsBudget` is expected to fail.
