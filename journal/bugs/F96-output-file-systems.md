# F96: `get` failed without `flock`, and misreported names on exFAT

- **Found by** an independent tester (a model), on unusual hosts.
- **Symptom.** ENOLCK failed every download, and a name with a colon was "no such file".
- **Cause.** The lock had no fallback. exFAT's FUSE driver reports an invalid name as absent.
- **Fix.** Without locks, a marker file with the host and the process ID excludes other downloads, and is ignored once that process has exited. ENOENT for a new entry of an existing directory is an unsupported entry.
- **Cost.** A marker that another machine leaves has to be deleted by hand.
- **Tests.** `TestOutputIsExclusiveWithoutFileLocks`, `TestNameThatTheFileSystemCallsAbsentIsUnsupported`.
