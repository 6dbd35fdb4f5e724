# F312: an edition published between a takedown's preview and its statement had useless parity

- **Found by** an independent tester (a model), on the fixes of F276 and F294.
- **Symptom.** Both commands exited 0 without a `parity_error`. The loss of one chunk then destroyed another file of that edition.
- **Cause.** `takedown` compared the catalog only before its confirmation, and `put` read the takedowns before the statement existed.
- **Fix.** After the statement is published, `takedown` lists the catalog again, and replaces the parity of the CIDs that its preview lacked. An incomplete comparison sets `parity_error`. **Open** for an entry that appears after that listing, from an upload whose client had not received the statement. Not attempted: fetching the takedowns after each upload's catalog entry, which would make every upload wait for a majority of its peers, or delaying the listing by a minute.
- **Cost.** A second listing, for up to 30 s longer than the preview took. It delays the command's exit, not the takedown.
- **Tests.** `TestEditionPublishedAfterAPreviewSurvivesALostChunk`. `TestUploadJustAfterATakedownHasParity` is expected to fail.
