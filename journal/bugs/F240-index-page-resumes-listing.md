# F240: a resumed download joined a listing and an index page

- **Found by** an independent tester (a model), on the clients, and another on the operator's tools.
- **Symptom.** `wget -c` and `curl -C -` of a directory of a name exited 0 with half of one edition's listing and the rest of the next one's `index.html`.
- **Cause.** Editions were compared at the path of the index page, whose absence counted as nothing at that URL.
- **Fix.** The refusal for listings now precedes the choice of the index page.
- **Cost.** An index page cannot be resumed by its directory's URL if the name has another edition.
- **Tests.** `TestIndexPageCannotResumeTheListingOfAnotherEdition`.
