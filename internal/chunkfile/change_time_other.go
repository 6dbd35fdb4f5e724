//go:build !linux

package chunkfile

import (
	"io/fs"
	"time"
)

func getChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }
