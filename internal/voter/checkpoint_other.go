//go:build !linux

package voter

import (
	"io/fs"
	"time"
)

// CreateCheckpointDirectory returns "", because this system has no standard directory in memory.
func CreateCheckpointDirectory() string { return "" }

// GetFileVersion returns "", because this system has no portable change time.
func GetFileVersion(fs.FileInfo) (version string, changeTime time.Time) { return "", time.Time{} }
