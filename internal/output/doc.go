// Package output downloads a file or a tree to its destination. It writes chunks in any order, resumes an
// interrupted download, and commits a path only when that is complete. Sync updates a directory file by file.
//
// Two downloads cannot write one output at once. Runs of zeros become holes. A new output is not synced, but a
// replacement is. That is atomic unless the directory cannot be renamed, as in a container's image. It writes only
// the files that differ if the file system has hard links, and keeps each entry's mode, its owner where permitted,
// and its ACL except on macOS. Executable bits follow the CID.
//
// A sync resumes from DIRECTORY/.lumen-partial, and its index takes 16 bytes for each file. Only with deletion can a
// file replace a directory, or the reverse.
package output
