package wire

import "math/big"

// ServingCondition lists the blocks that the signer of a Store has to serve. Each field is a bit set like
// Holding.DenylistedBlocks, and is no condition if empty. Earlier releases ignore it.
type ServingCondition struct {
	AllOf []byte `cbor:"1,keyasint,omitempty"`
	AnyOf []byte `cbor:"2,keyasint,omitempty"`
}

// IsSatisfied reports whether a node that withholds denylistedBlocks may sign.
func (c *ServingCondition) IsSatisfied(denylistedBlocks *big.Int) bool {
	allOf, anyOf := new(big.Int).SetBytes(c.AllOf), new(big.Int).SetBytes(c.AnyOf)
	return allOf.And(allOf, denylistedBlocks).Sign() == 0 && (anyOf.Sign() == 0 || anyOf.AndNot(anyOf, denylistedBlocks).Sign() != 0)
}
