# Listings on a slow downlink

## Problem

A new reader at 128 kbit/s sometimes listed nothing and timed out, although all 20 voters were up. It began when voter lists
gained certificates, which make an answer with one list 1.9 kB. The guess was that one shard's timeout ended all 16, and that more
traffic should count as progress. A trace of the reader's calls showed instead that it overloaded its own link, in two ways.

1. **Repeated requests for lists.** The 16 lists of two sources are 62 kB, or 4 s. Each shard without a list asked up to four sources again
   after 0.5, 1, 1.5, 2, 3, 4, 6 and 8 s, including those whose answers were still arriving. That requested about 1 MB in 10 s, in which the link
   carries 160 kB. Most calls reached their timeout of 10 s with a partial answer, and handshakes with the voters failed meanwhile.
   The first page was requested after 15 s or more.
2. **A page of each shard at once.** About 12 senders shared a queue of 100 ms, and lost so many packets that sessions were reset. In one run, 15 of 36 page requests
   failed, after up to 29 s. Their bytes were discarded, and the first page arrived after 46 s.

## Options

30 new readers, one after the other, list 1,500 entries from 20 nodes at 128 kbit/s, with a round trip of 100 ms and 3% loss, in virtual time.
The figures are of the listings that succeeded. A reader at 100 Mbit/s receives 520 kB.

| Design | Failures | Seconds: minimum, median, maximum | Median received | Seconds at 100 Mbit/s, 3 readers |
|---|---|---|---|---|
| Before | 3 | 49, 64, 85 | 966 kB | 0.5, 0.5, 0.8 |
| No request to a source whose answer is pending, and no hedge while such a source is sending | 0 | 42, 52, 69 | 772 kB | 0.5, 0.6, 0.8 |
| The same, and a window of pages (chosen) | 0 | 42, 48, 57 | 656 kB | 0.5, 0.7, 0.8 |

Both new designs also count the bytes of lists, and of any shard's page, as progress, since a shard can now wait for the window.
First pages of 4 kB had been tried before, and 1 of 12 runs still failed: they left the first cause in place.

A fixed limit on pending list requests was not built. It would delay a reader whose first sources are down, which the chosen rule does not.

## Cost

The window begins with 3 pages of 32 kB, and grows only with pages that take under 1 s. A large listing on a fast link therefore takes one or two
round trips more. If all voters' uplinks are too slow for that, it reads from 3 at a time instead of 16. This case has not been measured.
