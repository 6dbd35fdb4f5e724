package identity

import (
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func drawScalar(random *rand.ChaCha8) *edwards25519.Scalar {
	var wide [64]byte
	_, _ = random.Read(wide[:])
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:])
	return scalar
}

func TestTableProductEqualsScalarMult(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	point := new(edwards25519.Point).ScalarBaseMult(drawScalar(random))
	table := computeMultiples(point)
	// Repeated bytes give zero, the extreme digits and the longest carries, and their negations the largest scalars.
	for value := range 256 {
		repeated, _ := new(edwards25519.Scalar).SetCanonicalBytes(append(slices.Repeat([]byte{byte(value)}, 31), byte(value%16)))
		for _, scalar := range []*edwards25519.Scalar{repeated, new(edwards25519.Scalar).Negate(repeated), drawScalar(random)} {
			sum := edwards25519.NewIdentityPoint()
			if table.addProduct(sum, scalar); sum.Equal(new(edwards25519.Point).ScalarMult(scalar, point)) != 1 {
				t.Fatalf("the product for scalar %x is wrong", scalar.Bytes())
			}
		}
	}
}

// A key or a commitment with a component of order 8 gives signatures on which Ed25519 libraries disagree.
func TestPrecomputedVerifyAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	encodedTorsion, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	groupOrder, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	torsion, _ := new(edwards25519.Point).SetBytes(encodedTorsion)
	createPoint := func(scalar *edwards25519.Scalar, torsionCount int) []byte {
		point := new(edwards25519.Point).ScalarBaseMult(scalar)
		for range torsionCount {
			point.Add(point, torsion)
		}
		return point.Bytes()
	}
	for keyTorsionCount := range 8 {
		secret := drawScalar(random)
		key := PublicKey(createPoint(secret, keyTorsionCount))
		verify, acceptedCount := key.precomputeVerify(), 0
		for index := range 64 {
			payload, nonce := []byte{byte(index)}, drawScalar(random)
			commitment := createPoint(nonce, index%8)
			digest := sha512.Sum512(slices.Concat(commitment, key[:], buildSignedMessage("test", NetworkID{}, payload)))
			challenge, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
			signed := Signature(slices.Concat(commitment, new(edwards25519.Scalar).MultiplyAdd(challenge, secret, nonce).Bytes()))
			damaged, unreduced, carry := signed, signed, 0
			damaged[index] ^= 1 << (index % 8)
			for offset, value := range groupOrder {
				carry = int(signed[32+offset]) + int(value) + carry>>8
				unreduced[32+offset] = byte(carry)
			}
			for _, signature := range []Signature{signed, damaged, unreduced} {
				expected := key.verify("test", NetworkID{}, payload, signature)
				if verify("test", NetworkID{}, payload, signature) != expected {
					t.Fatalf("key %s, signature %x: the result is not %t", key, signature, expected)
				}
				if expected {
					acceptedCount++
				}
			}
		}
		if acceptedCount == 0 {
			t.Errorf("key %s has no valid signature", key)
		}
	}
}

func authorizeKeys(t testing.TB, network *Network, root KeyPair, count int) (keys []AuthorizedKey) {
	publisher, err := IssuePublisher(network, root, "test")
	if err != nil {
		t.Fatal(err)
	}
	for index := range count {
		key := chunk.Sum(fmt.Append(nil, index))
		keys = append(keys, AuthorizedKey{key, publisher.Authorize(network.ID, key)})
	}
	return keys
}

func TestVerifyPublishersEqualsVerifyPublisher(t *testing.T) {
	network, root := CreateNetwork(false)
	otherNetwork, otherRoot := CreateNetwork(false)
	keys := slices.Concat(authorizeKeys(t, network, root, 2*minTableUseCount), authorizeKeys(t, network, root, 3),
		authorizeKeys(t, otherNetwork, otherRoot, minTableUseCount), make([]AuthorizedKey, minTableUseCount))
	keys[1].Key[0]++
	keys[2].Authorization = keys[2].Authorization[:100]
	keys[2*minTableUseCount].Key[0]++
	authorizer, validCount := NewAuthorizer(network), 0
	for index, err := range authorizer.VerifyPublishers(keys) {
		if expected := authorizer.VerifyPublisher(keys[index].Key, keys[index].Authorization); fmt.Sprint(err) != fmt.Sprint(expected) {
			t.Errorf("key %d: the error is %v, expected %v", index, err, expected)
		} else if err == nil {
			validCount++
		}
	}
	if validCount != 2*minTableUseCount {
		t.Errorf("%d keys are valid, expected %d", validCount, 2*minTableUseCount)
	}
}

func BenchmarkVerifyPublishers(b *testing.B) {
	network, root := CreateNetwork(false)
	for _, count := range []int{minTableUseCount - 1, minTableUseCount, 100, 2000} {
		keys, authorizer := authorizeKeys(b, network, root, count), NewAuthorizer(network)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				authorizer.VerifyPublishers(keys)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/key")
		})
	}
}
