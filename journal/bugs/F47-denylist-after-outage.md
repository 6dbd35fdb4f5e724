# F47: a denylist line whose lookup failed denied nothing until its retry

- **Found by** an independent tester (a model), on connectors, and by two others.
- **Symptom.** After an outage, a gateway served a denied file for up to 74 s, and by the code for up to an hour.
- **Cause.** A line was only its list of chunks, which a failed lookup left empty, and the retry delay doubled up to an hour.
- **Fix.** A gateway also compares each request's CID, name and path with the lines, which needs no lookup. Retries follow after 2 s. The file is read every 2 s and a name's editions every 40 s, so that the lookup fits in the promised times. A line in the form of a URL is also percent-decoded.
- **Cost.** Unavailable lines cause up to 128 lookups at a time for as long as they stay on the list. Until its lookup succeeds, a line does not cover the same bytes under another CID: refusing every CID would let one lost line stop the gateway.
- **No fix exists** for that remainder. Without the manifest, a CID is only a hash: a gateway has the same inputs whether or not the tree contains a requested file, and has to deny it in one case and serve it in the other.
- **Failed attempt.** A timeout for every request while a line has no ranges. It passed the test below, but one lost or mistyped line gave 504 for all content, which is F50 without an end.
- **Tests.** `TestDenylistAppliesAfterAnOutage`, `TestDenylistLineInURLFormIsDecoded`. `TestUnresolvedDenylistLineCoversTheSameBytesUnderAnotherCID` is expected to fail.
- **Closed** as a limit that docs/takedown.md states.
