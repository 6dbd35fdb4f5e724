package identity

import (
	"bytes"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// A scalar has digitCount signed digits of digitBits bits, from -maxDigit to maxDigit.
	digitBits  = 6
	digitCount = 256/digitBits + 1
	maxDigit   = 1 << (digitBits - 1)
	// minTableUseCount signatures of one key save more time than its multiplesTable takes to compute.
	minTableUseCount = 16
)

// multiplesTable has (column + 1) × 2^(digitBits × row) times a point, in 220 kB. A multiplication then needs no
// doubling. Its time depends on the scalar, which has to be public.
type multiplesTable [digitCount][maxDigit]edwards25519.Point

var getGeneratorTable = sync.OnceValue(func() *multiplesTable {
	return computeMultiples(edwards25519.NewGeneratorPoint())
})

func computeMultiples(point *edwards25519.Point) *multiplesTable {
	table, unit := new(multiplesTable), new(edwards25519.Point).Set(point)
	for index := range table {
		row := &table[index]
		row[0].Set(unit)
		for column := 1; column < maxDigit; column++ {
			row[column].Add(&row[column-1], unit)
		}
		unit.Double(&row[maxDigit-1])
	}
	return table
}

// addProduct adds scalar times the table's point to sum.
func (t *multiplesTable) addProduct(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var encoded [digitCount*digitBits/8 + 1]byte
	copy(encoded[:], scalar.Bytes())
	carry := 0
	for row := range t {
		offset := row * digitBits
		digit := (int(encoded[offset/8])|int(encoded[offset/8+1])<<8)>>(offset%8)&(2*maxDigit-1) + carry
		carry = (digit + maxDigit) >> digitBits
		if digit -= carry << digitBits; digit > 0 {
			sum.Add(sum, &t[row][digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &t[row][-digit-1])
		}
	}
}

// verifyFunc is PublicKey.verify of one key.
type verifyFunc func(purpose string, network NetworkID, payload []byte, signature Signature) bool

// precomputeVerify returns a faster k.verify. It evaluates the equation of ed25519.Verify for each signature by
// itself, and so accepts exactly the same ones, which a random linear combination of signatures would not.
func (k PublicKey) precomputeVerify() verifyFunc {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return k.verify
	}
	negatedKeyTable := computeMultiples(point.Negate(point))
	return func(purpose string, network NetworkID, payload []byte, signature Signature) bool {
		commitment := signature[:32]
		response, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
		if err != nil {
			return false
		}
		digest := sha512.Sum512(slices.Concat(commitment, k[:], buildSignedMessage(purpose, network, payload)))
		challenge, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // Only another length is an error.
		sum := edwards25519.NewIdentityPoint()
		getGeneratorTable().addProduct(sum, response)
		negatedKeyTable.addProduct(sum, challenge)
		return bytes.Equal(sum.Bytes(), commitment)
	}
}

// AuthorizedKey holds the parameters of Authorizer.VerifyPublisher.
type AuthorizedKey struct {
	Key           chunk.Key
	Authorization Authorization
}

// VerifyPublishers returns the result of VerifyPublisher for each of keys. It is faster if many have one publisher.
func (a *Authorizer) VerifyPublishers(keys []AuthorizedKey) []error {
	indexesByPublisher := make(map[PublicKey][]int)
	for index, key := range keys {
		publisher := key.Authorization.GetPublisher()
		indexesByPublisher[publisher] = append(indexesByPublisher[publisher], index)
	}
	errs := make([]error, len(keys))
	for publisher, indexes := range indexesByPublisher {
		verify := verifyFunc(publisher.verify)
		if len(indexes) >= minTableUseCount {
			verify = publisher.precomputeVerify()
		}
		for _, index := range indexes {
			errs[index] = a.verifyPublisherWith(keys[index], verify)
		}
	}
	return errs
}
