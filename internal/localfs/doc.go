// Package localfs has the operations on local paths and directories that both uploads and downloads need.
package localfs
