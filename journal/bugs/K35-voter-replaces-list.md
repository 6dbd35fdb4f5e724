# K35: One voter can replace a shard's list

- **Found by:** A documented limit.
- **Showed:** In the simulator, the list of one voter stopped all writes. Any reachable node can become a voter.
- **Cause:** Lists are unsigned, and merge by union.
- **Fix:** **Open.** Three attempts required two distinct senders before a held list loses another node's active seat. Each ran all tests of the package, with 200 seeds.

  | Two senders for | Result |
  |---|---|
  | Removals, in storage nodes | The randomized tests pass, but the forged list still stops writes: clients take it from the voter's answer. |
  | Removals, in clients too | Stops that forgery, and the randomized tests pass. With honest voters, the script `growth_and_drain` has 7 of 295 writes refused. |
  | Removals and closures, in both | The shard stays unavailable in seed 4 of TestRandomFaults and seed 13 of TestCheckpointsUnderRandomFaults. Lists grow to 28 voters. |

  None stops a voter that adds 4 keys of its own, as any leader may, and has them confirm the expiry of the others, 4 at a time. Keys are free, so a count of senders or signatures is no defense. A fix needs an admission of voters, which is a new feature. `network repair --yes` restores a list.
- **Cost:** None.
- **Test:** Expected failures: TestOneVoterCannotReplaceTheList, TestOneVoterCannotExpireTheOthersWithKeysOfItsOwn.

**Fixed** for one volunteer with one subnet by [certified lists](../certified-lists.md). The threat model states what many identities still allow. Tests: the scripts in `dishonest_test.go`.
