# F123: Two repairs gave a name two histories

- **Found by:** An independent tester (a model), on the operator's tools, and one on the core. The random test found the third cause at seed 5546, and a race with the founding at seed 7249.
- **Showed:** 12 voters were split in halves, and each side ran an unconfirmed repair. One side resolved an earlier edition. With 5 of 20 voters stopped, such a repair also ended names for readers of f5e6ecf, even after the 5 had returned (F142).
- **Cause:** Two disjoint sets of voters could each inherit the marks of names. A slow repair could replace a list that it had never probed. And a repair ignored voters that had left, although one may have left with an old disk.
- **Fix:** Without a confirmation, a repair replaces a list only if it recovers every mark, for which it counts the voters that have left. Otherwise it leaves the shard alone, whose voters then still accept uploads. A repair reserves its epoch in its last probe, and a list of a lower epoch that arrives later never opens. Without a list, most bootstrap peers have to take that reservation, so it orders a founding too. A first attempt only required a majority for the marks of names, which left F124 and the old readers. Voters of f5e6ecf ignore reservations.
- **Cost:** With 5 or more voters gone, a repair needs `--yes` to restore names too. If a repair that has overtaken another is interrupted, uploads can be refused until it is repeated.
- **Test:** The scripts `repairs_on_both_sides`, `overtaken_repair`, `repair_during_founding` and `repair_after_a_leave_with_an_old_disk`; TestUnconfirmedRepairsUnderRandomFaults, whose repairs now overlap.
