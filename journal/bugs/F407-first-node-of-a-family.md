# F407: the first IPv6-only node beside one dual-stack node did not catch up

- **Found by** continuous integration.
- **Symptom.** `TestUpgradeRepairNeedsEveryAddressFamily` failed in 6 of 28 runs, because its first IPv6-only node was not ready within a minute. Half of those runs used the build before F396's fix.
- **Cause.** That node had an empty table in all 6. The dual-stack node had had no IPv6 peer to test its alternate address, and repeats the test only after 2 minutes.
- **Fix.** A node whose alternate is unconfirmed tests it once more as soon as its table has a live node of that family. 2 of 40 runs then still failed, with a table but no write quorum. By the code, the node had taken a seat because not all 9 upgraded nodes had one yet, which is the open F274 and F275. The test assumes 9 IPv4 voters, and now waits for their next offer. Its limits and assertions are unchanged.
- **Cost.** At most one more test of the alternate every 2 minutes, and 45 s in that test.
- **Tests.** `TestUpgradeRepairNeedsEveryAddressFamily`.

The test, and with it the wait, was removed in 9c3ba941, and 3935dfd4 replaced the peer samples of a repair, which it tested. Relayed votes have fixed F274 and F275.
