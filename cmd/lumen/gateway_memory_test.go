package main

import (
	"fmt"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

func checkMemoryDivision(memory byteSize) error {
	limits := (&gatewayCommand{Memory: memory}).computeLimits()
	clientLimit, runtimeLimit := limits.clientMemory, limits.runtimeMemory
	requestCount := gateway.CountAdmissibleRequests(int(clientLimit))
	if clientLimit > int64(memory) || runtimeLimit < clientLimit+int64(requestCount)*requestMemory || runtimeLimit+programMemory > 2*int64(memory) {
		return fmt.Errorf("--memory %d gives the client %d and the runtime %d, expected a process of at most twice that", int64(memory), clientLimit, runtimeLimit)
	}
	return nil
}

func TestGatewayRuntimeLimitIsBelowTwiceItsMemory(t *testing.T) {
	for _, memory := range []byteSize{32 << 20, 48 << 20, 64 << 20, 128 << 20, 512 << 20} {
		if err := checkMemoryDivision(memory); err != nil {
			t.Error(err)
		}
	}
	for memory, minClientLimit := range map[byteSize]int64{128 << 20: 110 << 20, 256 << 20: 256 << 20} {
		if clientLimit := (&gatewayCommand{Memory: memory}).computeLimits().clientMemory; clientLimit < minClientLimit || clientLimit > int64(memory) {
			t.Errorf("the client gets %d of %d bytes, expected at least %d", clientLimit, int64(memory), minClientLimit)
		}
	}
}

func TestSmallestGatewayIsBelowTwiceItsMemory(t *testing.T) {
	knownbug.ExpectFailure(t, "F90", checkMemoryDivision(lumen.MinMemoryLimit))
}
