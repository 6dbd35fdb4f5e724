package voter

import (
	"cmp"
	"net/netip"
	"slices"

	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxEndorsementCount exceeds quorumSize, so that a node that has missed a few changes still knows enough signers.
	maxEndorsementCount = 8
	// maxCertificateCount allows for a concurrent change by each voter.
	maxCertificateCount = seatCount + QuorumSize - 1
)

// certificate has the signatures with which voters of an earlier list have endorsed list.
type certificate struct {
	list         *list
	endorsements []wire.Endorsement
}

// certificates are those of the changes that a list combines: one, unless changes were concurrent. The slice is
// immutable, and in order of generation.
type certificates []certificate

// getEndorsedValue returns what a voter signs to endorse l. A list's digest is too short for that.
func getEndorsedValue(shardIndex uint8, l *list) []byte {
	hash := blake3.Sum256(l.encode())
	return append(hash[:], shardIndex)
}

// includes reports whether other adds nothing to l.
func (l *list) includes(other *list) bool { return l.merge(other).digest == l.digest }

// combine returns the list that the certificates prove. A merge discards a list that is two generations
// behind, so a change of an earlier generation needs the certificates of those in between.
func (c certificates) combine() *list {
	combined := noList
	for _, next := range c {
		combined = combined.merge(next.list)
	}
	return combined
}

func (c certificates) sort() {
	slices.SortStableFunc(c, func(a, b certificate) int { return cmp.Compare(a.list.Generation, b.list.Generation) })
}

// add drops the certificates that are redundant, and the oldest beyond maxCertificateCount.
func (c certificates) add(others ...certificate) certificates {
	if len(others) == 0 {
		return c
	}
	all := slices.Concat(c, others)
	all.sort()
	digest := all.combine().digest
	for index := 0; index < len(all); {
		if rest := slices.Concat(all[:index], all[index+1:]); rest.combine().digest == digest {
			all = rest
		} else {
			index++
		}
	}
	return all[max(0, len(all)-maxCertificateCount):]
}

// covers reports whether the certificates prove all of l.
func (c certificates) covers(l *list) bool { return c.combine().includes(l) }

// encode omits the list of a certificate of carrier, which the same message or record has.
func (c certificates) encode(carrier *list) (encoded []wire.ListCertificate) {
	for _, next := range c {
		encoded = append(encoded, wire.ListCertificate{Endorsements: next.endorsements})
		if next.list.digest != carrier.digest {
			encoded[len(encoded)-1].List = next.list.encode()
		}
	}
	return encoded
}

// decodeCertificates verifies no signature, and leaves out malformed certificates.
func decodeCertificates(encoded []wire.ListCertificate, carrier *list) (decoded certificates) {
	for _, next := range encoded[:min(len(encoded), maxCertificateCount)] {
		certified, err := decodeList(next.List)
		if len(next.List) == 0 {
			certified = carrier
		}
		if err == nil && certified != noList && len(next.Endorsements) <= maxEndorsementCount {
			decoded = append(decoded, certificate{certified, next.Endorsements})
		}
	}
	decoded.sort()
	return decoded
}

// isAuthority reports whether the nodes with keys, which are distinct, may change l. Keys are free, so the voters
// of one subnet are no authority unless that subnet has half of the seats.
func (l *list) isAuthority(keys []identity.PublicKey, quorumSize int) bool {
	seatCounts, signerCounts, signerCount := make(map[netip.Prefix]int), make(map[netip.Prefix]int), 0
	voters := l.listVoters()
	for _, voter := range voters {
		subnet := getSubnet(voter)
		seatCounts[subnet]++
		if slices.Contains(keys, voter.Key) {
			signerCounts[subnet]++
			signerCount++
		}
	}
	for subnet, count := range signerCounts {
		if count == signerCount && 2*seatCounts[subnet] < len(voters) {
			return false
		}
	}
	return signerCount >= quorumSize
}

// isEndorsedBy reports whether an authority of voters has signed c.
func (r *replica) isEndorsedBy(voters *list, c certificate) bool {
	value := getEndorsedValue(r.index, c.list)
	var signers []identity.PublicKey
	for _, endorsement := range c.endorsements {
		if voters.hasSeat(endorsement.Key, seat.isListed) && r.verifyEndorsement(endorsement, value) {
			if signers = append(signers, endorsement.Key); voters.isAuthority(signers, r.quorumSize) {
				return true
			}
		}
	}
	return false
}

