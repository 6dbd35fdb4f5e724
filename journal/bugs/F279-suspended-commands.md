# F279: `catalog`, names and `put` failed as soon as they resumed from a suspension

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** After SIGSTOP for 40 s on a healthy network, they exited 4 or 5, and advised a repair.
- **Cause.** The total timeouts of the catalog, of announcements and of the voters' client included the suspension, as that of downloads had (F61).
- **Fix.** The catalog counts its timeout in steps of a second. The voters' client charges an attempt at most 15 s. Records, like replicas, are refused only after 2 rounds.
- **Cost.** A failing write whose attempts take over 15 s, as on a very slow link, is refused later.
- **Tests.** `TestCommandsContinueAfterASuspension`.
