# F66: through the local node, a small file waited behind other readers

- **Found by** an independent tester (a model), on connectors.
- **Symptom.** With 24 readers on 16 Mbit/s, a file of 1,000 bytes took a minute.
- **Cause.** The node admitted a caller's calls in order of arrival, up to 128 MiB, which read-ahead or fetches of lost chunks had filled.
- **Fix.** The first call of each stream, and a caller's first save, go before all read-ahead, and have memory beyond its share: 80 MiB for fetches, 32 MiB more for small ones, and 16 MiB for saves (F146).
- **Cost.** The node's buffers for local calls can take 256 MiB instead of 160. Beyond that, a new stream still waits for one call to end.
- **Tests.** `TestFirstCallOfAStreamWaitsForNoReadAhead`.
