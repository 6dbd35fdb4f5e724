# F28: `put` mixed versions of a file that was written through `mmap`

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** `put` exited 0 with content that the file never had.
- **Cause.** Changes were detected by size and times. Linux updates no time for a write to a mapped page that is already dirty.
- **Fix.** At its end, each file is read again and compared by a 64-bit hash, before its manifest is saved. Redirected standard input gets the same checks, unless it reports a size of 0 or one page, as procfs and sysfs do. Two cheaper options were rejected without being built: rereading only recently changed files, and syncing first to make the pages clean. Neither works on tmpfs, whose pages stay dirty.
- **Cost.** Each file is read twice; the second read comes from the disk if the file exceeds the page cache.
- **Tests.** `TestChangeThroughSharedMappingIsDetected`.
