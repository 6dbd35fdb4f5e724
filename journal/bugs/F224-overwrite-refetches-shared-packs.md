# F224: `get CID/DIRECTORY --overwrite` fetches unchanged files again

- **Found by** an independent tester (a model), on readers.
- **Symptom.** An unchanged copy of 3 MB cost 815 kB. The output is correct, and the bound is two packs.
- **Cause.** Old bytes are reused only for a whole chunk, and the directory shares its first and last pack with others.
- **Open,** without an attempt. Block hashes could verify a part of a pack. But a local node of an earlier release rejects a resumed fetch of a range, so that needs a fallback too.
- **Tests.** `TestOverwriteReusesTheFilesOfASharedPack` is expected to fail.
