# F60: A read-ahead chunk timed out while its holder was sending

Found by independent testers (models), on the network and on connectors.

**Symptom.** With one signer left, `cat` exited 4 after four outages of 9 s, or after one rejection. A gateway's download failed with "no running node" 68 s after the node had returned.

**Causes.**

1. A read-ahead fetch gained stall time in each outage, and only a block of its own reset that.
2. One rejection kept its source from counting as "busy with this node's other requests" until that fetch got a block.
3. A holder does not list itself. After a failure, its fetch therefore had no route search for it, and dials to the dead signers kept the lookup from restarting. The fetch never asked again.
4. A stream kept failed segments pinned, and returned their errors when it reached them.

**Fix.** The timeout has a clock of its own, which restarts when a holder of the chunk serves a fetch ahead in the stream. A rejection is obsolete once the path has delivered after
its backoff. A failed route is retried once it delivers to another fetch, or after a second if it has led to a holder. The error of a fetch that is older than
the stream's call counts only if the call has waited half of its timeout for it.

**Failed attempt.** With 1, 2 and 4 fixed, the outage script still failed in 2 of 5 runs. The engine's model had missed 3, because its holders listed themselves.

**Cost.** A chunk that its holder withholds times out only after that holder has served the stream's other chunks. A read of an unavailable chunk can take 1.5 timeouts.

**Tests.** `TestOutagesDoNotAddUpInTheReadAhead`, `TestRejectedReadAheadOutlastsTheChunksBeforeIt`, `TestUnlistedHolderIsAskedAgainAfterAnOutage`, `TestStreamRetriesFailedReadAhead`.
`TestFetchesSucceedWhileOneHolderServes` runs 200 seeds of outages, rejections, stalls, pauses and dead holders. Of 5,000 seeds, one times out (901): four holders
hang, the fifth is behind a relay, and the reader is offline for 20 of the 30 s. Its link is up for 5 s between the outages. The backoff of the route search takes 4 s of those,
so the relay is found 1 s before the next outage, and no block arrives. We kept the backoff, since it limits the searches for crashed holders.

**Real processes.** After the fix, each of the testers' 3 scripts passed 5 of 5 runs, and one run with all three on one core.

With 16 busy loops on that core too, the outage script reported 4 of 6 timeouts in each of 2 runs. The cause is in the script, which counts loop iterations as seconds.
The second run also measured the outages: in all 4 failures the first one had lasted at least 28 to 35 s instead of 9, and had not ended. In 2 further runs beside 16 and 120 busy loops,
no outage exceeded 15 s, and all 24 downloads succeeded. One earlier failure on an overloaded host left no log, so its cause is unknown.
