//go:build !unix

package worker

import "time"

// readCPUTime returns 0, which the report shows as unknown.
func readCPUTime() time.Duration { return 0 }
