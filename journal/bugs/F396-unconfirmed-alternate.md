# F396: a dual-stack node among IPv4-only ones published no IPv6 address for minutes

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 6 dual-stack nodes among 56, most reads of an IPv6-only client timed out 40 s after their join, and some after 3 minutes.
- **Cause.** The test of the alternate address took 4 probers whatever their families, and is repeated only every 2 minutes.
- **Fix.** It passes over each prober that answers `unsupported`, among the up to 20 that the helper lists.
- **Cost.** Up to 20 calls in sequence for each of two candidate addresses, every 2 minutes, where no peer has that family. If none of the 20 has it, the address still waits for the next test.
- **Tests.** `TestAlternateAddressIsTestedByTheOnlyProberOfItsFamily`.
