# F46: A response in progress ignores a takedown

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** The gateway sent 36 MB more of a file for which others got 451.
- **Cause:** A stream checked the blocklist only when it extended its read-ahead.
- **Fix:** Each read checks the range that it returns.
- **Cost:** One blocklist lookup for each read; not measured.
- **Test:** `TestStreamChecksBlocklistForPinnedRanges`.
