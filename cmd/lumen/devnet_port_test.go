//go:build unix

package main

import "testing"

// With 17,000 ports, 900 random choices would almost surely repeat one.
func TestReservedPortsAreDistinct(t *testing.T) {
	isReserved := map[string]bool{}
	for range 900 {
		listener := must(reservePort())
		defer listener.Close()
		address := listener.Addr().String()
		if isReserved[address] {
			t.Fatalf("%s is reserved twice", address)
		}
		isReserved[address] = true
	}
}
