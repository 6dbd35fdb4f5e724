# F80: parity failed an upload from a pipe

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** 265 MB from a pipe were refused with room for 274 MB.
- **Cause.** Parity was saved before later content, and no space check covers a pipe.
- **Fix.** For input of unknown size, parity is saved after the root. That of full groups waits in a temporary file. If that cannot be written, it is saved at once.
- **Cost.** Temporary space for about 10% of an input above 240 MiB, and parity no longer overlaps the content of such an upload.
- **Tests.** `TestParityOfAPipeLeavesTheSpaceOfItsContent`, `TestSpoolReturnsEveryChunkAndLeavesNoFile`.
