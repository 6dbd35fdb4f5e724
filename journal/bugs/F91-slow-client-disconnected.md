# F91: the gateway disconnected clients well above its minimum rate

- **Found by** an independent tester (a model), on connectors.
- **Symptom.** Clients that read 480 KiB a minute got a write timeout.
- **Cause.** Each write had a minute. Linux wakes a writer only when a third of the send buffer is free, and a receiver with a large buffer opens its window in steps of about 500 KiB.
- **Fix.** The command sets `TCP_NOTSENT_LOWAT`, and each accepted 256 KiB earns a minute, up to 4. The option alone failed: on loopback, writes still blocked for up to 142 s at 270 KiB a minute.
- **Cost.** A client that stops after a fast start keeps its request slot for 4 minutes instead of 1.
- **Tests.** `TestOnlyClientsBelowTheMinimumRateAreDisconnected`. No Go test covers the socket option.
