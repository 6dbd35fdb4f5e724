# F146: an upload through the local node waited behind over 40 downloads

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** A `put` of 1,000 bytes had not ended after 100 s.
- **Cause.** The fix of F66 let the first calls of streams fill more memory than a save may find in use, so later fetches overtook it indefinitely.
- **Fix.** The first save of each caller has 16 MiB that no fetch can take, in order of arrival.
- **Cost.** The first calls of streams have 16 MiB less. Under such load, an upload sends one chunk at a time.
- **Tests.** `TestSaveIsAdmittedWhileStreamsFillTheMemory`.
