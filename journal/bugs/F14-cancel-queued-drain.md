# F14: drain --cancel missed a queued drain

- **Found by:** an independent tester (a model), on storage and operator.
- **Cause:** A drain became cancelable only once it ran.
- **Fix:** Each drain registers before it waits.
- **Cost:** None.
- **Test:** TestCancelStopsQueuedDrains.
