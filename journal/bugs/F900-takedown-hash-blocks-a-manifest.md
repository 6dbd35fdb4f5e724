# F900: a takedown's content hash blocked another tree

- **Found by** a review of the takedown of small files by their hash, and shown by a test.
- **Symptom.** A tree has a small file with the bytes of another tree's root manifest. After a takedown of the first, every read of the second exits 6, although the preview has shown no entry that shares bytes. One upload can carry 10,000 such files.
- **Cause.** A content hash is a chunk key, and blocks that chunk in any role. The preview compared only the chunks with file content.
- **Fix.** A file with the format of a manifest, a parity list or an entry's chunk gets no hash, and counts as `unhashed_count`. Its range in the pack is still blocked.
  A file that is alone in its pack is such a chunk already, so the preview now also reports each tree whose root manifest is covered.
- **Left.** The preview does not see a covered manifest below the root of another tree, which needs a file that is alone in its pack, or a covered parity chunk. An undo ends both.
- **Tests.** `TestTakedownDoesNotHashCopiesOfAnotherTreesMetadata`, `TestPreviewReportsATreeWhoseRootManifestIsACoveredFile`.
