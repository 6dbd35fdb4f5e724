package main

import "testing"

func TestGatewayRuntimeLimitIsBelowTwiceItsMemory(t *testing.T) {
	for _, memory := range []byteSize{128 << 20, 512 << 20} {
		command := gatewayCommand{Memory: memory, MaxRequests: 128}
		if limit := command.getRuntimeMemoryLimit(); limit <= int64(memory) || limit >= 2*int64(memory) {
			t.Errorf("limit is %d for --memory %d, expected between one and two times that", limit, int64(memory))
		}
	}
}
