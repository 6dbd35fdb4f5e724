// Package source reads the local files and trees of an upload. It applies exclusion patterns, finds likely secrets,
// and detects changes during the upload. It needs no network.
//
// An exclusion also matches without surrounding white space, and a negation only as in Git. Letter case matters
// except on Windows and macOS. A pattern of the command line can be a path from the working directory, through
// symbolic links, unless it is negated or starts with *. One that would exclude the whole tree is an error. The
// inclusion !DIRECTORY overrides earlier inclusions of everything below it.
//
// Two reads of a file detect its changes on Linux with ext4, XFS, Btrfs, F2FS, ZFS or tmpfs. A new hard link can
// count as a change, and a file whose reported size is false is refused.
package source
