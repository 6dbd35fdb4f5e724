package report

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Uploads covers the uploads of the workload, continuous ones included.
type Uploads struct {
	Outcomes map[history.Outcome]int `json:"outcomes"`
	// SuccessRatio leaves out those that the end of the run cut short.
	SuccessRatio Number      `json:"success_ratio"`
	SavedBytes   trace.Bytes `json:"saved_bytes"`
	// UplinkRatio is the saved bytes over the uplinks of the continuous uploaders of version 2 and
	// later, in the measured interval.
	UplinkRatio          Number         `json:"uplink_ratio,omitzero"`
	UplinkRatioByVersion map[int]Number `json:"uplink_ratio_by_version,omitzero"`
	ErrorExample         string         `json:"error_example,omitzero"`
}

func (b *builder) listUploads() []*history.Operation {
	return filter(b.history.Operations, func(o *history.Operation) bool { return o.Kind == trace.Upload && o.ID != 0 })
}

func sumSavedBytes(upload *history.Operation, from, to trace.Seconds) (total trace.Bytes) {
	for _, chunk := range slices.Concat(upload.SavedChunks, upload.ParityChunks) {
		if time := upload.Start + chunk.Time; time >= from && time < to {
			total += chunk.Size
		}
	}
	return total
}

func (b *builder) addUploads() {
	uploads := b.listUploads()
	if len(uploads) == 0 {
		return
	}
	outcomes := countOutcomes(uploads)
	b.Upload = &Uploads{
		Outcomes:     outcomes,
		SuccessRatio: divide(outcomes[history.Success], len(uploads)-outcomes[history.Unfinished]-outcomes[history.Interrupted]),
	}
	var saved, capacity [trace.MaxVersion + 1]float64
	isCounted, runTime := map[int]bool{}, b.history.GetEndTime()
	for _, upload := range uploads {
		client := upload.Client
		b.Upload.SavedBytes += sumSavedBytes(upload, b.timing.WarmUp, runTime)
		if upload.Outcome != history.Success && upload.Outcome != history.Unfinished && upload.Error != "" {
			b.Upload.ErrorExample = upload.Error
		}
		if !upload.Background || client.Version < 1 || client.Version > trace.MaxVersion {
			continue
		}
		saved[client.Version] += float64(sumSavedBytes(upload, b.timing.WarmUp, b.timing.GetEnd()))
		if !isCounted[client.Node] {
			isCounted[client.Node] = true
			capacity[client.Version] += float64(client.Link.Uplink) / 8 * float64(b.timing.Measure)
		}
	}
	if len(isCounted) > 0 {
		b.Upload.UplinkRatio = divide(saved[2]+saved[3], capacity[2]+capacity[3])
		b.Upload.UplinkRatioByVersion = map[int]Number{1: divide(saved[1], capacity[1]), 2: divide(saved[2], capacity[2]), 3: divide(saved[3], capacity[3])}
	}
}
