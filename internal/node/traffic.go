package node

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/traffic"
)

const (
	trafficFileName = "traffic.json"
	// trafficFileSize fits a full ledger. The file is padded to it, so that a full disk can overwrite it in place.
	trafficFileSize = 20 << 10
	// trafficSaveInterval is the most traffic that a crash leaves uncounted.
	trafficSaveInterval = 5 * time.Minute
	pacingInterval      = 5 * time.Second
)

// trafficState is that of a storage node.
type trafficState struct {
	mutex  sync.Mutex // Guards the fields below.
	ledger traffic.Ledger
	rates  traffic.Rates
}

// TrafficStatus has the totals that survive restarts, and the caps that apply now.
type TrafficStatus struct {
	Lifetime traffic.Totals
	// PeriodBytes were sent and received in the budget period that lasts until PeriodEnd.
	PeriodBytes, Budget int64
	PeriodEnd           time.Time
	Rates               traffic.Rates
}

func (n *Node) createTrafficServices() error {
	if err := n.config.Traffic.Validate(); err != nil {
		return err
	}
	data, err := disk.ReadFile(n.config.FS, n.config.getDataPath(trafficFileName))
	if err == nil {
		n.traffic.ledger, err = traffic.DecodeLedger(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Logger.Warn("the traffic totals start again from 0", "file", trafficFileName, "error", err)
	}
	n.traffic.rates = n.getConfiguredRates()
	n.addWorker(n.runTrafficSaver)
	if n.config.Traffic.MonthlyBytes > 0 || len(n.config.Traffic.Schedule) > 0 {
		n.addWorker(n.runTrafficPacer)
	}
	return nil
}

func (n *Node) getConfiguredRates() traffic.Rates {
	return traffic.Rates{Upload: n.config.UploadRate, Download: n.config.DownloadRate}
}

// useLedger calls use with the mutex held and the ledger up to date.
func (n *Node) useLedger(use func(ledger *traffic.Ledger)) {
	n.traffic.mutex.Lock()
	defer n.traffic.mutex.Unlock()
	stats := n.endpoint.Transport.GetStats()
	n.traffic.ledger.Record(n.config.Now(), traffic.Totals{
		SentBytes: stats.SentBytes, ReceivedBytes: stats.ReceivedBytes,
		ServedBytes: n.server.GetServedBytes(), RepairedBytes: n.repair.GetStats().CreatedBytes,
	})
	use(&n.traffic.ledger)
}

func (n *Node) getTrafficStatus() (status TrafficStatus) {
	start, end := n.config.Traffic.GetPeriod(n.config.Now())
	n.useLedger(func(ledger *traffic.Ledger) {
		status = TrafficStatus{
			Lifetime: ledger.GetLifetime(), PeriodBytes: ledger.SumTraffic(start, end), PeriodEnd: end,
			Budget: n.config.Traffic.MonthlyBytes, Rates: n.traffic.rates,
		}
	})
	return status
}

// GetTrafficHistory returns a storage node's traffic by hour and by day. It does no I/O.
func (n *Node) GetTrafficHistory() (history traffic.History) {
	n.useLedger(func(ledger *traffic.Ledger) { history = ledger.GetHistory() })
	return history
}

// runTrafficPacer does no I/O, so a hung disk does not lift the limits.
func (n *Node) runTrafficPacer(ctx context.Context) {
	for {
		status := n.getTrafficStatus()
		allowance := n.config.Traffic.GetAllowance(n.config.Now(), status.PeriodBytes)
		// The budget does not slow the user's own downloads.
		scheduled := traffic.Limits{Schedule: n.config.Traffic.Schedule}.GetAllowance(n.config.Now(), 0)
		n.endpoint.Transport.DownloadCap.SetRate(scheduled.Restrict(n.getConfiguredRates()).Download)
		n.store.SetPaused(allowance.IsBudgetLow)
		if rates := allowance.Restrict(n.getConfiguredRates()); rates != status.Rates {
			n.endpoint.Transport.SetRateLimits(rates.Upload, rates.Download)
			n.traffic.mutex.Lock()
			n.traffic.rates = rates
			n.traffic.mutex.Unlock()
		}
		if !rpc.Sleep(ctx, pacingInterval) {
			return
		}
	}
}

// runTrafficSaver saves at the start, which reserves the file's space, and also when ctx ends.
func (n *Node) runTrafficSaver(ctx context.Context) {
	hasFailed := false
	save := func() {
		err := n.saveTraffic()
		if err != nil && !hasFailed {
			n.config.Logger.Warn("cannot save the traffic totals", "error", err)
		}
		hasFailed = err != nil
	}
	save()
	for isRunning := true; isRunning; save() {
		isRunning = rpc.Sleep(ctx, trafficSaveInterval)
	}
}

func (n *Node) saveTraffic() error {
	var data []byte
	var err error
	n.useLedger(func(ledger *traffic.Ledger) { data, err = ledger.Encode() })
	// Without its disk, the file would be written under the mount point.
	if err != nil || n.store.GetDiskError() != nil {
		return err
	}
	path := n.config.getDataPath(trafficFileName)
	padTo := func(size int) []byte { return append(data, bytes.Repeat([]byte(" "), max(size-len(data), 0))...) }
	if err = disk.WriteFileAtomic(n.config.FS, path, padTo(trafficFileSize)); !disk.IsFull(err) {
		return err
	}
	info, statErr := n.config.FS.Stat(path)
	if statErr != nil {
		return err
	}
	return disk.OverwriteFile(n.config.FS, path, padTo(int(info.Size())))
}
