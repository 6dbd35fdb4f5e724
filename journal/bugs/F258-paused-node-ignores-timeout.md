# F258: a read through a paused local node overran its timeout

- **Found by** an independent tester (a model), on the Go API.
- **Symptom.** With a timeout of 3 s, `Stat` failed after 28 s.
- **Cause.** The probes that detect a paused node had a fixed interval and count.
- **Fix.** Both follow the client's timeout. The first fix kept a cap of 28 s, which another tester showed with `--timeout 5m`. It also let the queued fetches of a stream wait one after the other, 91 s in all; they now fail together, and later calls after one probe. The second rounded the count down, and failed before the timeout. Two probes are the least, which take over 4 s, because a suspension of the caller fails one.
- **Remainder.** After the timeout of a fetch, `get` waited as long again for the takedowns, since it could not tell a paused node from an incomplete list: 73 s with the default. The error now has its own sentinel, which ends the fetch without a recovery or that check: 33 s.
- **Cost.** With a short timeout, a stall of the node fails uploads sooner too. Parity no longer rescues a read whose node resumes just after the timeout.
- **Tests.** `TestReadThroughAPausedNodeKeepsToTheClientTimeout`, `TestProbesTolerateAPauseForTheClientTimeout`, `TestDownloadWaitsOnceForAPausedNode`.
