# K74: CI ran no upgrade test

- **Found by** a review (a model) of the project's checks.
- **Symptom.** `.ci/run` skipped every test that needs a released binary, and none covered f5e6ecf.
- **Cause.** The tests need flags, and CI had no such binary.
- **Fix.** `.ci/upgrade` builds both releases from the history, and runs the tests on 15 nodes. A devnet written by f5e6ecf is a fixture.
- **Cost.** About 4 minutes of CI.
- **An intermittent failure.** The test from f5e6ecf failed once on an overloaded host, without a log. With three runs at once on 4 cores, 6 of 7 failed, each because a restarted node had not caught up within a minute. There were two causes, with 3 failures each:
  - An upgraded node without a seat learns the voters' state by gossip, which waited in `rpc.Throttle`. Until the node has caught up, that gossip is now exempt, at the cost of a few calls. `TestRestartedNodeBehindNATCatchesUpOnASaturatedHost` shows it.
  - A rolled-back node throttles its first copy of records. That is [K26](K26-saturated-host.md), in a released program. Giving that release's nodes CPU priority avoided it, but was less strict and is undone. The test can therefore still fail on a saturated host.

  With that priority, 6 of 6 runs passed under the same load. The failed runs also reported refused uploads, because the test's cleanup killed the nodes before it stopped the clients. It now stops the clients first.
- **Still outside CI.** `TestRunningAnArchive` with first-release nodes, `TestJoinerBehindNATTakesOverFromFullNodes`, the mutated runs of `TestMutations`, the sweeps, and govulncheck without a network.
- **Tests.** `TestUpgradeUnderLoad`, `TestUpgradeFromSecondReleaseUnderLoad`, `TestRollingUpgrade`, `TestProcessesUpgradeRollBackAndUpgradeAgain`, and those of `second_release_test.go`.
- **Closed** by [the gate](../outdated-peers.md): rollback is no longer promised, and the test is deleted.
