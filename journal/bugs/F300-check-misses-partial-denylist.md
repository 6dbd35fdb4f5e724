# F300: `check` passed a file that every holder's denylist withheld

- **Found by** a run of local denylists on real processes (a model), for K83.
- **Symptom.** All nodes denied one file of a pack. `get` timed out, and `check` exited 0 with 5 verified replicas.
- **Cause.** A denylist showed only if the proof's random block was a denied one. When that happened at every holder, all files of the pack counted as unreadable.
- **Fix.** A holder says in `HOLDING` which blocks its denylist withholds. The checker, and the holder that repairs for it, count that replica as unreachable. Its other blocks count as readable.
- **Cost.** An optional field, which earlier releases ignore. Every check of such a pack now fails until `--repair` has made copies on nodes that serve it.
- **Tests.** `TestCheckCountsNoHolderThatDeniesPartOfAPack`.
