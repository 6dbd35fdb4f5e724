//go:build !linux

package voter

import (
	"io/fs"
	"time"
)

// CreateCheckpointDirectory returns "", because this system has no standard directory in memory.
func CreateCheckpointDirectory() string { return "" }

func getFileVersion(fs.FileInfo) (version string, changeTime time.Time) { return "", time.Time{} }
