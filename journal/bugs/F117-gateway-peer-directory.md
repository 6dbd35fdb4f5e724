# F117: the packaged gateway remembered no peers

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** It failed once the bootstrap peers were gone.
- **Cause.** Its unit had no writable directory.
- **Fix.** The unit has a `StateDirectory`, which is its `XDG_STATE_HOME`. This has not run under systemd.
- **Cost.** None.
- **Tests.** `TestPackagedGatewayCanWriteItsPeerDirectory`, which was written after the fix.
