package runner

import (
	"io"
	"log/slog"
	"net/netip"
	"time"
)

// Options are the settings of a run that are not part of its trace.
type Options struct {
	// Executable is a lumen-lab binary, for the workers.
	Executable string
	// WorkDirectory is where the run creates its own directory. "" is the temporary directory.
	WorkDirectory string
	// LogDirectory receives the workers' logs and profiles. With "", the logs are deleted.
	LogDirectory string
	LogLevel     slog.Level
	// ProfileNodes, and every ProfileEvery-th worker, are profiled from the end of the warm-up.
	ProfileNodes []int
	ProfileEvery int
	// ProfileSetup starts the profiles with the upload of the preloaded files instead.
	ProfileSetup bool
	// HostSync makes nodes sync the real disk.
	HostSync bool
	// LinkReplicas stores the replicas of a large chunk as links to one file.
	LinkReplicas bool
	// PinNodes binds each storage node to one core, on Linux. That saves CPU where processes do little
	// but send packets. It is off because in peak it only delayed them (journal/cpu-per-packet.md).
	PinNodes bool
	// IsVirtual runs the workers as goroutines, without sockets, for a caller under testing/synctest.
	IsVirtual bool
	// Progress receives a line for each phase, and periodic ones during the workload.
	Progress io.Writer
	// Cluster is nil for a run on one machine.
	Cluster *Cluster
}

// Cluster is a run on several machines, which share nothing but the trace and these settings.
type Cluster struct {
	// Addresses holds the first port of each machine, and Machine is this machine's index.
	Addresses []netip.AddrPort
	Machine   int
	// StartTime begins the setup, and the workload begins SetupTime later.
	StartTime time.Time
	SetupTime time.Duration
	// MaxDatagramSize bounds the real UDP payloads; 0 suits loopback and jumbo frames.
	MaxDatagramSize int
}
