# F360: A writer omitted its own provider table

- **Found by** a developer (a model), in virtual time, from a tester's lead on `check`.
- **Symptom.** One of 5 directly reachable nodes saved a chunk, and the other 4, all signers, were cut off at once. Fetches timed out for 12 minutes, although the fifth signer was attached to the writer.
- **Cause.** A lookup never returns its own node, so the writer took 4 tables for all. Its own got the records only from a later comparison or the signer's check.
- **Fix.** If fewer than 5 other tables have the records, a directly reachable writer syncs them to its own before it acknowledges.
- **Cost.** One more sync for each chunk in such a network, awaited for up to 6 s. If that table is full or hung, the upload succeeds with 4 tables, as before.
- **Test.** `TestLastReachableNodeFetchesButReportsNoReplicaCount`.
