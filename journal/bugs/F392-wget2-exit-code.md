# F392: Wget2 exits 0 after the gateway's refusal

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** `wget2 -c` of a name with a new edition prints status 428, keeps its partial file, and exits 0.
- **Cause.** Wget2 1.99.1 has no exit code for it. The gateway's answer is an explicit error, and no editions are joined.
- **Attempt.** Against a mock server, that program exited 0 for 403, 410, 416, 428, 500, 502, 503, 504 and a redirect loop, and had not ended after 40 s of closed connections. Only 401 and 404 gave an exit code, and both would be false statements. The tester also saw exit code 0 after a truncated body, which no server can prevent.
- **State.** Open, in the client. docs/gateway.md names the programs that are safe in scripts.
- **Tests.** `TestWget2FailsIfItsResumptionIsRefused`, expected to fail.
