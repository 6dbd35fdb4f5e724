# F329: a running node found its deleted chunk files at one a minute

- **Found by** a developer (a model), from a lead.
- **Symptom.** After files were deleted under a running node, it went on claiming their replicas, so nothing replaced them. With 15,000 chunks that would last 10 days.
- **Cause.** Only a read, the scrub, or the probe of one file a minute noticed a deletion.
- **Fix.** The store lists its directory every 5 minutes, and probes each indexed key that the listing lacks. The probe checks the directory's marker under the key's lock, so neither a rename nor an unmounted disk withdraws a replica.
- **Cost.** One listing every 5 minutes, with about 33 bytes of memory per chunk while it runs.
- **Tests.** `TestIdleStoreFindsEveryDeletedFileWithinMinutes`.
