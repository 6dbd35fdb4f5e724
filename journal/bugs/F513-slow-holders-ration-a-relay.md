# F513: four slow holders made a read far slower than four stopped ones

- **Symptom.** With 4 direct holders at 16 kB/s and a fast fifth behind a relay, 3 MB took 44 s. With the 4 stopped, it took 1.3 s.
- **Cause.** Relayed bytes had a budget of 0.2 for each delivered byte while any direct source answered, however slow it was.
- **Fix.** The budget does not apply to a relay that has no other reader, if the direct sources together are below 4.5 Mbit/s and below half of its rate. The read takes 1.5 s.
  Sources that are lossy or 16 times slower than another rank last, and a late holder's load report no longer restores its rate.
- **Failed attempts.** Exempting any relay that is 4 times faster relayed 92% of the bytes beside a direct holder of 5 Mbit/s, which doubles the send ratio.
  Exempting it while the direct holders reject would do the same in every overload.
- **Second cause.** The route search returned the first relay that answered, and that could be one of the slow holders. Relayed requests then made that holder overdue, so its
  relay no longer counted as redundant, and no further search began. With holders of 100 kB/s, 22 of 308 reads took over 2 s, and up to 8.6. They came in the runs whose placement had such relays.
- **Second fix.** While the direct holders are too slow, a search takes one of them as the relay only if it finds no other, and such a relay does not prevent the next search.
  Then 1 of 560 reads, with holders of 16 or 100 kB/s, took over 2 s (2.04). If 4 of the 5 relays are slow holders and answer first, the median falls from 8.4 to 1.5 s.
- **Limit, before [link trials](../link-trials.md).** Holders whose links degrade without their knowing it are still worse than stopped ones. With links of 128 or 512 kbit/s, a policer or 50% loss, the median of 7 reads was
  2.7 to 36 s in 48 runs in virtual time, and the worst read 101 s, against 1.3 s with those holders stopped. The traces show that the reader takes their common loss or queues for its
  downlink's. The lower estimate makes the supply seem sufficient, which delays the relay by 1 to 5 s, and then limits the relay's rate. If the fifth holder is direct, the medians are within 0.4 s,
  and 16 of 504 reads took over 0.7 s longer than the median with stopped holders, 4 of them 26 to 50 s (F630).
- **Not traced.** After the 4 holders are cut off, about a third of the next 7 reads through the relay take over 5 s, mostly 7.7, with or without the second fix.
- **Tests.** `TestRateLimitedHoldersDoNotRationTheRelayOfAFastOne`, `TestRouteSearchPrefersARelayThatIsNotASlowHolder` and `TestSlowOrLossyHoldersAreNoWorseThanStoppedOnes`.
  `TestRelayedHolderServesBesideSlowOrLossyOnes` bounds the median at 5 s. It replaces an expected failure at 2 s, which the reads now meet in some runs.
