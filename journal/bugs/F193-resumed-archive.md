# F193: wget resumed an archive after its invalid header

- **Found by** an independent tester (a model), on the gateway's fixes.
- **Symptom.** After a directory page timed out, wget exited 0 with an archive in which one header was 512 `!` bytes.
- **Cause.** The gateway ends a failed archive with that block, so that `tar` fails. wget kept it, and appended the rest from its retry.
- **Fix.** A download tool's request for the rest of any archive gets 428. Omitting the block only for wget would leave `wget -c` after `curl`.
- **Cost.** wget's automatic retry of an archive fails, and the command has to be repeated. A retry always transferred the whole archive.
- **Test.** `TestWgetCannotResumeAnArchive`.
