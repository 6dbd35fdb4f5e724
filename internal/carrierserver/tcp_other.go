//go:build !linux

package carrierserver

import "net"

func configureListener(*net.TCPListener) (congestionControl string) { return "" }
