package worker

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const joinPollInterval = 100 * time.Millisecond

// member is a node with its link and disk. The node is given those two, its own settings and the
// bootstrap peers, and nothing else that the testbed knows.
type member struct {
	spec     NodeSpec
	node     *node.Node
	host     *netem.Host
	disk     *diskem.Disk // nil for a client
	observer *observer
	// conditions belongs to the goroutine that reads commands.
	conditions Conditions
}

func (w *worker) startMember(spec NodeSpec) (m *member, err error) {
	m = &member{spec: spec, conditions: spec.Conditions, observer: newObserver(spec.Version, w.init.Injection)}
	if spec.Role == trace.RoleStorage {
		conditions := convertDisk(spec.Conditions)
		if _, err := os.Stat(spec.DataDirectory); err != nil {
			conditions.Full = false // An empty disk has space for the node to initialize it.
		}
		m.disk, err = diskem.Open(diskem.Config{
			Seed: w.init.Seed + uint64(spec.ID), JournalDirectory: spec.JournalDirectory,
			SkipHostSync: !spec.HostSync, Conditions: conditions,
		})
		if err != nil {
			return nil, fmt.Errorf("disk of node %d: %w", spec.ID, err)
		}
	}
	m.host, err = w.links.AddHost(netem.HostConfig{
		Address: spec.Conditions.Address, Link: ConvertLink(spec.Region, spec.Conditions), NAT: ConvertNAT(spec.NAT),
	})
	if err != nil {
		return nil, fmt.Errorf("link of node %d: %w", spec.ID, err)
	}
	m.host.SetPartition(convertPartition(spec.Conditions))
	if err := w.startNode(m); err != nil || m.disk == nil {
		return m, err
	}
	if w.shared == nil {
		go node.TuneGarbageCollector(w.ctx)
	}
	return m, m.disk.SetConditions(convertDisk(spec.Conditions))
}

func (w *worker) startNode(m *member) (err error) {
	spec, key := m.spec, trace.DeriveNodeKey(w.init.Seed, m.spec.ID)
	config := node.Config{
		Network: w.network, Conn: netem.AlarmHost{Host: m.host}, DataDirectory: spec.DataDirectory, Key: &key, Version: spec.Version,
		Founder: spec.Founder, Quota: int64(spec.Quota), CacheSize: int64(spec.CacheSize), ProviderLimit: spec.ProviderLimit,
		AlwaysOn: spec.AlwaysOn, Logger: w.logger.With("node", spec.ID), Observer: m.observer, Controls: w.controls,
		Seed: w.init.Seed<<32 + uint64(spec.ID) + 1,
	}
	if spec.Founder && len(w.init.Bootstrap) > 0 && spec.ID == w.init.Bootstrap[0].Node {
		config.Network = new(*w.network)
		if err := trace.PermitFounding(w.init.Seed, config.Network); err != nil {
			return errors.Join(err, m.host.Close())
		}
	}
	config.Repair.AbsenceTimeout = spec.AbsenceTimeout.Duration()
	if w.init.HasDenseArchive {
		config.Repair.MaxReplicaCount = placement.ReplicaCount
	}
	config.Controls.BypassOwnCache = true
	// A seeder has no uplink limit, so its own five copies are quicker than forwarded ones.
	config.Controls.DisableForwarding = config.Controls.DisableForwarding || spec.Role == trace.RoleSeeder
	if m.disk != nil {
		config.FS = m.disk
		if w.init.ChunkDirectory != "" {
			config.FS = linkingFS{m.disk, w.init.ChunkDirectory}
		}
	}
	if w.shared == nil {
		config.MeasureRunQueue = rpc.NewRunQueueMeter().MeasureLength
	}
	if offset := spec.ClockOffset.Duration(); offset != 0 {
		config.Now = func() time.Time { return time.Now().Add(offset) }
	}
	if m.node, err = node.Start(config); err != nil {
		return errors.Join(fmt.Errorf("start node %d: %w", spec.ID, err), m.host.Close())
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.members[spec.ID] = m
	w.hasStorageNode = w.hasStorageNode || m.disk != nil
	return nil
}

func (m *member) setConditions(conditions Conditions) error {
	previous := m.conditions
	m.conditions = conditions
	if conditions.Address != previous.Address {
		// A transient client may have closed its host meanwhile.
		if err := m.host.SetAddress(conditions.Address); err != nil && m.spec.Role != trace.RoleTransient {
			return err
		}
	}
	if conditions.RebindCount != previous.RebindCount {
		m.host.Rebind()
	}
	m.host.SetPartition(convertPartition(conditions))
	if m.disk != nil {
		if err := m.disk.SetConditions(convertDisk(conditions)); err != nil {
			return err
		}
	}
	return m.host.SetLink(ConvertLink(m.spec.Region, conditions))
}

func (w *worker) reportJoin(m *member, startTime time.Time) {
	startDelay := trace.ToSeconds(time.Since(startTime))
	for !w.hasJoined(m) {
		select {
		case <-time.After(max(joinPollInterval, time.Since(startTime)/8)): // Slow joins mean a busy host.
		case <-w.ctx.Done():
			return
		}
	}
	w.send(Event{Joined: &m.spec.ID, StartDelay: startDelay, JoinDelay: trace.ToSeconds(time.Since(startTime))})
}

// hasJoined also waits for a node's neighbors, because five founders are caught up without the others.
func (w *worker) hasJoined(m *member) bool {
	status := m.node.GetStatus()
	needsNeighbors := m.spec.Role == trace.RoleStorage && m.spec.NAT.Type == ""
	hasNeighbors := status.PeerCount+1 >= min(w.init.ReachableFounderCount, routing.NeighborhoodSize)
	return status.Joined && status.CaughtUp && (hasNeighbors || !needsNeighbors)
}

func (w *worker) findMember(id int) *member {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.members[id]
}

func (w *worker) listMembers() []*member {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Values(w.members))
}

func (w *worker) closeMember(m *member) {
	w.mutex.Lock()
	delete(w.members, m.spec.ID)
	w.retired.Add(m.buildCounters(m.node.GetStatus()), 1)
	w.mutex.Unlock()
	w.sendIncidents(m, 0)
	if err := m.node.Close(); err != nil {
		w.logger.Warn("close failed", "node", m.spec.ID, "error", err)
	}
}
