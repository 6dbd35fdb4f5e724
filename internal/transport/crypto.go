package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"
)

// hasAESHardware selects AES-GCM, which is twice as fast as ChaCha20-Poly1305 with these
// instructions and 14 times slower without.
var hasAESHardware = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ || cpu.ARM64.HasAES && cpu.ARM64.HasPMULL

var errLowOrderKey = errors.New("the X25519 public key has a low order")

// keyAgreement is a noise.DHFunc that takes a third less time than crypto/ecdh. The noise library's own
// derives the public key again in every DH call, which doubles the cost of a handshake.
type keyAgreement struct{}

func (keyAgreement) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private, public x25519.Key
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	x25519.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

// DH requires keys of DHLen bytes.
func (keyAgreement) DH(privateKey, publicKey []byte) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(privateKey), (*x25519.Key)(publicKey)) {
		return nil, errLowOrderKey
	}
	return shared[:], nil
}

func (keyAgreement) DHLen() int     { return x25519.Size }
func (keyAgreement) DHName() string { return "25519" }

// newHandshake starts Noise_IK_25519_ChaChaPoly_SHA256, as the initiator if peerKey is not nil.
func (e *Endpoint) newHandshake(peerKey []byte) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(keyAgreement{}, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:       noise.HandshakeIK,
		Initiator:     peerKey != nil,
		Prologue:      append([]byte("lumen/transport/1\x00"), e.config.Prologue...),
		StaticKeypair: e.staticKey,
		PeerStatic:    bytes.Clone(peerKey),
	})
}

// computeResetToken depends only on the static key and id, so it survives a restart.
func (e *Endpoint) computeResetToken(id sessionID) resetToken {
	mac := hmac.New(sha256.New, e.config.PrivateKey[:])
	mac.Write(binary.BigEndian.AppendUint32([]byte("lumen/reset\x00"), uint32(id)))
	return resetToken(mac.Sum(nil))
}

// generateNumber returns an unpredictable value of at most maxNumber.
func generateNumber() int {
	var random [4]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never fails.
	return int(binary.BigEndian.Uint32(random[:]) & maxNumber)
}

// packetCipher protects the data packets of one direction, with the packet number as the nonce.
type packetCipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func newPacketCipher(key [32]byte, useAES bool) packetCipher {
	// The constructors fail only for other key sizes.
	if useAES {
		block, _ := aes.NewCipher(key[:])
		aead, _ := cipher.NewGCM(block)
		return packetCipher{aead: aead}
	}
	aead, _ := chacha20poly1305.New(key[:])
	return packetCipher{aead: aead}
}

// sealPacket encrypts packet in place and appends the tag, for which packet must have capacity.
func (c *packetCipher) sealPacket(packet []byte) []byte {
	copy(c.nonce[8:], packet[4:dataHeaderSize])
	c.aead.Seal(packet[dataHeaderSize:dataHeaderSize], c.nonce[:], packet[dataHeaderSize:], packet[:dataHeaderSize])
	return packet[:len(packet)+tagSize]
}

// openPacket decrypts packet in place and returns its frames.
func (c *packetCipher) openPacket(packet []byte) ([]byte, error) {
	copy(c.nonce[8:], packet[4:dataHeaderSize])
	return c.aead.Open(packet[dataHeaderSize:dataHeaderSize], c.nonce[:], packet[dataHeaderSize:], packet[:dataHeaderSize])
}
