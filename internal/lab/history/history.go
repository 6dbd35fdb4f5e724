package history

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// History is the records of one machine, or of several.
type History struct {
	Runs       []*Run
	Operations []*Operation
	Faults     []*Fault
	Incidents  []*Incident
	Samples    []*Sample
	Ends       []*End
	// UnmeasuredSamples have been taken out of Samples by a selection. Only the checker reads them.
	UnmeasuredSamples []*Sample
}

func appendIfSet[T any](values []*T, value *T) []*T {
	if value == nil {
		return values
	}
	return append(values, value)
}

// Add appends a record.
func (h *History) Add(record Record) {
	h.Runs = appendIfSet(h.Runs, record.Run)
	h.Operations = appendIfSet(h.Operations, record.Operation)
	h.Faults = appendIfSet(h.Faults, record.Fault)
	h.Incidents = appendIfSet(h.Incidents, record.Incident)
	h.Samples = appendIfSet(h.Samples, record.Sample)
	h.Ends = appendIfSet(h.Ends, record.End)
}

// GetEndTime returns when the last machine ended.
func (h *History) GetEndTime() (latest trace.Seconds) {
	for _, end := range h.Ends {
		latest = max(latest, end.Time)
	}
	return latest
}

func encodeAll[T any](encoder *json.Encoder, name string, values []*T) error {
	for _, value := range values {
		if err := encoder.Encode(map[string]*T{name: value}); err != nil {
			return err
		}
	}
	return nil
}

// WriteResult writes h as a result file: JSON Lines, compressed with gzip.
func (h *History) WriteResult(writer io.Writer) error {
	compressed := gzip.NewWriter(writer)
	encoder := json.NewEncoder(compressed)
	return cmp.Or(
		encodeAll(encoder, "run", h.Runs), encodeAll(encoder, "operation", h.Operations),
		encodeAll(encoder, "fault", h.Faults), encodeAll(encoder, "incident", h.Incidents),
		encodeAll(encoder, "sample", h.Samples), encodeAll(encoder, "end", h.Ends), compressed.Close())
}

// ReadResult adds the records of a result file.
func (h *History) ReadResult(reader io.Reader) error {
	decompressed, err := gzip.NewReader(reader)
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(bufio.NewReader(decompressed)); ; {
		var record Record
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		h.Add(record)
	}
}

// MergeResults reads the result files of distinct machines of one run.
func MergeResults(paths []string) (*History, error) {
	h := &History{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(h.ReadResult(file), file.Close()); err != nil {
			return nil, fmt.Errorf("result file %s: %w", path, err)
		}
		if err := h.checkLastRun(); err != nil {
			return nil, fmt.Errorf("result file %s: %w", path, err)
		}
	}
	return h, nil
}

func (h *History) checkLastRun() error {
	if len(h.Runs) == 0 {
		return errors.New("it has no run record")
	}
	earlier, first, last := h.Runs[:len(h.Runs)-1], h.Runs[0], h.Runs[len(h.Runs)-1]
	switch {
	case last.Format != Format:
		return fmt.Errorf("format is %d, expected %d", last.Format, Format)
	case last.Header.Name != first.Header.Name || last.Header.Seed != first.Header.Seed || !last.StartTime.Equal(first.StartTime):
		return fmt.Errorf("it is from %s with seed %d at %v, expected %s with seed %d at %v",
			last.Header.Name, last.Header.Seed, last.StartTime, first.Header.Name, first.Header.Seed, first.StartTime)
	case slices.ContainsFunc(earlier, func(run *Run) bool { return run.Machine == last.Machine }):
		return fmt.Errorf("machine %d appears twice", last.Machine)
	}
	return nil
}
