# F45: after an undo in a full set, new readers dropped takedowns

- **Found by** an independent tester (a model), on names, and by another in a review.
- **Symptom.** Some new readers received files that were still taken down.
- **Cause.** A merge applied the limit of 3 MiB to the running total, in map order, although undos may exceed it. Concurrent takedowns near the limit also left nodes with different sets, and undos stopped working after 512 KiB.
- **Fix.** Only publishing applies that limit. A merge keeps up to 8 MiB, and beyond that drops the largest statements, which gives the same set in any order.
- **Cost.** A set can take 8 MiB instead of 3.5. f5e6ecf keeps its old limit and bug, and cannot decode a list of over 14,336 statements.
- **Tests.** `TestMergeKeepsTakedownsThatFollowUndosOrWereConcurrent`, `TestMergeBeyondItsBoundIsIndependentOfOrder`, `TestFullSetHasRoomToUndoEachTakedown`. `TestFullSetAcceptsOnlyUndos` now applies the limit where publishing does.
