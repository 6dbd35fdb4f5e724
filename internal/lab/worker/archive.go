package worker

import (
	"fmt"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func (w *worker) runArchiveOperation(m *member, job Job) history.Result {
	client, name := catalog.Client{Backend: m.node, Network: w.network.ID}, fmt.Sprint("file ", job.File.ID)
	switch job.Operation.Kind {
	case trace.Publish:
		_, err := client.Record(w.ctx, catalog.Publication{Publisher: w.publisher, Name: name, CID: *job.CID, Size: int64(job.File.Size)})
		return w.buildResult(job.Scheduled, err)
	case trace.Resolve:
		entry, err := client.Resolve(w.ctx, w.publisher.Name(), name)
		if err == nil && entry.CID != *job.CID {
			err = fmt.Errorf("%w: %q resolved to %s, expected %s", errWrongData, name, entry.CID, job.CID)
		}
		return w.buildResult(job.Scheduled, err)
	default:
		report, err := m.node.SurveyNetwork(w.ctx)
		result := w.buildResult(job.Scheduled, err)
		result.Survey = &report
		return result
	}
}
