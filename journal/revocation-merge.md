# Merging revocations, and repairing a revoked publisher's chunks

**Problem.** The list with the highest serial replaced all others, so two copies of the network file undid each other.

One signed statement for each key would merge trivially, but the first release could not read such a network file.
Serials from the clock only change which revocation is lost. So the file keeps its format, and nodes keep each list
that contributes a key. The first release cannot merge; `announce` detects that and prints the remedy.

**Evidence that a chunk predates the revocation.** It used to be any local provider record, which anyone could push,
and which an empty node behind NAT never has.

| Option | Why not |
|---|---|
| Five receipts in the request | Node keys are free, and holders of the first release send none |
| The root key signs the valid chunks | It is offline, and knows none of them |
| A voter's mark | It has 44 bits of the key: at 60 million chunks, a collision takes about 300,000 hashes. Repair would also stop with the voters |
| A live holder alone | The thief runs one |
| **A live holder, unless the voters deny the mark** | Chosen: a denial is exact, and silence blocks no repair |

What remains: a thief who runs a modified node can add a chunk while its voters lack a read quorum, or after grinding
a key that collides with a mark. Refusing repairs in those cases would lose saved data.
