# F122: Nodes that joined in a partition gave stale names

- **Found by:** An independent tester (a model), on the core.
- **Showed:** 16 voters were split in halves, and 2 nodes joined each. One side denied the names of the other.
- **Cause:** The fix of F57 let a new seat merge the marks of names with a small quorum, so both lists grew to 10 merged voters.
- **Fix:** Only a seat that has merged before may use that quorum. A new one needs all but 4 voters, which ends the writes with lists that lack it.
- **Cost:** With 5 voters down, a recruit or an emptied voter serves no names, as in f5e6ecf.
- **Test:** The script `joins_on_both_sides`, the mutation `derived_new_seat`, TestPartitionsUnderRandomFaults.
