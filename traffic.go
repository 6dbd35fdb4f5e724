package lumen

import (
	"time"

	"github.com/lumen-archive/lumen/internal/traffic"
)

// RateRule caps a node's UploadRate and DownloadRate between the local times of day Start and End,
// on the given Days or, without any, every day.
type RateRule = traffic.Rule

// TrafficTotals has SentBytes and ReceivedBytes as an ISP counts them, and the chunk bytes
// ServedBytes and RepairedBytes.
type TrafficTotals = traffic.Totals

// TrafficHistory has a node's Lifetime totals, and those of its last 48 Hours and 62 Days.
type TrafficHistory = traffic.History

// TrafficStatus is the part of a [Status] that survives restarts.
type TrafficStatus struct {
	Lifetime TrafficTotals `json:"lifetime"`
	// MonthBytes were sent and received in the budget's month, which lasts until ResetTime.
	MonthBytes int64     `json:"month_bytes"`
	ResetTime  time.Time `json:"reset_time"`
	// MonthlyBudget is [NodeConfig.MonthlyTraffic].
	MonthlyBudget int64 `json:"monthly_budget"`
	// UploadRate and DownloadRate are the caps that apply now, in bytes per second, or 0.
	UploadRate   int64 `json:"upload_rate"`
	DownloadRate int64 `json:"download_rate"`
}

// GetTrafficHistory returns the node's traffic, including that of earlier runs.
func (n *Node) GetTrafficHistory() TrafficHistory { return n.node.GetTrafficHistory() }
