# F44: a reader on a slow link went on without takedowns

- **Found by** an independent tester (a model), on names.
- **Symptom.** With 2.2 MB of takedowns and 256 kbit/s, `cat` and a gateway served a taken-down file after 60 s.
- **Cause.** The set was one message with a timeout of a minute, after which reads went on with the empty set. A running reader never stopped for a newer set, and a node's clients did not wait for its first one.
- **Fix.** The set travels in pages, and one call at a time may take longer than a minute while it makes progress. Reads fail with a timeout while the set is known to be incomplete. The latest digests of up to 8 peers decide that by majority, and a node in doubt polls further peers, so one false claim stops nothing.
- **Cost.** A new reader needs a round trip for each 512 KiB. Its first reads wait for the whole set (F144). If the only upgraded peer that a reader reaches claims takedowns and never sends them, the reader times out: it cannot tell that from a slow link.
- **Tests.** `TestReaderOnASlowLinkReadsNothingBeforeItHasTheTakedowns`, `TestOnePeerWithUndeliveredTakedownsStopsNoReader`.
