# K17: Latin-1 text was labeled UTF-8

- **Found by** the developers (models), and listed as a known issue.
- **Symptom.** Plain text whose first 16 KiB are ASCII got `charset=utf-8`, whatever followed.
- **Cause.** An ASCII head is valid UTF-8, and was taken for evidence.
- **Fix.** It counts only if it is the whole file. A head whose only other character is cut off is completed first.
- **Cost.** Longer UTF-8 text with an ASCII head has no charset either, so a browser guesses. Reading further would make a range fetch blocks that are not its own.
- **Tests.** `TestCharsetNeverOverridesTheFile`.
