//go:build !linux

package localfs

const largeFileFlag = 0
