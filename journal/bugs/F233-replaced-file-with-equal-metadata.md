# F233: `put` published an excluded file that replaced one with equal metadata

- **Found by** a developer (a model), with the fix of F232.
- **Symptom.** As F232, if both files have the same size, modification time and first 64 KiB, on a file system that `getStableInode` does not list.
- **Cause.** The scan reads only 64 KiB of a file, and the inode number is not compared there.
- **Fix.** There, the scan hashes the whole file, and the upload does so again before it sends any of it. A twin: on the listed file systems, a file overwritten in place with its time restored, as by `cp -p`, kept its inode. The change time is now compared too.
- **Cost.** On macOS, Windows and unlisted file systems (NFS, FUSE, FAT, overlayfs), a file above 64 KiB is read four times instead of twice, once before the first byte is sent. On listed ones, `chmod` or a new hard link after the scan fails the upload, so a snapshot by `cp -al` can fail it at any time (F313). Before, it did so only during the file's read.
- **Tests.** `TestReplacedFileIsDetectedWithoutItsInode`, `TestFileOverwrittenAfterTheScanIsNeverSent`.
