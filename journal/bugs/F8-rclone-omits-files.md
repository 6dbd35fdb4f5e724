# F8: rclone exits 0 with files missing, deleted or stale

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** `rclone copy` from another host exited 0 with most files missing. With the local node stopped, `rclone sync` deleted files of a mirror. It also kept a changed file of the same size.
- **Cause:** rclone sends up to 64 `HEAD` requests at once, and takes a failed one for an absent file. They exceeded the limit of 32 for a client, and fetched a block for the content type. Without `Last-Modified`, rclone compares only sizes.
- **Fix:** Under `/list/`, rclone's `HEAD` needs only manifests, has its own limits, and gets 202 instead of an inconclusive error, which moves the failure to the `GET`. `Last-Modified` is a hash of the `ETag`. The manual adds `--http-no-head`. A tar stream that fails between two members now ends with an invalid header.
- **Rejected:** `Last-Modified` for every client: `wget -N` and `curl -z` compare times for order, and would skip changed files.
- **Open:** Without `--http-no-head`, rclone still omits a file whose `HEAD` never reaches the gateway. No server can prevent that, since it receives no request. `TestRcloneCopiesAFileWhoseHeadRequestIsRefusedByAProxy` is expected to fail.
- **Cost:** Existing mirrors download every file once more, and get arbitrary file times. Files under `/list/` have `Vary: User-Agent`.
- **Test:** `TestManualCommandsGiveACompleteCopyOrFail` in clienttest runs the client commands of this manual and the last.
