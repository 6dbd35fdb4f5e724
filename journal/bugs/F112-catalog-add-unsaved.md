# F112: `catalog add` acknowledged content whose upload was refused

- **Found by:** An independent tester (a model), on the core.
- **Showed:** An upload that had reached under 5 nodes got an entry.
- **Cause:** `AddToCatalog` only fetched the root.
- **Fix:** Each chunk of the content needs its mark, or 5 receipts and a live replica. In the second case the mark is written, which needs the write quorum of a name. A first version skipped that write if the voters had not answered, and a tester got a false not-found (F154). F167 to F169 changed these rules.
- **Cost:** `catalog add` reads all manifests and parity lists, and asks the voters once for each chunk.
- **Test:** TestAddToCatalogRefusesContentWhoseUploadWasRefused, TestAddToCatalogNeedsAMarkThatItHasFoundOrWritten.
