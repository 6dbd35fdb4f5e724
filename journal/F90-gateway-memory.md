# The gateway takes over three times --memory

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** 100 readers took over 400 MiB with `--memory 128MiB`.
- **Cause:** The command removed the runtime's memory limit.
- **Fix:** The limit is 5/3 of `--memory`, or more if `--max-requests` needs it. The same load peaked at 231 MiB.
- **Open:** By that formula, twice a `--memory` below about 100 MiB is not assured with 128 requests.
- **Cost:** More garbage collection; not measured.
- **Test:** `TestGatewayRuntimeLimitIsBelowTwiceItsMemory` checks only the value of the limit.
