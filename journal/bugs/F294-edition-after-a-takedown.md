# F294: an edition published after a takedown had useless parity

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** `put` of a tree that still had a taken-down file reported parity, but the loss of one chunk destroyed another file.
- **Cause.** The withheld chunk was a member of the group, and used up its parity chunk.
- **Fix.** At its end, an upload checks its groups against the takedowns, and replaces them as `takedown` does. Leaving the chunk out instead would leave a pack's other files without parity, and miss a takedown during the upload.
- **Cost.** Such an upload downloads the affected groups and saves their parity twice. Any upload with a parity group waits up to its timeout for incomplete takedowns, and then has a `parity_error`. It keeps each member's key in memory.
- **Test.** `TestEditionPublishedAfterATakedownSurvivesALostChunk`.
