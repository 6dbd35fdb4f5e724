# F285: A chunk without a mark was denied while its holders were slow

- **Found by:** A developer (a model), from a lead, in the simulation of the downloader.
- **Showed:** The 5 nodes that knew an upload of the first release answered after 6 s. The fetch gave not-found before that.
- **Cause:** A request leaves the search's window after about 1 s. Only busy nodes counted against a denial, and slow ones did not.
- **Fix:** Slow and busy nodes count together. While there are 5, the fetch waits for an answer or a failure.
- **Cost:** While 5 or more of a key's closest nodes are stopped and still listed, not-found takes about 5 s longer.
- **Test:** TestSlowHoldersOfAnUnmarkedChunkPreventNotFound, TestNotFoundAwaitsTheFailureOfAllButFourStoppedNodes.
