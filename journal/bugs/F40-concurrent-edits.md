# F40: concurrent `publisher revoke` commands lost keys

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Of 32 revocations, 8 at a time, 13 to 18 were missing although all exited 0.
- **Cause.** The network file was read, changed and written without a lock, through one temporary name.
- **Fix.** `disk.EditFile` locks, and writes through a unique temporary file. `revoke`, `add-peer`, `remove-peer` and all key files use it. It also follows a symbolic link, refuses a device, and keeps the network file readable under a umask of 077.
- **Cost.** These files need a file system with locks, as a data directory does.
- **Tests.** `TestConcurrentEditsOfTheNetworkFileAreAllKept`, `TestEditOfTheNetworkFileFollowsALink`. `TestConcurrentKeysDoNotReplaceEachOther` passed in its one run before the fix too, as that race is narrow.
