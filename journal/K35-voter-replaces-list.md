# K35: One voter can replace a shard's list

- **Found by:** A documented limit.
- **Showed:** In the simulator, the list of one voter stopped all writes. Any reachable node can become a voter.
- **Cause:** Lists are unsigned, and merge by union.
- **Fix:** **Open;** no fix was built. Rejecting a jump of the generation from a single sender would stop the tested forgery, but the same voter can close all seats, or add 200 that never answer, in one valid generation. Counting confirmations fails too, since each voter passes on what it has merged. A fix needs changes that a quorum has signed, which voters of f5e6ecf neither produce nor keep. `network repair --yes` restores a list.
- **Cost:** None.
- **Test:** Expected failure: TestOneVoterCannotReplaceTheList.
