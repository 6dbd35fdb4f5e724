package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/upload"
)

var errWrongData = errors.New("wrong data")

// startJob starts a transient client before it returns, so that later commands find it.
func (w *worker) startJob(job Job) {
	m, err := w.findMember(job.Operation.Node), error(nil)
	if job.Transient != nil {
		m, err = w.startMember(*job.Transient)
	} else if m == nil {
		err = fmt.Errorf("node %d is not running", job.Operation.Node)
	}
	w.jobs.Go(func() {
		result := &Result{Operation: job.Operation.ID, File: job.File.ID}
		if err != nil {
			w.sendNodeError(job.Operation.Node, err)
			result.Result = w.buildResult(job.Scheduled, err)
			w.send(Event{Result: result})
			return
		}
		w.runJob(m, job, result)
		if job.Transient != nil {
			// Off the network before the result is known, as if its process had exited.
			_ = m.host.Close()
			defer w.closeMember(m)
		}
		w.send(Event{Result: result})
	})
}

func (w *worker) runJob(m *member, job Job, result *Result) {
	content, err := trace.OpenContent(w.init.Seed, job.File)
	if err != nil {
		result.Result = w.buildResult(job.Scheduled, err)
		return
	}
	defer content.Close()
	switch job.Operation.Kind {
	case trace.Upload:
		result.Result, result.Acknowledgements = w.uploadFile(m, job, content)
	case trace.Publish, trace.Resolve, trace.Survey:
		result.Result = w.runArchiveOperation(m, job)
	case trace.Stream:
		result.Result = w.runStream(m, job, content)
	case trace.Playback:
		playback, err := w.playFile(m, job, content)
		result.Result = w.buildResult(job.Scheduled, err)
		result.Playback = playback
	default:
		result.Result = w.downloadFile(m, job, content)
	}
}

func (w *worker) buildResult(scheduled time.Time, err error) history.Result {
	result := history.Result{Outcome: w.classifyError(err), Elapsed: trace.ToSeconds(time.Since(scheduled))}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

func (w *worker) classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Success
	case errors.Is(err, errWrongData):
		return history.WrongData
	case errors.Is(err, download.ErrNotFound):
		return history.NotFound
	case w.ctx.Err() != nil:
		return history.Unfinished
	case errors.Is(err, download.ErrTimeout), errors.Is(err, context.DeadlineExceeded):
		return history.Timeout
	case errors.Is(err, upload.ErrRefused):
		return history.Refused
	default:
		return history.Failure
	}
}
