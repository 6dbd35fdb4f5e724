# F48: A stopped local node counts as fs.ErrNotExist

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** `http.FileServerFS` answered 404 for a saved file, and a denylist skipped editions of a name.
- **Cause:** `ErrNoNode` also wrapped the dial's `ENOENT`.
- **Fix:** The error has only the text of its cause.
- **Cost:** None.
- **Test:** `TestUnknownTakedownsGiveARetryableError`.
