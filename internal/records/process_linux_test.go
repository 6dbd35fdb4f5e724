package records_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
)

const fetchTimeout = 30 * time.Second

// saveSpilledFile founds a network in which the 24 tables closest to data are full, and saves data.
func (n *processNetwork) saveSpilledFile(data []byte) (cid string, reachable []*nodeProcess) {
	reachable = n.createNodes(chunk.Sum(data), 50, *currentBinary, publicHost, "--founder")
	behindNAT := n.createNodes(chunk.Sum(data), 2, *currentBinary, privateHost)
	for _, p := range reachable[:24] {
		p.arguments = append(p.arguments, "--provider-limit=5")
	}
	n.foundNetwork(reachable[45:])
	hasRoom := func(status processStatus) bool { return status.RecordCount < 5 }
	for index := 0; len(n.selectNodes(reachable[:24], hasRoom)) > 0; index++ {
		if index == 50 {
			n.t.Fatal("50 uploads have not filled the closest tables")
		}
		n.putFile(*currentBinary, fmt.Append(nil, index))
	}
	cid = n.putFile(*currentBinary, data)
	if len(listHolders(behindNAT, data)) == 0 {
		n.t.Fatal("no signer is behind NAT")
	}
	return cid, reachable
}

func TestProcessesFindTheLastSignerThroughSpilledRecords(t *testing.T) {
	runProcessNetwork(t, func(n *processNetwork) {
		data := []byte("spilled")
		cid, reachable := n.saveSpilledFile(data)
		n.stopNodes(listHolders(reachable, data)...)
		for range 10 {
			n.assertFetchable(*currentBinary, cid, data, fetchTimeout)
		}
	})
}

func TestProcessesHandOverSpilledRecords(t *testing.T) {
	runProcessNetwork(t, func(n *processNetwork) {
		data := []byte("handed over")
		cid, reachable := n.saveSpilledFile(data)
		targets := n.selectNodes(reachable[24:45], hasRecords)
		added := n.createNodes(chunk.Sum(data), 20, *currentBinary, publicHost)
		n.startNodes(added...)
		var drains errgroup.Group
		for _, p := range targets {
			drains.Go(func() error {
				_, err := n.runCommand(p.binary, "drain", "--data-dir", p.directory)
				return err
			})
		}
		requireSuccess(t, drains.Wait())
		t.Logf("drained %d spill targets", len(targets))
		n.stopNodes(targets...)
		n.stopNodes(listHolders(slices.Concat(reachable, added), data)...)
		for range 10 {
			n.assertFetchable(*currentBinary, cid, data, fetchTimeout)
		}
	})
}

// foundWithNATHolder returns 5 reachable nodes, and one that only a provider record leads to.
func (n *processNetwork) foundWithNATHolder(binary string) (reachable []*nodeProcess, holder *nodeProcess) {
	reachable = n.createNodes(chunk.Key{}, 5, binary, publicHost, "--founder")
	holder = n.createNodes(chunk.Key{}, 1, binary, privateHost)[0]
	n.foundNetwork(reachable)
	return reachable, holder
}

// listHolders returns those of nodes that have the chunk data.
func listHolders(nodes []*nodeProcess, data []byte) []*nodeProcess {
	key := chunk.Sum(data)
	return slices.DeleteFunc(slices.Clone(nodes), func(p *nodeProcess) bool {
		_, err := os.Stat(filepath.Join(p.directory, "chunks", fmt.Sprintf("%x-%d", key[:], len(data))))
		return err != nil
	})
}

func TestProcessesFindAReplicaAfterAnOldCopyOfItsDirectoryHasRun(t *testing.T) {
	runProcessNetwork(t, func(n *processNetwork) {
		reachable, holder := n.foundWithNATHolder(*currentBinary)
		oldCopy := &nodeProcess{binary: holder.binary, directory: holder.directory + "-copy", host: holder.host, port: holder.port + 1}
		n.nodes = append(n.nodes, oldCopy)
		n.mustRun("cp", "-a", holder.directory, oldCopy.directory)
		// A chunk that gains optional replicas would leave no reachable node to join through.
		data := make([]byte, placement.MinLargeChunkSize)
		cid := n.putFile(*currentBinary, data, "--no-parity")
		n.startNodes(oldCopy)
		time.Sleep(30 * time.Second)
		n.stopNodes(append(listHolders(reachable, data), oldCopy)...)
		n.assertFetchable(*currentBinary, cid, data, 3*fetchTimeout)
	})
}
