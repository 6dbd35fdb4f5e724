# F232: `put` published an excluded file that was renamed onto a scanned name

- **Found by** an independent tester (a model), on uploads.
- **Symptom.** Log rotation renamed the excluded `access.log` to `access.log.1` after the scan, and `put` published it with exit code 0.
- **Cause.** The fix of F227 compared only the paths of the two walks.
- **Fix.** They also compare the type, link target, size and first 64 KiB. A larger file must keep its modification time, and its inode number where the file system is known to store one. FAT and FUSE can renumber unchanged files. F233 covers the remainder.
- **Cost.** A file that is modified between the scan and its upload fails the upload.
- **Tests.** `TestFileReplacedAfterTheScanFailsTheUpload`, `TestReplacedFileIsDetectedByItsInode`.
