package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	signerCount = 5
	// faultSettleTime lets a fault reach every machine before the trial's reader starts.
	faultSettleTime = 0.25
)

func (e *expander) addUploads() {
	config, random, source := e.Uploads, e.newRandom("uploads", 0), e.newClientSource("uploaders", 0)
	uploaders := make([]int, max(config.UploaderCount, 0))
	for index := range uploaders {
		uploaders[index] = source.addClient(trace.RoleClient)
	}
	if config.Rate > 0 && len(uploaders) > 0 {
		for at := range drawArrivals(random, config.Rate, Range{e.Timing.LoadStart, cmp.Or(config.Until, e.Timing.GetEnd())}) {
			e.addUpload(random, source, trace.Operation{Trigger: trace.Trigger{At: at}, Node: uploaders[random.IntN(len(uploaders))]})
		}
		return
	}
	for _, node := range uploaders {
		// A chain of uploads that would fill the uplink until the end of the load. None starts earlier than
		// it would at the uplink's rate, so refusals cannot exhaust the chain.
		byteRate, previous := float64(e.trace.Nodes[node].Link.Uplink)/8, 0
		for at := e.Timing.LoadStart; at < e.getLoadEnd() && byteRate > 0; {
			previous = e.addUpload(random, source, trace.Operation{Trigger: trace.Trigger{At: at, After: previous}, Node: node, Background: true})
			at += trace.Seconds(float64(e.trace.Files[e.trace.Operations[previous-1].File].Size) / byteRate)
		}
	}
}

// addUpload completes upload with a new file, and adds it with the downloads that read it back.
func (e *expander) addUpload(random *rand.Rand, readers *clientSource, upload trace.Operation) int {
	size := cmp.Or(e.Uploads.Sizes, e.Catalog.Sizes).draw(random)
	upload.Kind, upload.File = trace.Upload, e.addFile(max(scale(size, e.Scale), minLookupSize), false)
	if e.Focus.Uploads {
		e.moveNearFocus(upload.File)
	}
	id := e.addOperation(upload)
	for _, interval := range e.Uploads.ReadBack {
		e.addOperation(trace.Operation{
			Kind: trace.Download, Trigger: trace.Trigger{At: drawUniform(random, interval), After: id}, Label: trace.LabelReadBack,
			Node: readers.addClient(trace.RoleTransient), File: upload.File, Background: upload.Background,
		})
	}
	return id
}

// addSignerTrials keeps each trial's signers down until its download has ended, so that the
// download cannot succeed by outlasting the fault.
func (e *expander) addSignerTrials() {
	config := e.SignerTrials
	if config == nil {
		return
	}
	source := e.newClientSource("signer_trials", 0)
	addClient := func(version int) int {
		id := source.addClient(trace.RoleTransient)
		e.trace.Nodes[id].Version = version
		return id
	}
	lastDownloads, trialCount := make([]int, config.LaneCount), 0
	for _, version := range config.Versions {
		for _, kind := range config.Kinds {
			for survivor := range signerCount {
				lane, file := trialCount%config.LaneCount, e.addFile(scale(config.Size, e.Scale), false)
				trialCount++
				upload := e.addOperation(trace.Operation{
					Kind: trace.Upload, Trigger: trace.Trigger{At: e.Timing.WarmUp, After: lastDownloads[lane], Delay: config.Pause},
					Node: addClient(version), File: file, Label: trace.LabelSignerTrial,
				})
				reader := addClient(version)
				if survivor == 0 { // The signer behind NAT, so this is the hardest path.
					e.trace.Nodes[reader].NAT = e.buildNAT(trace.NATStrict)
				}
				lastDownloads[lane] = e.addOperation(trace.Operation{
					Kind: trace.Download, Trigger: trace.Trigger{After: upload, Delay: faultSettleTime},
					Node: reader, File: file, Label: trace.LabelSignerTrial,
				})
				e.addFault(trace.Fault{
					Trigger: trace.Trigger{After: upload}, Until: lastDownloads[lane], Effect: trace.Effect{Kind: kind},
					File: file, Signers: slices.Delete([]int{0, 1, 2, 3, 4}, survivor, survivor+1),
				})
			}
		}
	}
}
