# F880: a reader kept two flags for a hot chunk

- **Symptom.** 200 new readers of 64 KiB within 1 s sent 1.54 to 1.57 bytes for each one delivered, in virtual time with idle holders of 20 Mbit/s. No release has this.
- **Cause.** 138bf4f9 moved `isHot` into the `sourceSet` that a fetch embeds, and left the fetch's own field, which shadowed it. `DATA` then set only the locator's flag, and a rejection
  or a hint only the scheduler's. So readers of a crowd kept their early hedges and repair rows until a holder rejected them, and a redirected reader did not prefer caches.
- **How it was found.** We blamed the copies, but the crowd sent as much or more without any. Counting the bytes of each request by its outcome showed hedges in fetches that should have been hot.
- **Fix.** One flag. That crowd sends 1.38.
- **Test.** `TestHotFlagOfAnyAnswerReachesSchedulerAndLocator`.
- **On 1,000 nodes.** `flash-crowd` at seeds 1 to 3 had a slowdown p99 of 1.23, 1.18 and 1.18, against 1.77 (with CPU steal), 1.17 and 1.16 before, and a send ratio of 1.22 to 1.23 against 1.22 to 1.24.
