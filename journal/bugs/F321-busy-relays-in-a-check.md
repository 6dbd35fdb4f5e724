# F321: with busy relays, an IPv6-only `check` called healthy files unreadable

- **Found by** an independent tester (a model), on address families.
- **Symptom.** 7 of 100 files had no replica behind relays with a download cap.
- **Cause.** The fix of F305 took an unread table for an empty one.
- **Fix.** On an IPv6-only host, 5 unread tables and under 5 records are a timeout.
- **Cost.** Such a check can time out, and such a node can postpone a repair.
- **Tests.** `TestUnreadRelayedTablesAreNotEmpty`.
