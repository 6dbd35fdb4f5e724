# K74: CI ran no upgrade test

- **Found by** a review (a model) of the project's checks.
- **Symptom.** `.ci/run` skipped every test that needs a released binary, and none covered f5e6ecf.
- **Cause.** The tests need flags, and CI had no such binary.
- **Fix.** `.ci/upgrade` builds both releases from the history, and runs the tests on 15 nodes. A devnet written by f5e6ecf is a fixture.
- **Cost.** About 4 minutes of CI.
- **Open.** The test from f5e6ecf runs only with `--all`. It failed once, after 115 s, at a load of about 250 on 32 cores. The message was not kept, and the cause is unknown. Rolled-back nodes are slow to report readiness under such load, and the test allows each a minute.
- **Still outside CI.** `TestRunningAnArchive` with first-release nodes, `TestJoinerBehindNATTakesOverFromFullNodes`, the mutated runs of `TestMutations`, the sweeps, and govulncheck without a network.
- **Tests.** `TestUpgradeUnderLoad`, `TestUpgradeFromSecondReleaseUnderLoad`, `TestRollingUpgrade`, `TestProcessesUpgradeRollBackAndUpgradeAgain`, and those of `second_release_test.go`.
