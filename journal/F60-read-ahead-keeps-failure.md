# A stream returns an old error of its read-ahead

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** A download failed with "no running node" 68 s after the node had returned.
- **Cause:** A stream kept failed segments pinned, and returned their errors when it reached them.
- **Fix:** The error of a fetch that is older than the call counts only if the call has waited half of its timeout for it. Otherwise the stream fetches again.
- **Cost:** A read of an unavailable chunk can take 1.5 timeouts.
- **Test:** `TestStreamRetriesFailedReadAhead`.
