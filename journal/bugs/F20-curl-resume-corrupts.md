# F20: curl resumes after the body of an error

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** `curl -C - -o FILE` exited 0 twice, and left a file of the right size that started with `502 Bad Gateway`.
- **Cause:** Without `--fail`, curl saves the body of an error.
- **Fix:** curl gets the status and headers of an error, and then a closed connection, so it writes nothing and exits 18. The text is in the header `Lumen-Error`. The manual adds `--fail`.
- **Rejected:** An empty body, with which curl exits 0 and leaves an empty file.
- **Cost:** curl shows an error's text only with `-i`, and exits 18 for an error even if a script only wants the status.
- **Test:** `TestManualCommandsGiveACompleteCopyOrFail` in clienttest.
