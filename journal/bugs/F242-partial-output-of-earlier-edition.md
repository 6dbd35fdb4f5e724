# F242: `get` kept the partial data of an earlier edition

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** After an interruption and a new edition, every repetition failed with a full disk on which the content fits.
- **Cause.** The partial content was named after its CID, and that of other CIDs was deleted only after success.
- **Fix.** A download takes over the earlier content, which it verifies as it does its own, and deletes any further one.
- **Cost.** Two unfinished downloads can no longer share one output path.
- **Tests.** `TestResumeKeepsTheMatchingBlocksOfAnotherEdition`.
