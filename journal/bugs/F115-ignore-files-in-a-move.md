# F115: moving a first-release tree to a new root key dropped files

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** The documented `get` and `put` of a tree with a `.lumenignore` gave another CID, with fewer files.
- **Cause.** The first release published such files and applied none. Nothing could turn them off.
- **Fix.** `put --no-ignore-files` does. The procedure uses it, and checks the old CID in the new network. It cannot be automatic: on disk, a downloaded tree and one whose owner wants the exclusions are the same.
- **Cost.** One more flag.
- **Tests.** `TestNoIgnoreFilesPublishesEveryEntry`.
