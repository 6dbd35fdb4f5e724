//go:build !linux

package voter

import "io/fs"

// CreateCheckpointDirectory returns "", because this system has no standard directory in memory.
func CreateCheckpointDirectory() string { return "" }

func getFileVersion(fs.FileInfo) string { return "" }
