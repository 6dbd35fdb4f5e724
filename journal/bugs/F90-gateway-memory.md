# F90: the gateway took over three times `--memory`

- **Found by** an independent tester (a model), on connectors.
- **Symptom.** 100 readers took over 400 MiB with `--memory 128MiB`.
- **Cause.** The command removed the runtime's memory limit, and each request had a buffer of 256 KiB outside the budget.
- **Fix.** The runtime's limit is what twice `--memory` leaves beside the executable. The buffers scale with `--memory`, and a small one gives the cache less. With 120 readers, the peaks were 227 MiB for 128, 114 for 64, 82 for 48 and 64 for 32.
- **Cost.** More garbage collection, and below about 120 MiB a smaller cache. Under that load, 32 to 64 MiB took two to three times as long as 128, on a shared machine.
- **Open** below 32 MiB: the peak was 69 MiB for 16. The idle process has 25 MiB, and the smallest cache 16, which is over 32 already. Refusing such values was tried (14a325f) and undone: a gateway that worked would not start after its upgrade, which is worse than 40 MiB too much.
- **Tests.** `TestGatewayRuntimeLimitIsBelowTwiceItsMemory` checks the limits, and not a process. `TestSmallestGatewayIsBelowTwiceItsMemory` is expected to fail.
- **Later.** With buffers for several receiving cores and 200 fast readers, the peaks are 244 MiB for 128, 120 for 64, 89 for 48, 79 for 32 and 88 for 16, so it is open below 48 MiB. The executable has 23 MiB, and the collector, at its CPU limit, lets the heap overshoot. See [gateway-load](../gateway-load.md).
