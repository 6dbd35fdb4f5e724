# F113: A hung disk left a repair's inventory request unanswered

- **Found by:** An independent tester (a model), on the core.
- **Showed:** The request got neither an answer nor a rejection.
- **Cause:** The handler read catalog entries from the disk without a timeout.
- **Fix:** A timer rejects the call after 8 s without progress, or after 52 s in all.
- **Cost:** None.
- **Test:** TestInventoryIsRejectedWhileTheDiskHangs.

Since the voters store the catalog, an inventory reads no chunk, and is answered from memory: TestInventoryIsAnsweredWhileTheDiskHangs.
