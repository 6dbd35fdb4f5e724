# F50: unavailable denylist lines delayed the others, and stalled the gateway

- **Found by** an independent tester (a model), on other testers' reports.
- **Symptom.** With 48 taken-down directories on the list, a new line applied after 89 s, and a restarted gateway answered nothing for 90 s.
- **Cause.** Each such lookup kept one of 16 slots for its whole timeout, and requests waited for every first attempt without a timeout.
- **Fix.** A lookup gives up its slot after 1 s without progress. Each change of the file has slots of its own, and so have retries. A tree that is taken down is not looked up until the undo. A gateway starts to serve once no lookup has made progress for 5 s, and a request waits at most `--timeout`.
- **Cost.** More concurrent lookups. Within one change of the file, 16 unavailable lines still delay the others by 1 s, and 128 by a timeout.
- **Tests.** `TestUnavailableDenylistLinesDelayNoOtherLineOrRequest`.
