# F236: a stalled log reader stopped a node from serving

- **Found by** an independent tester (a model), on the fix of F246.
- **Symptom.** With its standard error full, one damaged block made 12 of 12 other files on the last signer time out.
- **Cause.** The store logged within a supervised disk operation. The write blocked, which counted as a hung disk.
- **Fix.** The node and the gateway log through a queue of 8,192 lines or 2 MiB, and drop and count the rest. An exit waits 12 s for it, or 2 s after a signal; without a limit, a failed service was not restarted. Another tester showed that the first version had no limit in bytes, and lost a fatal error after 2 s. The gateway also prints its URL without waiting.
- **Cost.** A crash can lose the last queued lines.
- **Tests.** `TestNodeServesAndStopsWhileItsLogIsBlocked`, `TestServiceLogDropsLinesInsteadOfBlocking`, `TestServiceLogBoundsItsBytes`, `TestFatalErrorOfAServiceWaitsForItsLog`, `TestGatewayStartsWhileItsOutputIsBlocked`, `TestServiceExitsWhileItsLogIsBlocked`.
