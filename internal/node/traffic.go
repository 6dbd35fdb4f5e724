package node

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/traffic"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	trafficFileName = "traffic.json"
	// trafficFileSize fits a full ledger. The file is padded to it, so that a full disk can overwrite it in place.
	trafficFileSize = 20 << 10
	// trafficSaveInterval is the most traffic that a crash leaves uncounted.
	trafficSaveInterval = 5 * time.Minute
	pacingInterval      = 5 * time.Second
)

// trafficMeter keeps the traffic totals of a storage node across restarts, and applies its limits.
type trafficMeter struct {
	limits          traffic.Limits
	configuredRates traffic.Rates
	file            stateFile
	now             func() time.Time
	logger          *slog.Logger
	// readCounters returns the totals since the node's start.
	readCounters func() traffic.Totals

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

func (n *Node) createTrafficMeter() error {
	config := &n.config
	if err := config.Traffic.Validate(); err != nil {
		return err
	}
	rates := traffic.Rates{Upload: config.UploadRate, Download: config.DownloadRate}
	n.traffic = &trafficMeter{
		limits: config.Traffic, configuredRates: rates, rates: rates, file: n.getDataFile(trafficFileName), now: config.Now, logger: config.Logger,
		readCounters: func() traffic.Totals {
			stats := n.endpoint.Transport.GetStats()
			return traffic.Totals{
				SentBytes: stats.SentBytes, ReceivedBytes: stats.ReceivedBytes,
				ServedBytes: n.server.GetServedBytes(), RepairedBytes: n.repair.GetStats().CreatedBytes,
			}
		},
	}
	n.traffic.loadLedger()
	n.addWorker(n.traffic.runSaver)
	if config.Traffic.MonthlyBytes > 0 || len(config.Traffic.Schedule) > 0 {
		n.addWorker(func(ctx context.Context) { n.traffic.runPacer(ctx, n.endpoint.Transport, n.store.SetPaused) })
	}
	return nil
}

// GetTrafficHistory returns a storage node's traffic by hour and by day. It does no I/O.
func (n *Node) GetTrafficHistory() (history traffic.History) {
	n.traffic.useLedger(func(ledger *traffic.Ledger) { history = ledger.GetHistory() })
	return history
}

func (m *trafficMeter) loadLedger() {
	data, err := m.file.read()
	if err == nil {
		m.ledger, err = traffic.DecodeLedger(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.logger.Warn("the traffic totals start again from 0", "file", trafficFileName, "error", err)
	}
}

// useLedger calls use with the mutex held and the ledger up to date.
func (m *trafficMeter) useLedger(use func(ledger *traffic.Ledger)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ledger.Record(m.now(), m.readCounters())
	use(&m.ledger)
}

func (m *trafficMeter) getStatus() (status TrafficStatus) {
	start, end := m.limits.GetPeriod(m.now())
	m.useLedger(func(ledger *traffic.Ledger) {
		status = TrafficStatus{
			Lifetime: ledger.GetLifetime(), PeriodBytes: ledger.SumTraffic(start, end), PeriodEnd: end,
			Budget: m.limits.MonthlyBytes, Rates: m.rates,
		}
	})
	return status
}

// runPacer does no I/O, so a hung disk does not lift the limits.
func (m *trafficMeter) runPacer(ctx context.Context, link *transport.Endpoint, setPaused func(bool)) {
	for {
		status := m.getStatus()
		allowance := m.limits.GetAllowance(m.now(), status.PeriodBytes)
		// The budget does not slow the user's own downloads.
		scheduled := traffic.Limits{Schedule: m.limits.Schedule}.GetAllowance(m.now(), 0)
		link.DownloadCap.SetRate(scheduled.Restrict(m.configuredRates).Download)
		setPaused(allowance.IsBudgetLow)
		if rates := allowance.Restrict(m.configuredRates); rates != status.Rates {
			link.SetRateLimits(rates.Upload, rates.Download)
			m.mutex.Lock()
			m.rates = rates
			m.mutex.Unlock()
		}
		if !rpc.Sleep(ctx, pacingInterval) {
			return
		}
	}
}

// runSaver saves at the start, which reserves the file's space, and also when ctx ends.
func (m *trafficMeter) runSaver(ctx context.Context) {
	hasFailed := false
	save := func() {
		err := m.saveLedger()
		if err != nil && !hasFailed {
			m.logger.Warn("cannot save the traffic totals", "error", err)
		}
		hasFailed = err != nil
	}
	save()
	for isRunning := true; isRunning; save() {
		isRunning = rpc.Sleep(ctx, trafficSaveInterval)
	}
}

func (m *trafficMeter) saveLedger() error {
	var data []byte
	var err error
	m.useLedger(func(ledger *traffic.Ledger) { data, err = ledger.Encode() })
	if err != nil || m.file.prepare() != nil {
		return err
	}
	padTo := func(size int) []byte { return append(data, bytes.Repeat([]byte(" "), max(size-len(data), 0))...) }
	if err = disk.WriteFileAtomic(m.file.fs, m.file.path, padTo(trafficFileSize)); !disk.IsFull(err) {
		return err
	}
	info, statErr := m.file.fs.Stat(m.file.path)
	if statErr != nil {
		return err
	}
	return disk.OverwriteFile(m.file.fs, m.file.path, padTo(int(info.Size())))
}
