# F309: a symbolic link into a lost manifest failed a whole gateway listing

- **Found by** a developer (a model), from a lead.
- **Symptom.** The listing of an intact directory returned 504, or 404 if the target's manifest was not found.
- **Cause.** Each link is resolved to learn whether it leads to a directory, and that error became the listing's.
- **Fix.** A browser gets that link and the later ones unresolved; opening one gives its own result. Other clients and `/list/` get 504 and never 404, because a mirroring program would save a link of unknown type as a file. The JSON listing resolves no link.
- **Cost.** Such a listing still waits for one timeout.
- **Tests.** `TestListingWithALinkIntoALostManifest`.
