# F59: A closed log stream kills the node and the gateway

- **Found by:** an independent tester (a model), on reports.
- **Symptom:** Both died of SIGPIPE at their next log line, which systemd takes for a clean exit.
- **Cause:** The Go runtime raises SIGPIPE for descriptors 1 and 2 unless the program itself ignores it.
- **Fix:** `node` and `gateway` ignore SIGPIPE. The units also restart after SIGHUP and SIGPIPE; systemd was not run.
- **Cost:** None.
- **Test:** `TestServicesOutliveTheirLogReader`.
