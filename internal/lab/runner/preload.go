package runner

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

// maxPartSize bounds what one machine uploads of a preloaded file, where there are enough machines.
const maxPartSize = 4 * chunk.MaxSize

// getSeederMachine returns the machine that uploads the first part of a preloaded file.
func (r *runner) getSeederMachine(file int) int { return file % r.layout.seederMachineCount }

// findLocalPart returns the part of a preloaded file that this machine uploads, if any.
func (r *runner) findLocalPart(file trace.File) (worker.FilePart, bool) {
	machineCount, first := r.layout.seederMachineCount, r.getSeederMachine(file.ID)
	partCount := min(int((file.Size+maxPartSize-1)/maxPartSize), machineCount)
	// All machines must agree on the first acknowledged chunk of a file whose signers a fault selects.
	selectsSigners := func(fault trace.Fault) bool { return len(fault.Signers) > 0 && fault.File == file.ID }
	if partCount <= 1 || slices.ContainsFunc(r.trace.Faults, selectsSigners) {
		return worker.FilePart{File: file}, first == r.machine
	}
	for part := range partCount {
		if (first+part*machineCount/partCount)%machineCount == r.machine {
			return worker.FilePart{File: file, Part: part, PartCount: partCount}, true
		}
	}
	return worker.FilePart{}, false
}

func (r *runner) getSeederProcess() *process {
	return r.clientProcesses[seederOffset*r.layout.machineCount+r.machine]
}

func (r *runner) startPreload() {
	var list []worker.FilePart
	for _, file := range r.trace.Files {
		if _, isDone := r.completions[getPreloadKey(file.ID)]; !file.Preloaded || isDone {
			continue
		}
		if part, ok := r.findLocalPart(file); ok {
			list = append(list, part)
		}
	}
	if r.pendingPreloads = len(list); len(list) > 0 {
		r.getSeederProcess().send(worker.Command{Preload: list})
	}
	r.stopIdleSeeders()
}

func (r *runner) awaitPreload(ctx context.Context) error {
	seeders, deadline := r.getSeederProcess(), time.Now().Add(preloadTimeout)
	if seeders == nil {
		return nil
	}
	if r.options.Cluster != nil {
		deadline = r.zeroTime
	}
	if err := r.runUntilTime(ctx, deadline, func() bool { return r.pendingPreloads == 0 || seeders.hasExited() }); err != nil {
		return err
	}
	if r.pendingPreloads > 0 {
		r.recordSetupError("%d preloaded files were not uploaded by the end of the setup", r.pendingPreloads)
	}
	return nil
}

// stopIdleSeeders lets late uploads continue into the workload, where they fail fewer reads than absent files.
func (r *runner) stopIdleSeeders() {
	if seeders := r.getSeederProcess(); seeders != nil && r.pendingPreloads == 0 && !r.isStopping {
		r.printProgress("the preloaded files are uploaded")
		go seeders.stop(worker.Command{Exit: true})
	}
}

func (r *runner) finishPreload(result *worker.Result) {
	part, _ := r.findLocalPart(r.trace.Files[result.File])
	record := &history.Operation{
		Kind: trace.Upload, Background: true, File: result.File, Size: part.Size, PartCount: part.PartCount,
		Start: history.SetupTime, Result: result.Result,
	}
	record.Elapsed = r.getTime() - history.SetupTime
	for index := range record.SavedChunks {
		record.SavedChunks[index].Time = record.Elapsed
	}
	if record.Outcome != history.Success && record.Outcome != history.Unfinished {
		r.recordSetupError("upload of preloaded file %d: %s", record.File, record.Error)
	}
	r.pendingPreloads--
	r.stopIdleSeeders()
	r.record(history.Record{Operation: record})
	r.complete(r.buildCompletion(record))
}
