# F85: a restart on a full disk reset the monthly budget

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** `month_bytes` fell from over 100 MB to 36 kB, with nothing in the log.
- **Cause.** Each save needed a new file, and a failure was logged at debug level.
- **Fix.** The file is written at the start, padded to 20 KiB. On a full disk it is overwritten in place, as `store.epoch` is. A failure is a warning. A copy-on-write file system can still refuse.
- **Cost.** 20 KiB of disk. A crash during an overwrite can damage the file, which resets the totals.
- **Tests.** `TestTrafficTotalsSurviveARestartOnAFullDisk`.
