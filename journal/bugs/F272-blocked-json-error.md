# F272: with `--json`, a failed service did not exit while its log was blocked

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** With both outputs on one full pipe, a node or gateway whose port was in use neither served nor exited.
- **Cause.** Only standard error was queued, and the JSON error goes to standard output.
- **Fix.** A service's last error has the timeouts of its log.
- **Cost.** Such a service exits after up to 22 s, and its error is lost.
- **Tests.** `TestServiceExitsWhileItsJSONErrorIsBlocked`.
