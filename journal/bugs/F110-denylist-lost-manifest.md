# F110: a denylist line with a lost manifest denied nothing

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** A gateway served every file of the line, and reconstructed the lost manifest to do so.
- **Cause.** The lookup did not use parity, and any error, or over 130,000 ranges, discarded the ranges found so far.
- **Fix.** It uses parity, loads manifests concurrently, applies each one's ranges at once, and retries only those that failed. It has no limit on ranges.
- **Cost.** 24 bytes, three times, for each range of the operator's lines.
- **Tests.** `TestDenylistLineWithALostManifestDeniesEverythingElse`, `TestRangeListerAgreesWithWalkRangesAndResumesAfterALostPage`.
