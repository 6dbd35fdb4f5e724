package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

const (
	// shardCount emulator instances share the hosts, so that one lock does not limit the packet rate.
	shardCount = 24
	// setupConcurrency bounds the nodes that join or crawl at once.
	setupConcurrency = 64
	crawlTimeout     = time.Minute
)

// cluster is the running nodes of a trace, all in this process.
type cluster struct {
	trace     *trace.Trace
	config    settings
	shards    [shardCount]*netem.Network
	bootstrap []peer.AddrInfo
	servers   []*node // the reachable storage nodes
	spares    []*node
	// running holds, by ID, the servers and the running readers.
	running map[int]*node
	files   map[int]*file
}

func startCluster(ctx context.Context, workload *trace.Trace, config settings) (*cluster, error) {
	c := &cluster{trace: workload, config: config, running: map[int]*node{}}
	if err := c.openShards(); err != nil {
		return nil, err
	}
	if err := c.startServers(ctx); err != nil {
		return nil, err
	}
	if err := c.startReaders(ctx); err != nil {
		return nil, err
	}
	log.Printf("started %d servers, %d readers and %d spares", len(c.servers), len(c.running)-len(c.servers), len(c.spares))
	if err := c.preloadFiles(ctx); err != nil {
		return nil, err
	}
	// The connection managers trim the setup's connections only after their grace period.
	time.Sleep(connectionGracePeriod)
	for _, n := range c.listNodes() {
		n.host.ConnManager().TrimOpenConns(ctx)
	}
	time.Sleep(time.Second)
	log.Print("setup is complete")
	return c, nil
}

func (c *cluster) listNodes() []*node {
	nodes := slices.Clone(c.spares)
	for _, n := range c.running {
		nodes = append(nodes, n)
	}
	return nodes
}

func (c *cluster) openShards() (err error) {
	var addresses [shardCount]netip.AddrPort
	for index := range c.shards {
		c.shards[index], err = netem.NewNetwork(netem.Config{
			Seed: c.trace.Header.Seed, RegionDelays: worker.ConvertDelays(c.trace.Header.RegionDelays),
			Underlay: &netem.Underlay{
				Process: index, Listen: netip.MustParseAddrPort("127.0.0.1:0"),
				Locate: func(process int) (netip.AddrPort, bool) { return addresses[process%shardCount], process < shardCount },
			},
		})
		if err != nil {
			return err
		}
		addresses[index] = c.shards[index].GetUnderlayAddress()
	}
	return nil
}

func convertLink(spec trace.Node, link trace.Link, isOffline bool) netem.Link {
	return worker.ConvertLink(spec.Region, worker.Conditions{Link: link, Outage: isOffline})
}

func (c *cluster) addNode(ctx context.Context, spec trace.Node, link trace.Link) (*node, error) {
	host, err := c.shards[spec.ID%shardCount].AddHost(netem.HostConfig{Link: convertLink(spec, link, false), NAT: worker.ConvertNAT(spec.NAT)})
	if err != nil {
		return nil, err
	}
	return startNode(ctx, spec, host, c.bootstrap, c.config)
}

// joinNodes starts nodes on links with no rate limit or loss, and fills their routing tables.
func (c *cluster) joinNodes(ctx context.Context, specs []trace.Node) ([]*node, error) {
	nodes := make([]*node, len(specs))
	var joins errgroup.Group
	joins.SetLimit(setupConcurrency)
	for index, spec := range specs {
		joins.Go(func() (err error) {
			if nodes[index], err = c.addNode(ctx, spec, trace.Link{Delay: spec.Link.Delay}); err != nil {
				return fmt.Errorf("start node %d: %w", spec.ID, err)
			}
			for start := time.Now(); nodes[index].accelerated != nil && len(nodes[index].accelerated.Stat()) == 0; {
				if time.Since(start) > crawlTimeout {
					return fmt.Errorf("node %d did not finish its crawl within %v", spec.ID, crawlTimeout)
				}
				time.Sleep(50 * time.Millisecond)
			}
			return nil
		})
	}
	if err := joins.Wait(); err != nil {
		return nil, err
	}
	refreshTables(nodes)
	return nodes, nil
}

func refreshTables(nodes []*node) {
	var refreshes sync.WaitGroup
	for _, n := range nodes {
		refreshes.Go(func() {
			if err := <-n.dht.ForceRefresh(); err != nil {
				log.Printf("refresh the routing table of node %d: %v", n.spec.ID, err)
			}
		})
	}
	refreshes.Wait()
}

// startServers omits the storage nodes behind NAT, which can be neither DHT servers nor fast holders.
func (c *cluster) startServers(ctx context.Context) error {
	var others []trace.Node
	for _, spec := range c.trace.Nodes {
		if spec.Bootstrap {
			n, err := c.addNode(ctx, spec, trace.Link{Delay: spec.Link.Delay})
			if err != nil {
				return err
			}
			c.bootstrap, c.servers = append(c.bootstrap, n.getAddressInfo()), append(c.servers, n)
		} else if spec.Role == trace.RoleStorage && spec.NAT.Type == "" {
			others = append(others, spec)
		}
	}
	if len(c.bootstrap) == 0 {
		return errors.New("the trace has no bootstrap node")
	}
	nodes, err := c.joinNodes(ctx, others)
	if err != nil {
		return err
	}
	c.servers = append(c.servers, nodes...)
	refreshTables(c.servers)
	for _, n := range c.servers {
		c.running[n.spec.ID] = n
	}
	return nil
}

// startReaders adds a spare for each running reader, because slower downloads hold a reader for
// longer than the trace reserved it.
func (c *cluster) startReaders(ctx context.Context) error {
	var specs []trace.Node
	isAdded := map[int]bool{}
	for _, operation := range c.trace.Operations {
		if spec := c.trace.Nodes[operation.Node]; isReplayed(c.trace, operation) && spec.Role == trace.RoleClient && !isAdded[spec.ID] {
			isAdded[spec.ID] = true
			spare := spec
			spare.Role = trace.RoleSpare
			specs = append(specs, spec, spare)
		}
	}
	nodes, err := c.joinNodes(ctx, specs)
	for _, n := range nodes {
		if n.spec.Role == trace.RoleSpare {
			c.spares = append(c.spares, n)
		} else {
			c.running[n.spec.ID] = n
		}
	}
	return err
}
