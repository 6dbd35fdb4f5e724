package download_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// checkPolicedDownload has a new reader download size bytes through a policer of 2 Mbit/s that passes
// burstSize bytes at any rate. It returns an error if the send ratio exceeds maxSendRatio.
func checkPolicedDownload(t *testing.T, size, burstSize int) error {
	cluster := nodetest.NewCluster(t, 8, nil)
	chunks := saveFile(cluster, size)
	link := netem.NewLink(100e6, 2e6, 80*time.Millisecond, 0)
	link.Down.PolicerBurst = burstSize
	reader := cluster.CreateMember(nodetest.Options{Link: link})
	offeredBytes := countOfferedBytes(cluster, reader)
	cluster.Start(reader)
	fetchFile(t, reader, chunks)
	sendRatio := float64(offeredBytes.Load()+reader.Host.GetStats().SentBytes) / float64(size)
	t.Logf("send ratio %.2f", sendRatio)
	if sendRatio > maxSendRatio {
		return fmt.Errorf("the send ratio is %.2f, expected at most %v", sendRatio, maxSendRatio)
	}
	return nil
}

func TestSendRatioBehindAPolicerWithALongBurst(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		if err := checkPolicedDownload(t, 5e6, 1e6); err != nil {
			t.Error(err)
		}
	})
}

func TestSendRatioOfAShortDownloadBehindAPolicer(t *testing.T) {
	runInBubble(t, func(t *testing.T) { knownbug.ExpectFailure(t, "K50", checkPolicedDownload(t, 100e3, 10e3)) })
}
