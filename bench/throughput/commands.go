//go:build linux

package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

// measureClient times run, which returns the CPU time of the command that it has run against devnet.
func (b *benchmark) measureClient(devnet *rig.Devnet, run func() (time.Duration, error)) ([]rig.Figure, error) {
	size, startTime, nodeStart := len(b.Content.Data), time.Now(), devnet.GetCPUTime()
	cpuTime, err := run()
	return append(rig.DescribeTransfer(size, time.Since(startTime), cpuTime), rig.DescribeCost("s/GB of peers", size, devnet.GetCPUTime()-nodeStart)), err
}

// measurePut uses a network of its own, since one that has the content would store nothing.
func (b *benchmark) measurePut(c benchmarkCase, v *rig.Variant) ([]rig.Figure, error) {
	empty := &rig.Variant{Devnet: &rig.Devnet{Binary: v.Devnet.Binary, Directory: filepath.Join(b.Directory, "empty")}}
	defer os.RemoveAll(empty.Devnet.Directory)
	defer empty.Devnet.Stop()
	if err := empty.Devnet.Start(b.getNearHost(b.peerCores), rig.NodeCount); err != nil {
		return nil, err
	}
	figures, err := b.measureClient(empty.Devnet, func() (cpuTime time.Duration, err error) {
		empty.CID, cpuTime, err = empty.Devnet.Put(b.getTestedHost(c), b.Content.Path)
		return cpuTime, err
	})
	if err == nil {
		_, err = b.measureCat(c, empty) // It verifies the upload.
	}
	return figures, err
}

func (b *benchmark) measureGet(c benchmarkCase, v *rig.Variant) ([]rig.Figure, error) {
	outputPath := filepath.Join(b.Directory, "output")
	defer os.Remove(outputPath)
	figures, err := b.measureClient(v.Devnet, func() (time.Duration, error) {
		command := v.Devnet.Command(b.getTestedHost(c), "get", v.CID, "--no-local-node", "--output", outputPath)
		if err := command.Run(); err != nil {
			return 0, err
		}
		return rig.GetExitedCPUTime(command), nil
	})
	if err != nil {
		return nil, err
	}
	return figures, b.Content.VerifyFile(outputPath)
}

func (b *benchmark) measureCat(c benchmarkCase, v *rig.Variant) ([]rig.Figure, error) {
	return b.measureClient(v.Devnet, func() (time.Duration, error) {
		return runVerified(v.Devnet.Command(b.getTestedHost(c), "cat", v.CID, "--no-local-node"), b.Content.Data)
	})
}

// runVerified runs command with a pipe as its output, which must equal expected, and returns its CPU time.
func runVerified(command *exec.Cmd, expected []byte) (time.Duration, error) {
	const pipeSize = 1 << 20
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	command.Stdout = writer
	if _, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, pipeSize); err == nil {
		err = command.Start()
	}
	if err = errors.Join(err, writer.Close()); err != nil {
		return 0, err
	}
	err = errors.Join(rig.VerifyStream(reader, expected), reader.Close(), command.Wait())
	return rig.GetExitedCPUTime(command), err
}
