# F318: `put` also published an edition with the zero CID

- **Found by** an independent tester (a model), on the fixes of `put`.
- **Symptom.** After an upload with parity, its name could give not-found. It was never released.
- **Cause.** The fix of F294 gave a second uploader the upload's `OnRoot`, which starts the publication.
- **Fix.** That uploader has none.
- **Cost.** None.
- **Tests.** `TestUploadWithParityPublishesOneEdition`.
