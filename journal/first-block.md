# Round trips before the first block

## Problem

A running reader of version 3 computes a chunk's holders from its table, and reaches one in a single round trip. New readers and those of versions 1 and 2,
over half of the testbed's downloads, needed 1.9: they asked for the 20 closest nodes, among which most holders of a large chunk are not.

## Chosen

The nodes that have a wide table compute the holders for those that do not. They keep no state for it, and a prediction counts for nothing but the order of the first requests.

- The holder of a manifest decodes it, and adds 4 holders for each of its first chunks. Both must fit the three datagrams that an unvalidated address may get, which is about 9 chunks of a 50 MB file.
- Any other chunk takes one round trip to the nearest wide node, which gets the chunk's size with the request. Two are asked, where five were.

Means of 114 downloads at 1,000 Mbit/s: `reader-mix` in virtual time with 400 nodes, a fifth rented, and 40% new readers, seeds 1 and 2.

| Readers | Round trips to a holder | Time to a holder, ms | First block after the start, ms |
|---|---|---|---|
| New | 1.95 to 1.38 | 144 to 108 | 273 to 249 |
| Running, version 1 | 1.91 to 1.21 | 162 to 108 | 380 to 251 |
| Running, version 2 | 1.94 to 1.44 | 115 to 83 | 246 to 218 |
| Running, version 3, unchanged | 1.00 | 74 | 187 and 181 |

The mean slowdown went from 1.885 to 1.869, which is within the noise: the ramp-up then took most of the time. The two parts were not measured separately.
Only a holder of version 3 has hints, so 40% of the manifests come without. Versions 1 and 2 here are this build; a5fea08's readers do not ask.

Readers of versions 1 and 2 also ask the nearest wide node for a manifest. On 250 nodes that took it from 126 to 108 ms, and from 112 to 95 ms (31 and 34 downloads).

## A range with the probe

A probe only asks whether a node has the chunk, and the first range follows a round trip later. On a path that has delivered in the last two minutes, the probe now asks for that
range itself. With running readers only (`reader-mix`, seeds 1 and 2, 213 downloads at 1,000 Mbit/s, then with one minute), the mean slowdown fell from 1.136 to 1.103, at the same
send ratio of 1.14. Those 100 nodes are the best case: on a new session the body waits for the validation of the address anyway, so among 25,000 nodes it gains nothing.

## A client's next run

The file of remembered peers now starts with the two nearest wide nodes, and the next run asks them first. Its format is unchanged. In a test with one node at 10 ms and the
others at 200 ms, a fetch takes under 230 ms. The testbed's new readers have no memory, so its figures do not include this.

Remembering the whole table would save that one short round trip too. It was not built: the table has 900 kB at the target size, a one-shot command would have to download it, and a day old it predicts holders that have left.

## Tried or considered, and dropped

| Idea | Result |
|---|---|
| A new reader asks 6 bootstrap peers for a manifest, instead of 3 (490631dc) | 148 to 144 ms over 139 downloads, for twice the load on those peers in a crowd |
| The parity list with the manifest | The provider index has no sizes, so the holder would read 260 record groups from disk first, and 3,800 at a billion keys |
| The writer stores the true holders with the manifest | Not built. It needs a format, repair and expiry, and prediction already hits in 1.00 round trips |
