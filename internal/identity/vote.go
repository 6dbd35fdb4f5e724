package identity

// VotePurpose separates the things that a node signs for the voters' protocol.
type VotePurpose string

// Purposes.
const (
	PurposeListEndorsement VotePurpose = "list-endorsement/1"
	PurposeRelayedCall     VotePurpose = "relayed-voter-call/1"
	PurposeRelayedReply    VotePurpose = "relayed-voter-reply/1"
)

// SignVote signs value with a node's key.
func (p KeyPair) SignVote(purpose VotePurpose, network NetworkID, value []byte) Signature {
	return p.sign(string(purpose), network, value)
}

// VerifyVote reports whether signature is the result of SignVote with the key pair of k.
func (k PublicKey) VerifyVote(purpose VotePurpose, network NetworkID, value []byte, signature Signature) bool {
	return k.verify(string(purpose), network, value, signature)
}
