# K8: Nodes of the first release deny saved chunks to its readers

- **Found by** an independent check (a model).
- **Symptom.** Five upgraded nodes save a chunk in a partition. A reader of the first release that reaches only the 8 others gets not-found.
- **Cause.** That release denies with a majority of its own members, or 12 of 20. An upload needs only 5 upgraded nodes, so the quorums need not meet.
- **Open.** During the denial only released programs exchange messages, so upgraded nodes would have to act beforehand. By a reading of e0607f3, nothing that they can send suffices:

| Message | Why it fails |
|---|---|
| Active claims in `NEIGHBOR`, to remain members and raise the quorum | The quorum is at most 12, and silent members are evicted. Old nodes would also catch up from tables that promise no completeness, and deny more |
| A joining status, which displaces owners | It lasts 10 s |
| A status that reports their eviction | It voids only stale claims, and theirs are active |
| Spill flags for all keys | A reader follows them, and still denies unless a write quorum of the nodes that it has heard of is silent |

Writers could instead wait for a write quorum of old nodes. But departed old nodes look like unreachable ones, so their loss would stop all uploads.

- **Test.** `TestProcessesDenyNoSavedChunkToALegacyReader`, in `.ci/upgrade`, is expected to fail. It also requires a timeout from the current reader.
- **Closed** as unsupported by [the gate](../outdated-peers.md): it needs a running program of an outdated release, which is now only read from.
