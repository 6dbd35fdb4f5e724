# K21: The uplink estimate collapsed under a flood

Found in `hot-key-defaults`, and shown in virtual time ([read-timeouts.md](read-timeouts.md)).

**Symptom.** With 500 callers on a link limited to 125 kB/s, the estimate fell to 6 kB/s. The holder served almost nobody for 3 to 7 s after the link's return.

**Cause.** Sessions learn of their losses for seconds, so the packets from before a fall lowered the estimate again and again. Probes that bypassed the pacer added losses.

**Fix.** Below 80 packets a second, the loss detector ignores packets from before its last fall, and probes wait for the pacer. The estimate stayed above 70 kB/s,
and service resumed within 2 s in most runs.

**Limit.** While 1,000 dials a second meet that link, handshakes and refusals take most of it, and 0 to 11 calls a second are served. The others get Busy.

**Test.** `TestUplinkEstimateSurvivesAFloodOnALimitedLink` in internal/transport.
