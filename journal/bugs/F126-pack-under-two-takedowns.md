# F126: a second takedown removed the parity of a pack

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** After takedowns of a small file and of another in its group, the loss of the pack made its other files unreadable, or `get` left them out although `check` called them readable.
- **Cause.** A pack with a withheld block was in no replacement group. Readers also decoded whole ranges, where a takedown is an erasure only in its own blocks.
- **Fix.** Such a pack gets a group of its own, with zeros for the withheld blocks, so that the new parity reveals none. Readers, `check` and repairs split a range into runs with the same erasures.
- **Cost.** One parity chunk for each such pack, and key 6 of a list, which earlier releases ignore. If the withheld blocks cannot be decoded, the pack stays readable from parity, but cannot be stored again.
- **Tests.** `TestSecondTakedownKeepsTheParityOfAPack`, `TestKeepGoingWritesTheFilesThatParityStillCovers`.
