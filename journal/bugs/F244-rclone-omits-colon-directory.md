# F244: rclone omitted a top-level directory with a colon

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `rclone copy` exited 0 without its files, and `sync` deleted them.
- **Cause.** rclone requests `./NAME/` for such a name, and accepts only links whose resolved path keeps that dot segment.
- **Fix.** For rclone, a listing whose path has a colon also links to each entry through `%2E/`. That does not depend on the request's own dot segment, which a proxy may remove.
- **Cost.** One more row for each entry and each segment with a colon.
- **Tests.** `TestRcloneCopiesNamesWithAnyPunctuation`.
