package worker

import (
	"io"
	"time"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	playbackBuffer = 5 * time.Second
	frameDuration  = 50 * time.Millisecond
)

// playFile starts to play once its buffer is full, and never reads further ahead than that.
func (w *worker) playFile(m *member, job Job, content trace.Content) (playback history.Playback, err error) {
	resolver := files.NewResolver(m.node, 0)
	item, err := resolver.Stat(w.ctx, *job.CID, "")
	if err != nil {
		return playback, err
	}
	reader, err := resolver.Open(w.ctx, item)
	if err != nil {
		return playback, err
	}
	defer reader.Close()
	frame := make([]byte, max(int(job.Operation.Rate*frameDuration.Seconds()), 1))
	frameCount := min(int64(job.Operation.Duration.Duration()/frameDuration), content.Size()/int64(len(frame)))
	offset := trace.NewRandom(w.init.Seed, "playback", job.Operation.ID).Int64N(content.Size() - frameCount*int64(len(frame)) + 1)
	if _, err := reader.Seek(offset, io.SeekStart); err != nil {
		return playback, err
	}
	var origin time.Time // When frame 0 would have been shown, had nothing stalled since.
	for index := range frameCount {
		position := time.Duration(index) * frameDuration
		time.Sleep(time.Until(origin.Add(position - playbackBuffer)))
		if _, err := io.ReadFull(reader, frame); err != nil {
			return playback, err
		}
		if err := compareContent(content, frame, offset+index*int64(len(frame))); err != nil {
			return playback, err
		}
		w.deliveredBytes.Add(int64(len(frame)))
		if index == 0 {
			playback.FirstByte = trace.ToSeconds(time.Since(job.Scheduled))
		}
		if position < playbackBuffer {
			origin = time.Now()
		} else if lateness := time.Since(origin.Add(position)); lateness > 0 {
			playback.Stall += trace.ToSeconds(lateness)
			origin = origin.Add(lateness)
		}
	}
	return playback, nil
}
