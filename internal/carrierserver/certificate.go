package carrierserver

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"sync"
)

// Every node has the same certificate, and its key is public on purpose. Browsers and proxies insist on TLS, but the
// transport's handshake inside a carrier is what authenticates and encrypts (docs/threat-model.md).
const (
	// keyPhrase hashes to the P-256 scalar.
	keyPhrase = "Lumen carriers: this key is public"
	// encodedCertificate is self-signed, never expires, and hashes to carrier.CertificateFingerprint.
	encodedCertificate = "MIIBDjCBtaADAgECAgEBMAoGCCqGSM49BAMCMBAxDjAMBgNVBAMTBWx1bWVuMCAXDTIwMDEwMTAwMDAwMFoYDzk5OTkxMjMxMjM1OTU5WjAQMQ4wDAYDVQQDEwVs" +
		"dW1lbjBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABBh+i0RaGzVjPhw61w2V900ohh5h1gToL4U/r6nAor17Jp5BiPnmfQywoGYhZ+K+xie6oFaeMdKSJe/rr+ZH" +
		"Qt4wCgYIKoZIzj0EAwIDSAAwRQIhAJAWIXQHg+gLIcxHgT7CEqIOPZRtH7TXmuuVRxrA7sIjAiBEzX30QBc3PtFKgdub9XJ/ARYY5Su/Lskn4ATWIn90fQ=="
)

var getCertificate = sync.OnceValue(func() tls.Certificate {
	// Neither call fails for these constants.
	scalar := sha256.Sum256([]byte(keyPhrase))
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	certificate, _ := base64.StdEncoding.DecodeString(encodedCertificate)
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}
})
