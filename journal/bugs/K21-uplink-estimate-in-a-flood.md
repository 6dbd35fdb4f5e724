# K21: The uplink estimate collapsed under a flood

Found in `hot-key-defaults`, and shown in virtual time ([read-timeouts.md](../read-timeouts.md)).

**Symptom.** With 500 callers on a link limited to 125 kB/s, the estimate fell to 6 kB/s. The holder served almost nobody for 3 to 7 s after the link's return.

**Cause.** Sessions learn of their losses for seconds, so the packets from before a fall lowered the estimate again and again. Probes that bypassed the pacer added losses.

**Fix.** Below 80 packets a second, the loss detector ignores packets from before its last fall, and probes wait for the pacer. The estimate stayed above 70 kB/s,
and service resumed within 2 s in most runs.

**Limit.** While 1,000 dials a second meet that link, handshakes and refusals take most of it, and 0 to 11 calls a second are served. The others get Busy.

**Test.** `TestUplinkEstimateSurvivesAFloodOnALimitedLink` in internal/transport.

## What remains

**Symptom.** With 150 new callers a second on a last signer of 256 kbit/s, 14 to 17 of 20 readers of another chunk time out, in virtual time. Without the flood, none does.
At 250 callers a second, the holder completed 0 to 3 of their reads of 8 KiB in 33 s.

**One cause, fixed.** Reads get one turn after every 3 control packets, and each closed session in the queue used up such a turn without sending.
Behind 150 of them, a read of 16 KiB took 6.4 s, and now takes under 2. `TestClosedSessionsDoNotUseTheReadsShareDuringAControlBacklog` shows it.

**The other cause.** Busy datagrams and ACKs bypass the pacer, and the holder sends 2 to 5 times what its link carries. Their loss causes further dials and probes.

| Attempt, each on top of the last, at 250 callers a second | Timeouts of 20 |
|---|---|
| None | 18 to 20 |
| The fix above | 17, 18 |
| The loss of short packets suspends headroom; removed | 16 to 20 |
| One delayed ACK for a burst of probes, and no headroom above 4 times the delivered rate; removed | 14 to 17 |

No scheduling can admit everyone: a holder cannot tell callers apart before the handshake, and from about 620 dials a second the Busy datagrams of 52 bytes alone fill this link.
Below that rate it could do better than it does.

**Test.** `TestLastSignerServesReadersDuringAFloodOfDials` in internal/download.

**Fixed.** The other cause was an estimate of five times the link. Callers that dial again now also get a share of their own ([full-holders.md](../full-holders.md)).
