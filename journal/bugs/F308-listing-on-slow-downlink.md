# F308: a listing timed out on a slow downlink while its answers arrived

- **Found by** an independent tester (a model), on the clients and connectors.
- **Symptom.** At 128 kbit/s, `catalog` of 4,200 entries exited 4 after 30 s with none.
- **Cause.** Each page had a total deadline. It also asked another table every 8 s, whose answer shared the downlink.
- **Fix.** The bytes of an answer restart the timeout, as does each voter that raises its shard's highest number of answers; a local node relays that as an event to callers that request it. Retries end one timeout after the first failure, because failing attempts receive bytes too. No spare is asked while 4 answers are in transfer.
- **Cost.** A page that keeps failing ends later, by its first attempt and the rest of its last. Four tables that send slowly can delay a page. Handshakes, lookups and the fetch of a voter list report no progress: at an emulated 64 kbit/s, reports were up to about 3 s apart, against 13 s without those for voters. A local node of an earlier release sends no events.
- **Tests.** `TestArrivingAnswersReportProgress`, `TestVoterAnswersReportProgress`, `TestProgressRestartsThePageTimeoutButNotTheRetries`, `TestProgressReachesOnlyCallersThatAcceptIt`.
