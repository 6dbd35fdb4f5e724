# F127: rclone kept a truncated file

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** The documented `rclone copy --http-no-head` exited 0 with 9,424 of 90,000 bytes.
- **Cause.** Without a size, which the fix of F8 took from it, rclone takes a body that breaks within 100 KiB for a small file.
- **Fix.** rclone gets its status only once 100 KiB, or the whole body, are verified. That also covers a `GET` after a deferred probe. The manual adds `--streaming-upload-cutoff 0` for a broken connection.
- **Cost.** Up to 100 KiB for each of rclone's requests.
- **Tests.** `TestRcloneGetsAnErrorStatusForAFailureInTheFirst100KiB`.
