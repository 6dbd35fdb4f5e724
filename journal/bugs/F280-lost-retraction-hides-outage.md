# F280: a drain that was canceled in a partition hid a later outage

- **Found by** a developer (a model), from a lead, in an emulated network.
- **Symptom.** 20 drained nodes canceled during a partition of 5 or 7 s, and stopped 2 minutes later. A listing reported no offline tables. With 16 or 60 s it did.
- **Cause.** A node sent the retraction of its handover once, and ignored failures. Only a new node record also voids a handover, and a short partition causes none.
- **Fix.** The retraction is repeated on the schedule of the announcement. Raising the sequence number was rejected, because a new record is announced only once too.
- **Cost.** Until its next start, such a node calls its 100 closest neighbors at intervals that double from 5 s.
- **Test.** `TestTablesCountAsOfflineAfterADrainThatWasCanceledInAPartition`.
