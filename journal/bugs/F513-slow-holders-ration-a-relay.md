# F513: four slow holders made a read far slower than four stopped ones

- **Symptom.** With 4 direct holders at 16 kB/s and a fast fifth behind a relay, 3 MB took 44 s. With the 4 stopped, it took 1.3 s.
- **Cause.** Relayed bytes had a budget of 0.2 for each delivered byte while any direct source answered, however slow it was.
- **Fix.** The budget does not apply to a relay that has no other reader, if the direct sources together are below 4.5 Mbit/s and below half of its rate. The read takes 1.5 s.
  Sources that are lossy or 16 times slower than another rank last, and a late holder's load report no longer restores its rate.
- **Failed attempts.** Exempting any relay that is 4 times faster relayed 92% of the bytes beside a direct holder of 5 Mbit/s, which doubles the send ratio.
  Exempting it while the direct holders reject would do the same in every overload.
- **Limit.** Holders whose links degrade without their knowing it still lower the estimate of the downlink, and delay the search for the relay. With links of 128 or 512 kbit/s,
  a policer or 50% loss, the median of 7 reads was 4 to 13 s in virtual time, and the worst 59 s, against 1.3 s with those holders stopped. If the fifth holder is direct, the medians are within 0.3 s.
- **Tests.** `TestRateLimitedHoldersDoNotRationTheRelayOfAFastOne` and `TestSlowOrLossyHoldersAreNoWorseThanStoppedOnes`.
