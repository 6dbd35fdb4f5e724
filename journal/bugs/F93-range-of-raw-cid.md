# F93: a range of a raw CID fetched the whole chunk

- **Found by** an independent tester (a model), on connectors.
- **Symptom.** Holders served 4 MB for a range of 100 bytes.
- **Cause.** `Stat` loaded the whole root to learn its size.
- **Fix.** Of a raw root over 32 KiB it fetches the last block, which proves the size.
- **Cost.** Reading such a file by its own CID takes one more round trip and two more blocks, except with `get`, which still fetches it at once. A local node of f5e6ecf still fetches the whole chunk.
- **Tests.** `TestRangeOfRawCIDFetchesFewBlocks`, `TestFetchOfUnknownSizeCanStopAtTheLastBlock`.
