package netem

import "net/netip"

// An emulated address a.b.c.d holds the index of the process that owns it in b and d, and a
// subnet number in a and c. Any process can therefore route it without a directory.
const (
	// MaxProcesses bounds process indexes.
	MaxProcesses = 1 << 16
	// MaxSubnets bounds subnet numbers, and so the addresses of one process.
	MaxSubnets = firstOctetCount << 8
	// PrefixStride separates the numbers of subnets that share a first octet.
	PrefixStride = firstOctetCount

	// No address from 11.0.0.0 to 99.255.255.255 is private or reserved.
	firstOctetBase  = 11
	firstOctetCount = 89
)

// MakeAddress returns the emulated address that a process has in a subnet; both arguments wrap
// around at their bounds. Two addresses share a /24 when subnet and process/256 are equal.
// The address looks public but is only ever payload: nothing is sent to it.
func MakeAddress(process, subnet int) netip.Addr {
	return netip.AddrFrom4([4]byte{
		byte(firstOctetBase + subnet%firstOctetCount), byte(process >> 8),
		byte(subnet / firstOctetCount), byte(process),
	})
}

// GetProcess returns the process index in an address, and false if MakeAddress cannot return it.
func GetProcess(address netip.Addr) (int, bool) {
	if !address.Is4() {
		return 0, false
	}
	octets := address.As4()
	isEmulated := octets[0] >= firstOctetBase && octets[0] < firstOctetBase+firstOctetCount
	return int(octets[1])<<8 | int(octets[3]), isEmulated
}
