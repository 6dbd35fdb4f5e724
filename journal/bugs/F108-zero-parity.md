# F108: an all-zero chunk was its own parity

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `check` reported margin 1 for a file that the loss of one chunk made unreadable.
- **Cause.** The parity of zeros has the key of its largest member.
- **Fix.** Readers and repairs produce the bytes of such a group from its sizes, and verify them. That also covers stored groups.
- **Cost.** None.
- **Tests.** `TestRepeatedAndZeroChunksHaveParity`.
