# F277: the preview omitted other files of the same CID

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Two disk images of a tree shared a chunk of zeros. The takedown of one made the other unreadable, unannounced.
- **Cause.** The comparison skipped the plan's CID, also if the plan covered only a path.
- **Fix.** It compares the rest of that tree, for shared bytes and for likely copies.
- **Cost.** The preview reads all of that tree's manifests.
- **Tests.** `TestPreviewListsOtherFilesOfTheSameTree`.
