# F323: an IPv6-only reader got not-found for uploads of the first release

- **Found by** an independent tester (a model), on address families.
- **Symptom.** With every node running, about half of 60 files were denied.
- **Cause.** They have no mark, and only IPv4-only tables had their records. A search asks only the nodes that it can dial.
- **Fix.** Before a not-found, a fetch sends a relayed `GET` to the 20 closest nodes of the other family. A listed holder, or 5 without an answer, prevent it.
- **Cost.** One more round trip, and up to 20 requests, for an absent key beside such nodes.
- **Tests.** `TestNotFoundNeedsTheTablesOfAnotherAddressFamily`.
