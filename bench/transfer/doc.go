// Package transfer compares Lumen's transport with quic-go and with Hysteria's BBR fork of it, over
// one emulated link. It is a test because virtual time needs testing/synctest:
//
//	go test ./transfer -v -compare
package transfer
