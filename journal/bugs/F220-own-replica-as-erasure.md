# F220: `Node.Client` took its own replicas for erasures

- **Found by** an independent tester (a model), on readers.
- **Symptom.** `GetPath` timed out on a file with margin 0 whose parity chunk was on the same node.
- **Cause.** The decoding of single blocks learned of blocks only through `OnBlock`, which a local read does not call.
- **Fix.** It takes the data of each successful fetch.
- **Cost.** None.
- **Tests.** `TestServedBlocksIncludeThoseOfALocalReplica`.
