# F149: a publication of the second release lost against a rewritten spelling

- **Found by** an independent tester (a model), on storage and names.
- **Symptom.** After the new build had published `Geſchichte` twice, that release's next publication did not resolve.
- **Cause.** It writes edition 1 at the typed address, and readers preferred any higher edition with a reservation.
- **Fix.** An entry without a reservation under the first encoding applies until a publication supersedes it. Writing under both addresses was rejected, as it lists each edition twice.
- **Cost.** Up to three more reads of marks for a name with two histories.
- **Tests.** `TestPublicationOfTheSecondReleaseFollowsARewrittenSpelling`.
