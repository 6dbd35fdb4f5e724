# F906: an upload waited minutes for one slow copy

- **Found by** the [run on 25,000 nodes](../target-drill.md): 10 uploads of its setup took 122 to 159 s, while half of the machines had finished all of theirs after 56 s. Their copies were not recorded, so the causes below come from reading the code and from a test.
- **Cause.** A round hedged at most 4 copies in all, and then waited for whichever slow target came next. With that lifted, about 1 run of the test in 10 still took 2 to 6 minutes: five slow bodies count as a backlog, so none gave up its share of the uplink, and the hedge waited for it.
- **Fix.** The 4 hedges are renewed every 10 s, and a hedged copy releases its share.
- **Figures.** 1 MiB, where the 13 closest of 20 nodes receive at 64 kbit/s (virtual): 91, 97 and 329 s before; 5 s at the median of 60 runs after, and 44 s at worst.
- **At scale** the slow uploads remained after this fix, so they have another cause (F907).
- **Test.** `TestSlowTargetsBeyondTheFirstHedgesDoNotDecideAnUpload`.
