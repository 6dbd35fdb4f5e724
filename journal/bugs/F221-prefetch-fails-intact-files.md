# F221: a prefetch failed intact files with another file's damaged block

- **Found by** an independent tester (a model), on readers.
- **Symptom.** Read from the gateway in listing order, 6 of 59 intact files of a pack timed out.
- **Cause.** The prefetch joins adjacent files in one fetch, and each reader got that fetch's error.
- **Fix.** A reader fetches its own range once the wider fetch lacks only other blocks, or has failed with a takedown.
- **Cost.** Those blocks are fetched twice. A cached range takes 1 KiB more.
- **Tests.** `TestDamagedBlockInAPrefetchFailsNoOtherFile`, `TestTakedownDuringAPrefetchBlocksNoOtherFile`.
