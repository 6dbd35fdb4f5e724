# What deployed Kademlia networks taught us

## The problem

A 1 GB file has 239 chunks, so 91% of such downloads include a lookup that is slower than p99. The
lookup has to be quick at its tail, among churning, overloaded and old nodes.

## Lessons, and what each became

The figures about other networks come from their published reports and source, not from our own runs.

| Observed elsewhere | In Lumen |
|---|---|
| IPFS lookups take 4 hops at p50, and about 40% spend two more confirming convergence. | A `GET` ends on verified data. Convergence matters only to writers and to not-found. |
| Nearly half of IPFS addresses were undialable, and in 2023 most servers accepted connections without answering. | A node enters a table only after it has answered from the address in its record. |
| libtorrent hedges after 1 s but keeps the first request valid. | The hedge delay (1.5 RTT) and the failure timeout (5 s) are separate. |
| IPFS's accelerated client is about ten times faster, but crawls hourly and is unusable for minutes after a start. | A version 3 node fetches one table from one peer, then pulls changes. A new reader uses someone else's table. |
| Every spillover proposal counts silence as acceptance, and gives readers no way to find spilled records. | Silence is failure. Full nodes keep a durable flag, written last, that says how far to search. |
| Spillover bounds tables, but reads still converge on 20 nodes. | Copies and cache records are a separate mechanism: hot-keys.md. |
| A few old nodes in Autonomi's tables broke uploads. | Everything that a promise needs is version 1. Later versions only add speed. |
| Swarm nodes signed for chunks and then evicted them. | A receipt follows a sync, and a replica leaves only through a hand-off. |

## Compact contacts instead of signed records in answers

Twenty signed records are about 3 kB, or three datagrams, of which one is lost 9% of the time at 3%
loss. Deriving the X25519 key from the Ed25519 key makes a contact 41 bytes, so twenty fit one
datagram together with the handshake's answer. A signature would add little: the handshake proves the
key, and a liar can sign any address for an identity of its own. Signed records are used where a
third party's word is kept, which is table sync. This was decided by that arithmetic; the alternative
was not built.

## Faults that review and tests found

- The read quorum was first derived from the member count that answers reported. One node claiming to
  be the only member then made a new reader conclude not-found. Unanswered candidates now count too.
- A whole lookup per bucket fills it with 20 adjacent nodes, so a hop through it gains one bit. Buckets
  are filled one random target at a time.

## Not measured

Bucket widths of 20, 512 and the full table (`controls.BucketWidth`) have not been compared with
everything else equal. Versions 1 and 2 use 20 and version 3 the full table, so docs/benchmarks.md
shows the two ends, mixed with the versions' other differences.
