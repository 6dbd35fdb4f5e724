# F135: a takedown over a slow link made another file unreadable

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** With one member lost, a takedown at 20 Mbit/s left that file unreadable and the others without parity.
- **Cause.** The takedown was published after 10 s, while the replacement still needed the blocked member. One unavailable member then failed every replacement.
- **Fix.** After those 10 s the members are probed, and the takedown waits for the replacement if one is missing. A replacement leaves out a member that is unavailable, and reports it.
- **Cost.** With a lost member, a takedown takes effect only after its groups are downloaded.
- **Tests.** `TestSlowTakedownWaitsOnlyForALostChunk`, `TestLostMemberCostsNoOtherItsReplacementParity`.
