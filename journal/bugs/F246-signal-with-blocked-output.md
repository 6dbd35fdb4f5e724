# F246: `cat` ignored SIGTERM while its pipe was full

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** It still ran 40 s after the signal.
- **Cause.** The signal only canceled a context, which a blocked write does not observe.
- **Fix.** Any command exits 130 once a write to standard output or, since another tester showed the same for it, standard error has been blocked for 2 s after the signal.
- **Cost.** Such an exit prints no error. It also turned the clean stop of a node into exit code 130, so services use the log of F236 instead.
- **Tests.** `TestSignalEndsACommandWhoseOutputIsBlocked`, `TestSignalEndsACommandWhoseErrorOutputIsBlocked`.
