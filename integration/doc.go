// Package integration tests the lumen binary behind the kernel's NAT and traffic shaping. Each test
// creates its own network namespaces, which have no link to the host's network. It needs Linux, root,
// and the Debian packages iproute2, nftables and conntrack:
//
//	go test ./integration -parallel 16 -namespaces
package integration
