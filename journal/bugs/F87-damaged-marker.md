# F87: A damaged marker stopped the node although its copy was intact

- **Found by** an independent tester (a model), on storage.
- **Symptom.** `lumen node` exited after one flipped bit in the format of `store.toml`, or an I/O error on it.
- **Cause.** Only text that did not parse counted as damage.
- **Fix.** While one copy is valid, the other is damaged if it is unreadable, or has the same ID and another format. A checksum would not cover existing markers. An unreadable `store.epoch` now counts as a damaged one. An unreadable `store.lock` still stops the start, since two nodes could otherwise share the directory.
- **Cost.** A later format has to change the ID.
- **Tests.** `TestMarkerWithAFlippedFormatIsRestoredFromItsCopy`, `TestStoreOpensWithOneUnreadableMetadataFile`.
