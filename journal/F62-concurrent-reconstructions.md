# F62: concurrent reconstructions waited for each other

- **Found by** an independent tester (a model), on the connectors, and another on the commands.
- **Symptom.** With two lost members, two readers took 30 s, and some of 36 through a local node failed.
- **Cause.** A fetch that followed another's lookup was never reported as late or missing. Fetches of lost chunks could also fill a caller's share of a local node, as in F66.
- **Fix.** A leader passes both events to its followers.
- **Tests.** `TestFollowerOfALookupLearnsThatTheChunkIsMissing`.
