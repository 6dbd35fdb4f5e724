// Package output downloads a file or a tree to its destination. It writes chunks in any order, resumes an
// interrupted download, and commits a path only when that is complete. Sync updates a directory file by file.
package output
