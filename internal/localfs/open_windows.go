package localfs

// NonblockingFlag is not needed, because a directory cannot hold a named pipe.
const NonblockingFlag = 0
