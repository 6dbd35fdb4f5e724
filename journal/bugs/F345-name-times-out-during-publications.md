# F345: A name timed out while editions were added

- **Found by** an independent tester (a model).
- **Symptom.** With an edition every 0.6 s and a reader's RTT of 620 ms, 16 of 16 resolutions exited 4. The second release has it too.
- **Cause.** Edition *n* was returned only if the voters denied *n* + 1 after the page. A publication in each such interval failed every attempt.
- **Fix.** After a failed attempt, the reader finds a denied number *m*. If *m* − 1 is then published, no edition from *m* on was acknowledged before the call, by the existing rule for *n* + 1. An accepted edition from *m* on is therefore later than all of those, and needs no further denial. Undelivered chunks, revoked keys and other encodings are checked as before.
- **Rejected, by analysis.** Accepting any denied number: restored marks can have gaps.
- **Cost.** Up to 9 more reads of marks in a failed or repeated attempt. Writers of the second release write no publication marks, so their editions can still cause the timeout.
- **Test.** `TestNameResolvesWhileEditionsAreAdded`.
