package download_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/udp"
)

// slowReadConn emulates a process that handles readRate bytes per second.
type slowReadConn struct {
	*netem.Host
	readRate float64
}

func (c slowReadConn) Read() ([]udp.Train, error) {
	trains, err := c.Host.Read()
	byteCount := 0
	for _, train := range trains {
		byteCount += len(train.Data)
	}
	time.Sleep(time.Duration(float64(byteCount) / c.readRate * float64(time.Second)))
	return trains, err
}

// This is the download of `lumen-lab demo`, with the reader's CPU time in virtual time.
func TestReaderSlowerThanItsLinkKeepsTheSendRatio(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const fileSize, readRate = 64e6, 300e6
		link := netem.Link{Up: netem.Direction{Rate: 10e9}, Delay: time.Millisecond}
		cluster := nodetest.NewCluster(t, 10, func(int) nodetest.Options { return nodetest.Options{Link: link} })
		chunks := saveFile(cluster, fileSize)
		countSentBytes := func() (total int64) {
			for _, member := range cluster.Nodes {
				total += member.Host.GetStats().SentBytes
			}
			return total
		}
		time.Sleep(5 * time.Second)

		sentBefore := countSentBytes()
		reader := cluster.AddClient(nodetest.Options{Link: link, WrapConn: func(host *netem.Host) udp.Conn { return slowReadConn{host, readRate} }})
		slowdown := fetchFile(t, reader, chunks).Seconds() / (fileSize / readRate)
		sendRatio := float64(countSentBytes()-sentBefore) / fileSize
		t.Logf("slowdown %.2f, send ratio %.2f", slowdown, sendRatio)
		if sendRatio > maxSendRatio || slowdown > 2 {
			t.Errorf("expected a send ratio of at most %v, and at most twice the time of readRate", maxSendRatio)
		}
	})
}
