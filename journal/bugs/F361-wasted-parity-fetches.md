# F361: after an outage, `get` fetched parity that it could not use

- **Found by** continuous integration.
- **Symptom.** `TestDownloadAfterAnOutageFetchesEachChunkOnce` failed in 27 of 60 runs under the race detector, with up to 46 MB fetched for 21 MB. The output was correct.
- **Cause.** A decoding pass started its fetch of parity before it noticed that more members were unwritten than the group has parity. The failure of the pass cancels that fetch, so what it had transferred depended on scheduling. Each open chunk of the group did the same.
- **Fix.** A pass that is certain to fail starts no read.
- **Cost.** None.
- **Tests.** The same test, with its limit unchanged. It now also counts the fetches, which failed in 14 of 20 runs without the race detector. With the fix it passed 180 runs with the race detector and 200 without.
