package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	profileFileName = "profile.json"
	profileVersion  = 1
	// The profile is updated every profileInterval. Unless the peer record changes, it is saved only every
	// profileSaveInterval, so that an idle disk can sleep.
	profileInterval     = time.Minute
	profileSaveInterval = 30 * time.Minute

	// Uptime is averaged over uptimeWindow. A node counts as always-on once it has run for minAlwaysOnTime
	// and for gainedUptime of the time, and until that share falls below lostUptime.
	uptimeWindow             = 7 * 24 * time.Hour
	minAlwaysOnTime          = 24 * time.Hour
	gainedUptime, lostUptime = 0.95, 0.85

	// The uplink is measured towards measuredPeerCount peers, every uplinkMeasurementInterval.
	measuredPeerCount         = 4
	uplinkMeasurementInterval = 24 * time.Hour
	pathMeasurementTimeout    = 10 * time.Second
)

// profile is what a storage node has measured about itself. It survives restarts, and decides the
// uplink rate and the always-on flag of the node's peer record.
type profile struct {
	Version int `json:"version"`
	// UplinkRate is the advertised rate in IP bytes per second, or 0 while it is unknown.
	UplinkRate int64 `json:"uplink_rate"`
	// OnlineSeconds and OfflineSeconds weight each second by exp(-age/uptimeWindow), as of UpdatedAt.
	OnlineSeconds  float64   `json:"online_seconds"`
	OfflineSeconds float64   `json:"offline_seconds"`
	IsAlwaysOn     bool      `json:"always_on"`
	UpdatedAt      time.Time `json:"updated_at"`
}

func parseProfile(data []byte) (p profile, err error) {
	if err := json.Unmarshal(data, &p); err != nil {
		return profile{}, err
	}
	if p.Version != profileVersion {
		return profile{}, fmt.Errorf("version %d, expected %d", p.Version, profileVersion)
	}
	if p.UplinkRate < 0 || p.UplinkRate > math.MaxUint32 || min(p.OnlineSeconds, p.OfflineSeconds) < 0 {
		return profile{}, fmt.Errorf("a value is out of range: %+v", p)
	}
	return p, nil
}

// addTime records that the node has been online, or offline, for elapsed.
func (p *profile) addTime(elapsed time.Duration, isOnline bool) {
	decay := math.Exp(-max(elapsed, 0).Seconds() / uptimeWindow.Seconds())
	p.OnlineSeconds *= decay
	p.OfflineSeconds *= decay
	if weightedSeconds := (1 - decay) * uptimeWindow.Seconds(); isOnline {
		p.OnlineSeconds += weightedSeconds
	} else {
		p.OfflineSeconds += weightedSeconds
	}
	totalSeconds := p.OnlineSeconds + p.OfflineSeconds
	if p.IsAlwaysOn {
		p.IsAlwaysOn = p.OnlineSeconds >= lostUptime*totalSeconds
	} else {
		p.IsAlwaysOn = p.OnlineSeconds >= max(gainedUptime*totalSeconds, minAlwaysOnTime.Seconds())
	}
}

// setUplinkRate ignores a change of less than a third. Each one is announced to the whole network, and
// makes readers predict this node's replicas less well.
func (p *profile) setUplinkRate(rate int64) {
	if rate > 0 && (3*rate > 4*p.UplinkRate || 3*rate < 2*p.UplinkRate) {
		p.UplinkRate = min(rate, math.MaxUint32)
	}
}

// profiler measures the profile of a storage node, and states it in the peer record.
type profiler struct {
	endpoint *rpc.Endpoint
	file     stateFile
	now      func() time.Time
	logger   *slog.Logger
	// These are Config.UploadRate and Config.AlwaysOn.
	uploadRateLimit    int64
	isDeclaredAlwaysOn bool
}

func (n *Node) startProfiler() {
	r := &profiler{
		endpoint: n.endpoint, file: n.getDataFile(profileFileName), now: n.config.Now, logger: n.config.Logger,
		uploadRateLimit: n.config.UploadRate, isDeclaredAlwaysOn: n.config.AlwaysOn,
	}
	loaded := r.restoreProfile()
	n.addWorker(func(ctx context.Context) { r.runProfile(ctx, loaded) })
}

