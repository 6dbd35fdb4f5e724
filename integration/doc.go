// Package integration tests the lumen binary behind the kernel's NAT and traffic shaping. Each test
// creates its own network namespaces, which have no link to the host's network. It needs Linux, root,
// and the Debian packages iproute2, nftables and conntrack:
//
//	go test ./integration -parallel 16 -namespaces
//
// -long adds the tests that wait for the default timers of maintenance.
//
// The upgrade from a5fea08 runs only if it is given that binary. -artifacts keeps its history:
//
//	go test ./integration -v -namespaces -run UpgradeUnderLoad -released-binary PATH
package integration
