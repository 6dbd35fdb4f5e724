# F365: one relay's answer ended the wait for tables that other relays listed

- **Found by** a developer (a model), from the lead of an independent tester (a model) on the fix of F349.
- **Symptom.** An IPv4-only reader got not-found for a chunk without a mark, as the first release uploads them, while the 5 IPv6-only tables with its records were paused. It was never released. Listings do not use these tables.
- **Cause.** A fetch kept only the first relay of each table. It dropped the table once that relay answered without it, as after a restart or a failed call, although others still listed it.
- **Fix.** It keeps every relay that lists the table, and drops the table once each has answered without it. Once no peer lists 5 of them, [K9](K9-uploads-without-marks.md) applies: on 15 real processes, that was 7 to 13 s after the pause, since the relayed calls speed up its detection.
- **Cost.** After 5 such tables stop, an absent key waits for the last relay to notice. It times out if one of those relays is not asked again, or fails.
- **Tests.** `TestNotFoundAwaitsRelayedTablesThatAnotherRelayLists`.
