# F349: a fetch awaited relayed tables that had left

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** An absent key timed out if 5 nodes of another address family had just stopped, although a new fetch soon got not-found. It was never released.
- **Cause.** The fetch never forgot such a table, and never asked its peers again.
- **Fix.** It repeats its search every 3 s, and drops a table once the relays that listed it answer without it ([F365](F365-first-relay-drops-tables.md)). A relay that fails drops none.
- **Cost.** More requests during that wait.
- **Tests.** `TestNotFoundAwaitsRelayedTablesOnlyWhileTheirRelayListsThem`.
