# F512: 32-bit builds failed on files above 2 GiB

- **Cause.** `os.Root.OpenFile` omits `O_LARGEFILE`, which `os.OpenFile` sets.
- **Fix.** `localfs.OpenFile` adds it. CI runs the file tests as a 32-bit program, which also found an overflow in one test's own limit.
- **Test.** `TestFileAbove2GiBOn32Bits`, which fails without the flag.