// restoreProfile advertises what an earlier run has measured, before the first handshake.
func (r *profiler) restoreProfile() (p profile) {
	data, err := r.file.read()
	if err == nil {
		p, err = parseProfile(data)
	}
	if err == nil {
		p.addTime(r.now().Sub(p.UpdatedAt), false)
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("cannot read the profile, so uplink and uptime are measured anew", "file", profileFileName, "error", err)
	}
	if p.UplinkRate > 0 {
		r.endpoint.Transport.SetNominalRate(p.UplinkRate)
	}
	r.advertiseProfile(p)
	return p
}

func (r *profiler) advertiseProfile(p profile) (isChanged bool) {
	rate := p.UplinkRate
	if limit := r.uploadRateLimit; limit > 0 {
		rate = min(cmp.Or(rate, limit), limit)
	}
	return r.endpoint.Self.UpdateRecord(func(record *identity.Record) {
		record.UplinkRate = wire.EncodeRate(float64(rate))
		record.AlwaysOn = p.IsAlwaysOn || r.isDeclaredAlwaysOn
	})
}

func (r *profiler) runProfile(ctx context.Context, p profile) {
	p.UpdatedAt = r.now()
	savedAt, measuredAt := time.Now(), time.Now()
	defer func() {
		r.updateProfile(&p)
		r.saveProfile(p)
	}()
	for delay := time.Second / 2; rpc.Sleep(ctx, delay); delay = min(delay*3/2, profileInterval) {
		// A failed measurement is repeated ever less often, since it may never succeed behind a policer.
		isUnknown := p.UplinkRate == 0 && (delay < profileInterval || time.Since(measuredAt) > profileSaveInterval)
		if isUnknown || time.Since(measuredAt) > uplinkMeasurementInterval {
			uplinkMeter{r.endpoint}.measureUplink(ctx)
			measuredAt = time.Now()
		}
		r.updateProfile(&p)
		if r.advertiseProfile(p) || time.Since(savedAt) > profileSaveInterval {
			r.saveProfile(p)
			savedAt = time.Now()
		}
	}
}

func (r *profiler) updateProfile(p *profile) {
	// Only the wall clock runs while the machine is suspended.
	now := r.now().Round(0)
	elapsed := now.Sub(p.UpdatedAt)
	p.addTime(elapsed, elapsed < 5*profileInterval)
	p.UpdatedAt = now
	p.setUplinkRate(r.endpoint.Transport.GetLoad().NominalRate)
}

// saveProfile tolerates a full disk: a lost profile is measured again.
func (r *profiler) saveProfile(p profile) {
	if r.file.prepare() != nil {
		return
	}
	p.Version = profileVersion
	data, err := json.Marshal(p)
	if err == nil {
		err = disk.ReplaceFile(r.file.fs, r.file.path, disk.WriteOptions{Mode: 0o600, Sync: true}, data)
	}
	if err != nil {
		r.logger.Debug("cannot save the profile", "error", err)
	}
}

// uplinkMeter sets the nominal rate of the transport.
type uplinkMeter struct{ endpoint *rpc.Endpoint }

// measureUplink takes the second highest rate towards a few peers, since one may lie and the others may
// have slow downlinks. It only raises the nominal rate, which traffic lowers if it is too high.
func (m uplinkMeter) measureUplink(ctx context.Context) {
	if !m.endpoint.Throttle.Wait(ctx, 0) {
		return
	}
	peers := m.endpoint.Table.SampleContacts(4*measuredPeerCount, routing.Peer.IsLive)
	// A fast downlink is likeliest beside a large disk or a fast uplink, so each chooses half of the peers.
	slices.SortStableFunc(peers, func(a, b wire.Contact) int { return cmp.Compare(b.Weight, a.Weight) })
	slices.SortStableFunc(peers[min(len(peers), measuredPeerCount/2):], func(a, b wire.Contact) int { return cmp.Compare(b.UplinkRate, a.UplinkRate) })
	var rates []int64
	for _, peer := range peers[:min(len(peers), measuredPeerCount)] {
		if rate, err := m.measurePath(ctx, peer); err == nil {
			rates = append(rates, rate)
		}
	}
	if len(rates) < 2 {
		return
	}
	slices.Sort(rates)
	if rate := rates[len(rates)-2]; rate > m.endpoint.Transport.GetLoad().NominalRate {
		m.endpoint.Transport.SetNominalRate(rate)
	}
}

func (m uplinkMeter) measurePath(ctx context.Context, peer wire.Contact) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, pathMeasurementTimeout)
	defer cancel()
	response, err := m.endpoint.Exchange(ctx, peer, wire.Encode(&wire.Ping{}), 0)
	if err != nil {
		return 0, err
	}
	return m.endpoint.Transport.MeasurePath(ctx, response.Session.Key)
}
