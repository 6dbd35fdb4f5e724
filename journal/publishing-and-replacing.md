# What put publishes, and what get replaces

## put

`put` published secrets, followed entries that were replaced under it, and trusted old receipts.

- **Two passes.** The scan applies every check, and the upload applies them again. Keeping the scan's list
  would take memory for each entry, and would still need the second check. Reading 50,000 files of 4 KiB
  without a network went from 1.5 to 2.1 s, parity included. With the former 16 entries of lookahead it was
  3.7 s, because the readers stood still while each pack was encoded. All are single runs on a busy machine.
- **A tree in which every file has mode 0600 is refused too.** Exempting it would spare users with a umask
  of 077, but a wholly private directory is also the costliest mistake. They get a flag.
- **`os.Root` was not enough.** It follows links that stay inside the tree, as to an excluded `.env`, so each
  opened entry must be the inode that was listed. A test also found that `OpenRoot` waits for ever on a
  named pipe.
- **Resuming from the journal is deleted.** A receipt does not show that its signer still exists. Holders now
  sign again without a transfer, so nothing reads another upload's journal, which had also exhausted the
  file descriptors of concurrent uploads.

## get

- **The race of concurrent downloads** was that one removed the partial output after it had released the
  lock. The lock file now goes last, and a new holder checks that its file still has a name.
- **Resuming reconciles in place.** Building a fresh tree from verified bytes would be simpler, but doubles
  the disk space and loses work at a second interruption.
- **Blocks are written every 500 ms, with no bitmap.** The block hashes decide what is kept. A download of
  30 MB at 4 MB/s that was killed after 5 s needed 3.5 s more.
- **An older copy is one more source of such bytes.** Assembling a pack at its new offsets makes a changed
  file cost its own blocks. In the test, 19 MB with four edits, two renames and a shifted file take 7 blocks.
- **Only a replacement is synced**, file by file. `syncfs` exists only on Linux, and waits for other programs'
  data. Replacing 50,000 files takes 7 s, against 1.2 s for a new output.
- **Depth.** `os.Root` opens every component of a path for every operation. Keeping each 64th ancestor open
  makes a depth of 1,900 take 0.9 s of CPU; 11.7 s had been reported.
