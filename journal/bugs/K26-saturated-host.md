# K26: On a saturated host, nodes caught up late and drains were slow

- **Found by** an independent check (a model).
- **Symptom.** Restarted nodes took 100 to 120 s to catch up, and drains moved nothing.
- **Cause.** `rpc.Throttle` paced the first copy of records, and paces each chunk of a drain.
- **Fix.** The first copy is not throttled ([F97](F97-late-setup.md)). A drain still yields to reads, down to about 2 chunks a minute, and ends, as docs/overload.md promises.
- **Tests.** `TestNewNodeCatchesUpOnASaturatedHost`, `TestDrainsYieldOnASaturatedHostAndStillEnd`.
