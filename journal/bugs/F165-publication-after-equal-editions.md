# F165: after equal editions, an acknowledged `put --name` was lost

- **Found by** an independent tester (a model), on the record of requests.
- **Symptom.** Two writers got one edition, one of them cut off from the closest tables. The name resolved to the lesser CID. Publishing that again added no edition, and the greater later replaced it.
- **Cause.** No mark shows a second entry of an edition, and readers and writers trusted three tables.
- **Fix.** A writer claims its edition with marks before it sends the entry, and takes another after a conflict. It reuses an edition only if a confirmed page shows its entry as the greatest.
- **Cost.** An edition takes 12 more marks, and one more round trip with 16 mark lookups. Conflicts can skip numbers, and 16 in a row are a timeout. An unchanged CID gets a new edition if the page cannot be confirmed.
- **Writers of f5e6ecf.** They write no claims, so they can still share an edition. Just after a partition of 5 of 16 nodes, 31 of 120 resolutions in virtual time gave the lesser CID. A resolution that finds an entry now also asks the others of the 20 closest tables that it has as live, and awaits all but 4. None of 120 then did.
- **Its cost.** Up to 17 more requests and one more round trip, with a handshake for a new reader: 252 ms instead of 210 ms on 20 nodes in virtual time. Each of those tables fetches the name's editions once. While 5 of them have failed and are still listed, a resolution takes about 5 s longer, and exits 4 with a `--timeout` of 5 s or less (F322).
- **Open.** The lesser CID is still returned if no awaited table has the greater entry, as during that partition. In a second history, the same 5 nodes are stopped and the greater entry was never written. The reader's answers are equal in both: only that entry's own marks differ, and it cannot derive them without the entry. A timeout in both is possible, but would stop every name while 5 nodes are down, and names have to work then, so it was not implemented.
- **Tests.** `TestWriterSkipsAnEditionThatAnotherHasClaimed`, `TestConcurrentWritersGetDistinctEditions`, `TestPublicationAfterEqualEditionsIsTheLatest`, `TestEqualEditionsResolveToTheGreaterAfterAPartition`. `TestEqualEditionsOfTheSecondReleaseNeverResolveToTheLesser` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestConcurrentWritersGetDistinctEditions`. The import keeps the greater CID.
