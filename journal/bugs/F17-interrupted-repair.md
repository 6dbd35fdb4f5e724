# F17: An interrupted repair discarded marks

- **Found by:** An independent tester (a model), on names and voters.
- **Showed:** After SIGINT and a second repair, a name resolved to its previous edition.
- **Cause:** The repair wrote an empty list before it copied marks, so the next one knew no old voter.
- **Fix:** The new list seats every old voter that answers, and opens only unanimously. Marks are copied first, from all nodes.
- **Cost:** One more call to each node.
- **Test:** TestInterruptedRepairKeepsMarksAndWrites.
