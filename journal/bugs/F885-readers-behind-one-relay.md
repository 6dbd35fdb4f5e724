# F885: a holder behind NAT counted its relays as its readers

- **Found by** `mass-loss` at seed 4209, on real processes: one download timed out although a signer was up. Two further runs of that seed placed the chunk elsewhere, and passed.
- **Symptom.** The most popular file's chunk of 4 MiB kept one holder, behind strict NAT at 5 Mbit/s. It needs 7 s for one transfer, but 17 readers shared it for 29 s before a copy was complete.
- **Cause.** A copy needs 5 recent readers, and the holder told them apart by the caller, which is the relay. With a few relays it saw enough readers for a moment, and then none. The readers' own request for a copy
  hid that, unless its target was among the lost nodes.
- **Fix.** A relay puts a tag of the reader into the `GET`, and the holder counts new tags besides new callers. A relay of a5fea08 sets none, and its readers count as before.
- **Measured** on 30 nodes in virtual time, with 30% of them lost besides the other signers, and a reader every 2 s. These are the slowest reads of each run:

  | Counted | Runs | Median | Worst three |
  |---|---|---|---|
  | Callers | 24 | 17 s | 38, 92, 93 s |
  | Tags in place of callers, so that the first offer waits for 7 readers | 12 | 20 s | 24, 24, 25 s |
  | **Both** | 24 | 15 s | 20, 22, 23 s |

- **Cost.** A relay encodes every `GET` again, and so drops fields that it does not know. It did that only with a maximum rate.
- **Tests.** `TestReadersThatShareARelayArriveOnceEach`, `TestRelaysGiveEachReaderItsOwnTag`.
