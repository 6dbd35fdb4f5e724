# F312: an edition published between a takedown's preview and its statement had useless parity

- **Found by** an independent tester (a model), on the fixes of F276 and F294.
- **Symptom.** Both commands exited 0 without a `parity_error`. The loss of one chunk then destroyed another file of that edition.
- **Cause.** `takedown` compared the catalog only before its confirmation, and `put` read the takedowns before the statement existed.
- **Fix.** After the statement is published, `takedown` lists the catalog again, and replaces the parity of the CIDs that its preview lacked. An incomplete comparison sets `parity_error`.
- **Cost.** A second listing, for up to 30 s longer than the preview took. It delays the command's exit, not the takedown.
- **Test.** `TestEditionPublishedAfterAPreviewSurvivesALostChunk`.
