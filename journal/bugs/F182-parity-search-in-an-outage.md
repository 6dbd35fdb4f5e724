# F182: an outage during the search for parity ended `check` with a failure that was not retryable

- **Found by** an independent tester (a model), on the fix of F170.
- **Symptom.** In an outage of 25 s, 6 of 30 checks with `--timeout 120s` exited 1.
- **Cause.** A failed lookup of the search was no `ErrTimeout`, and was repeated only once.
- **Fix.** It is one, and the search is repeated until the timeout, which counts from its first failure.
- **Cost.** None. With a local node of the second release, the lookup's error is still no timeout.
- **Test.** `TestCheckRetriesTheParitySearchUntilItsTimeout`.
