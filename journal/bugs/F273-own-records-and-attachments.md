# F273: a read ignored its own node's records and attached nodes

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 5 directly reachable nodes, of which 4 had crashed, a read through the fifth timed out although that node relayed for the last signer.
- **Cause.** A search never asks its own node.
- **Fix.** A fetch that stalls, or whose search has settled, also takes the holders in its own table, so those prevent not-found too. A route search that finds nothing pings the target if it is attached. `check` and repair share that search.
- **Cost.** One ping for each such route search.
- **Tests.** `TestLastRelayReadsFromItsAttachedSigner`.
