# F23: `check` misjudged a chunk that two scopes share

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** With a lost chunk that a 6 MiB and a 20 MiB file share, `check` called the smaller file readable, `get` timed out, and `--repair` found no parity.
- **Cause.** The audit took the best margin of any scope, and rebuilt only from the first. A reader uses one scope.
- **Fix.** Margins are kept by scope, and a repair tries every scope. A twin: a reader that joined the cached fetch of another scope got no parity. It now starts its own once the chunk is missing. A seeded property compares `check` with `get` over random trees, shared chunks, losses and takedowns (`-audit-seeds`).
- **Cost.** The checks of chunks start only after all manifests are read.
- **Tests.** `TestSharedChunkHasTheMarginOfEachScope`, `TestAuditAgreesWithGet`.
