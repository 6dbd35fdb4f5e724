# F214: `check` reported no unreadable entry for a lost page that it had cached

- **Found by** the developers (models), as a lead, and shown by its test.
- **Symptom.** The page counted as a chunk without a replica, but no file was unreadable, although `get` of the tree failed. Without the cache, 894 entries were.
- **Cause.** Only files with content got a margin, and the page had none. With such a file, 40 random trees showed no difference from `get`.
- **Fix.** While a manifest is unavailable, each entry without content is reported if it is unreadable.
- **Cost.** None while every manifest is available.
- **Tests.** `TestAuditCountsACachedLostPageWhoseEntriesHaveNoContent`.
