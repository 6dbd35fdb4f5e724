# F224: `get CID/DIRECTORY --overwrite` fetches unchanged files again

- **Found by** an independent tester (a model), on readers.
- **Symptom.** An unchanged copy of 3 MB cost 815 kB. The output is correct, and the bound is two packs.
- **Cause.** Old bytes are reused only for a whole chunk, and the directory shares its first and last pack with others.
- **Fixed** in [sync](../sync.md): the first block of the range is fetched with the chunk's block hashes, which verify the old bytes. That needs nothing new from a local node.
- **Tests.** `TestOverwriteReusesTheFilesOfASharedPack`.
