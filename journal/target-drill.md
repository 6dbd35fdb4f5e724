# The target on 25,000 nodes

## The questions for many machines

One machine holds 1,000 nodes. There a reader soon has sessions with most holders, every routing table covers the network, and no disk loses unsynced writes. So it cannot answer these:

1. Does the [dial budget](dial-budget.md) end the 41 timeouts and the tail of fast readers that [a5fea08 had](where-the-time-goes.md#the-run) among 25,000 nodes? It has met a table of that size only in virtual time, with one reader.
2. Do the promises hold while 2,500 nodes lose power and 2,500 are cut off? That phase has never run with the present catalog, repair and placement.
3. What does the return of those nodes cost, which once raised the CPU use by two thirds?

The earlier run kept 180 machines of 8 cores 52% busy without a failure. A rehearsal on 10 machines, with an eighteenth of the nodes and the load, checks that size and the procedure first.
