# F206: `Letters` and `letters` were both listed with edition 1

- **Found by** an independent tester (a model), on clients, as a lead.
- **Symptom.** Publishing the latest CID again, with the name in another letter case, added a second entry of that edition.
- **Cause.** The writer reused the edition, but encoded the name as typed, which gives another chunk.
- **Fix.** It reuses the name and size of the existing entry too. Existing duplicates stay listed, and have the same CID.
- **Cost.** The listing keeps the first spelling.
- **Test.** `TestRepeatedPublicationInAnotherCaseAddsNoEntry`.
