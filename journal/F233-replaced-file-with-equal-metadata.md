# F233 (open): `put` can publish an excluded file that replaces one with equal metadata

- **Found by** a developer (a model), with the fix of F232.
- **Symptom.** As F232, if both files have the same size, modification time and first 64 KiB, on a file system that `getStableInode` does not list.
- **Cause.** The scan reads only 64 KiB of a file, and the inode number is not compared there.
- **Why it is open.** Where an unchanged file can be renumbered, these fields cannot distinguish the two cases. Hashing every file whole in the scan would, at the cost of another read of the tree before the first byte is sent; that was not tried. APFS, NTFS and NFS have stable numbers, and could be listed once tested.
- **Test.** `TestReplacedFileIsDetectedWithoutItsInode`, expected to fail.
