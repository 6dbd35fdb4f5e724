package localfs

import "syscall"

// largeFileFlag lets a 32-bit process use a file above 2 GiB. os.OpenFile sets it, but os.Root does not.
const largeFileFlag = syscall.O_LARGEFILE
