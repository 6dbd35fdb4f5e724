# F71: Close does not end a Put whose reader blocks

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** The call was still in progress 10 s after `Close`.
- **Cause:** The wait for input watched only the caller's context.
- **Fix:** An upload's context also ends with a node in the same process.
- **Cost:** None.
- **Test:** `TestCloseEndsPutWhoseReaderBlocks`.
