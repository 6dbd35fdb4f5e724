# F238: after an outage, `get` fetched 5 times the content

- **Found by** an independent tester (a model), on the fix of F258.
- **Symptom.** With `--timeout 4s` and a pause of all holders for 7 s, they served over 110 MB for 22 MB. The output was correct.
- **Cause.** A fetch that has timed out is not restarted. Its recovery fetches the other members of the group by itself, and so does that of each other open chunk.
- **Fix.** **Open, not attempted.** A recovery that makes progress could request its own chunk again.
- **Cost.** None.
- **Tests.** `TestDownloadAfterAnOutageFetchesEachChunkOnce` is expected to fail.
