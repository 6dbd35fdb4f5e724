# F309: a symbolic link into a lost manifest gave 404 for its directory

- **Found by** a developer (a model), from a lead.
- **Symptom.** The listing of an intact directory returned 404 if the target's manifest was not found.
- **Cause.** Each link is resolved to learn whether it leads to a directory, and that error became the listing's.
- **Fix.** The listing times out instead. A mirroring program would save a link of unknown type as a file. The JSON listing resolves no link.
- **Attempt, undone.** Browsers got the links unresolved. A tester showed that this page was cached for a day, and had a wrong length behind nginx.
- **Cost.** None.
- **Tests.** `TestListingWithALinkIntoALostManifest`.
