# Where the time goes

## The question for many machines

One machine of 32 cores holds 1,000 nodes. There, a fast reader soon has sessions with most of the 200 rented nodes, and every routing table covers
the network. At the target, 25,000 nodes, almost every holder is new to the reader. Which phases of a download grow with that, are the nodes then busy
or waiting, and is the tail the product's or the host's? The only full run of this design had overloaded machines, and readers of 50 Mbit/s alone.

That run was 66% busy with 20,000 nodes on 1,280 cores. Staying under 60% with 25,000 needs about 1,750. A rehearsal on 8 machines checks that first.
