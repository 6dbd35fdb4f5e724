# F165: after equal editions, an acknowledged `put --name` was lost

- **Found by** an independent tester (a model), on the record of requests.
- **Symptom.** Two writers got one edition, one of them cut off from the closest tables. The name resolved to the lesser CID. Publishing that again added no edition, and the greater later replaced it.
- **Cause.** No mark shows a second entry of an edition, and readers and writers trusted three tables.
- **Fix.** A writer claims its edition with marks before it sends the entry, and takes another after a conflict. It reuses an edition only if a confirmed page shows its entry as the greatest.
- **Cost.** An edition takes 12 more marks, and one more round trip with 16 mark lookups. Conflicts can skip numbers, and 16 in a row are a timeout. An unchanged CID gets a new edition if the page cannot be confirmed.
- **Open.** f5e6ecf writes no claims, so it can still share an edition, and a reader can get the lesser CID until the closest tables have both records. Only a confirmed page would show that, and requiring one would stop names while 5 nodes are down.
- **Tests.** `TestWriterSkipsAnEditionThatAnotherHasClaimed`, `TestConcurrentWritersGetDistinctEditions`, `TestPublicationAfterEqualEditionsIsTheLatest`. `TestEqualEditionsOfTheSecondReleaseNeverResolveToTheLesser` is expected to fail.
