# K66, K68: loosened tests (with K27)

Found by a review (a model) of changed tests.

| Test | Outcome |
|---|---|
| `TestVersion2BypassesTheRelay` | Restored: all nodes send at most 1.7 times the chunk, beside the newer bound for each relay. The largest of 1,080 measurements was 1.57. |
| `TestRelayBudgetDelaysFetchesButCausesNoTimeout` | Restored to 10 requests. All 540 runs made 7. |
| The small `absent-key` with 6 always-on nodes | `TestAbsentKeysWithFewAlwaysOnNodes` asserts not-found again, for 99% of the keys and not just one. It passes without churn. With churn every key times out, which is K27 and is marked as expected to fail. |
| The cluster test's setup, 27 s and formerly 15 s | Kept. It precedes every fault and measured operation, and no promise limits it. The workload and the assertions are the same. |
| `growth`, 125 s and formerly 95 s | Kept. It has every former fault and read, and a further read of each upload after the last drain. Only the goal of 100 finished drains has more time, and no promise limits a drain's duration. |
| `TestFullSetAcceptsOnlyUndos` | It applies the limit itself. `TestPublicationBeyondTheSizeLimitIsRefusedExceptForUndos` goes through `Publish`, and fails without the check or without its exemption of undos. |
