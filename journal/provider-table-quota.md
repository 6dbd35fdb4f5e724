# The provider table inside the quota

`providers.db` could add about 500 MB to any quota.

| Option | Result |
|---|---|
| Charge the file's current size to the store | Not built: a node that is full of chunks would refuse records, and a record count would not bound the file |
| Reserve a fixed share, and derive the record limit from it | Not a hard cap alone: the size of a record depends on the page fill and on the number of records per key |
| The same, with bbolt's `MaxSize` | Chosen. In `TestFileStaysWithinMaxBytes`, a 512 KiB cap refused writes after 865 keys of one record each, before the derived limit of 1,024 |

The cost is an eighth of a quota below 8 GB, and 1.5% of the default one, even while the table is empty.
A corrupt capped table is deleted, because a renamed copy could double its space.
