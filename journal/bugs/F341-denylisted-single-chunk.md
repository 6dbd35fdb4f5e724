# F341: a file of one chunk that its holders denied could not be repaired or taken down

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** `check --repair`, `catalog check --repair`, `catalog add` and `takedown` failed, although they worked for a larger file.
- **Cause.** Each begins with a read of the root, which for such a file is the withheld chunk.
- **Fix.** After that read times out, the checks repair the chunk by its key and read it again, and `takedown` covers the largest possible chunk. `catalog add` needs a proved size, so it works after the repair.
- **Cost.** Each waits for one timeout first. That repair is not in `repaired_count`, and the takedown's preview states 4 MiB.
- **Tests.** `TestSingleChunkThatItsHoldersDenyCanBeRepairedAndTakenDown`.
