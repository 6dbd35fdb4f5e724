# F238: after an outage, `get` fetched 5 times the content

- **Found by** an independent tester (a model), on the fix of F258.
- **Symptom.** With `--timeout 4s` and a pause of all holders for 7 s, they served over 110 MB for 22 MB. The output was correct.
- **Cause.** A fetch that has timed out is not restarted. Its recovery fetches the other members of the group by itself, and so does that of each other open chunk.
- **Fix.** If the fetch has timed out and the group's metadata is available, the recovery requests its own missing blocks before it decodes block by block. The holders then serve 1.02 times the content.
- **Cost.** One more request for a chunk that is lost. It ends once no holder answers.
- **Tests.** `TestDownloadAfterAnOutageFetchesEachChunkOnce`.