// isCertified reports whether the list changes only with the consent of several of its voters. That begins once
// all voters of an epoch can sign.
func (r *replica) isCertified() bool { return len(r.certificates) > 0 }

// requiresCertificates includes the time in which the first certificate may be on its way.
func (r *replica) requiresCertificates() bool { return r.isCertified() || r.now < r.lockedUntil }

// isLocked reports whether the list cannot change before its first certificate.
func (r *replica) isLocked() bool { return !r.isCertified() && r.requiresCertificates() }

// adoptCertificates takes proof without a check.
func (r *replica) adoptCertificates(proof certificates) {
	previous, certified := r.list, proof.combine()
	discardsChanges := !certified.includes(previous) && r.mayDiscardChanges(proof)
	r.certificates = r.certificates.add(proof...)
	if discardsChanges {
		r.setList(certified)
	}
	r.adoptList(certified)
	if r.list == previous && r.observer != nil {
		r.observer.member.journal.addRecord(r.observer.getListRecord())
	}
}

// mayDiscardChanges reports whether proof replaces the list of a storage node without a seat or a certificate.
// No quorum has counted that list, and the voters would refuse its uncertified changes for good.
func (r *replica) mayDiscardChanges(proof certificates) bool {
	if r.observer == nil || r.isCertified() || r.observer.isVoter() {
		return false
	}
	// The node has discarded the marks of its removed seats, and an earlier generation may have further ones.
	certified := proof.combine()
	isRevived := func(removed seat) bool {
		return certified.hasSeat(r.key, func(own seat) bool { return own.isListed() && own.Nonce == removed.Nonce })
	}
	if r.list.hasSeat(r.key, isRevived) {
		return false
	}
	isCurrent := certified.Epoch == r.list.Epoch && certified.Generation >= r.list.Generation && certified.includes(r.observer.proposal)
	// The voters of one subnet can sign a list of only their own seats.
	return isCurrent && !slices.ContainsFunc(proof, func(c certificate) bool { return !r.isEndorsedBy(r.list, c) })
}

// receiveCertificates adopts the changes that the present voters have endorsed, and keeps the certificates of the
// changes that the list has already.
func (r *replica) receiveCertificates(received certificates) {
	isForeign := func(c certificate) bool { return c.list.Epoch != r.list.Epoch }
	combined := received.combine()
	if len(received) == 0 || slices.ContainsFunc(received, isForeign) || r.certificates.covers(combined) {
		return
	}
	isKnown := combined.Generation == r.list.Generation && r.list.includes(combined)
	valid := slices.DeleteFunc(slices.Clone(received), func(c certificate) bool {
		// The signers of a compaction, or of a change that it has overtaken, include voters that it has removed.
		isOvertaken := c.list.Generation < r.list.Generation && r.isEndorsedBy(r.list.reviveSeats(), c)
		return !isOvertaken && !r.isEndorsedBy(r.list, c) && !(isKnown && r.isEndorsedBy(c.list.reviveSeats(), c))
	})
	// A certificate that only its own seats have signed counts only within a whole that adds nothing.
	if len(valid) > 0 && !r.certificates.covers(valid.combine()) && (!isKnown || len(valid) == len(received)) {
		r.adoptCertificates(valid)
	}
}

// reviveSeats returns the list with the seats that it and the previous generation have removed.
func (l *list) reviveSeats() *list {
	return l.updateSeats(func(s seat) bool { return !s.isListed() }, func(s *seat) { s.State = seatLeft })
}

func (s *Service) signEndorsement(value []byte) identity.Signature {
	return s.config.Endpoint.Self.KeyPair.SignVote(identity.PurposeListEndorsement, s.config.Network.ID, value)
}

func (s *Service) verifyEndorsement(endorsement wire.Endorsement, value []byte) bool {
	return endorsement.Key.VerifyVote(identity.PurposeListEndorsement, s.config.Network.ID, value, endorsement.Signature)
}
