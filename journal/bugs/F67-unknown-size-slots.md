# F67: unavailable small files blocked healthy ones

- **Found by** an independent tester (a model), on connectors.
- **Symptom.** With `--memory 16MiB`, 16 requests for lost raw CIDs delayed a healthy one by 40 s.
- **Cause.** A fetch of unknown size could take 4 MiB, so it held one of a few slots, during its whole lookup.
- **Fix.** It takes at most 32 KiB (F93), or the one chunk that a download may take, and needs no slot.
- **Cost.** As for F93.
- **Tests.** `TestUnavailableRawChunksDelayNoOther`.
