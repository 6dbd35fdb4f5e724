package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/voter"
)

// Each statement starts with one of these, which have magicSize bytes. docs/formats.md has the layouts.
const (
	magicEntry1      = "lumen-catalog/1\n"
	magicEntry2      = "lumen-catalog/2\n"
	magicReservation = "lumen-reserve/1\n"
	magicRestored    = "lumen-restore/1\n"
	magicLost        = "lumen-missing/1\n"
	magicSize        = 16
)

const (
	// maxEdition is the largest integer that every JSON parser keeps.
	maxEdition = 1<<53 - 1
	// maxUnixTime is the end of the year 9999, the last that RFC 3339 can express.
	maxUnixTime = 253402300799
)

var errMalformed = errors.New("malformed catalog statement")

// standing is what a rebuild has established about an entry. Within one edition, a name resolves to the highest.
type standing uint8

const (
	// standingOutOfRange is listed, but its edition does not count as used.
	standingOutOfRange standing = iota
	// standingIgnored is listed, and no name resolves to it.
	standingIgnored
	// standingLost stands in for an edition whose entry no node has delivered. Its name times out.
	standingLost
	// standingAmbiguous may or may not have been the latest edition. Its name times out.
	standingAmbiguous
	// standingUnattested may have been signed after its key's revocation. Its name times out unless a cutoff covers it.
	standingUnattested
	standingValid
)

// statement is a decoded entry, reservation or placeholder. Its slices alias the input.
type statement struct {
	Entry
	// magic is that of signed, or magicLost.
	magic    string
	standing standing
	// baseEdition is the edition that an update has derived the entry from. It is 0 for a plain publication.
	baseEdition uint64
	// isRestored means that a rebuild has produced the statement. No signature covers its standing.
	isRestored bool
	// lostKey is the key under which a placeholder is stored. lostChunk is zero if no chunk can end it.
	lostKey, lostChunk chunk.Key
	// isOfName means that lostKey is the key of a name, and no result of deriveLossKey.
	isOfName bool
	// signed is the payload, followed by the authorization with its length.
	signed, payload []byte
	authorization   identity.Authorization
}

// signedHeader follows the magic of an entry or a reservation, whose Key is a nonce.
type signedHeader struct {
	Key        chunk.Key
	IsManifest bool
	Size       int64
	Edition    uint64
	NameSize   uint8
}

// entryExtension follows the name in format 2, and precedes the metadata.
type entryExtension struct {
	UnixTime     uint64
	MetadataSize uint16
}

// hasBaseFlag is set in MetadataSize if the base edition follows the metadata.
const hasBaseFlag = 1 << 15

func deriveSignedKey(payload []byte) chunk.Key {
	return identity.DeriveStatementKey("catalog-entry/1", payload)
}

// sign returns e as a statement that starts with magic.
func (e Entry) sign(magic string, network identity.NetworkID, publisher *identity.Publisher) []byte {
	return (&statement{Entry: e, magic: magic}).sign(network, publisher)
}

// sign encodes s.Entry, s.magic and s.baseEdition.
func (s *statement) sign(network identity.NetworkID, publisher *identity.Publisher) []byte {
	e := s.Entry
	header := signedHeader{Key: e.CID.Key, IsManifest: e.CID.IsManifest, Size: e.Size, Edition: e.Edition, NameSize: uint8(len(e.Name))}
	payload, _ := binary.Append([]byte(s.magic), binary.BigEndian, header) // Its fields have fixed sizes.
	payload = append(payload, e.Name...)
	if s.magic == magicEntry2 {
		extension := entryExtension{UnixTime: uint64(max(e.PublishedAt.Unix(), 0)), MetadataSize: uint16(len(e.Metadata.encoded))}
		fields := []byte(e.Metadata.encoded)
		if s.baseEdition > 0 {
			extension.MetadataSize |= hasBaseFlag
			fields = binary.BigEndian.AppendUint64(fields, s.baseEdition)
		}
		payload, _ = binary.Append(payload, binary.BigEndian, extension)
		payload = append(payload, fields...)
	}
	authorization := publisher.Authorize(network, deriveSignedKey(payload))
	return slices.Concat(payload, []byte{uint8(len(authorization))}, authorization)
}

// encodeRestored returns the statement that a rebuild stores for s. A valid entry of format 2 is stored as its
// publisher wrote it, so that a concurrent write adds no second copy.
func (s *statement) encodeRestored() []byte {
	if s.magic == magicEntry2 && s.standing == standingValid {
		return s.signed
	}
	return slices.Concat([]byte(magicRestored), []byte{byte(s.standing)}, s.signed)
}

// placeholder follows magicLost.
type placeholder struct {
	Key, Chunk chunk.Key
	Edition    uint64
	IsOfName   bool
}

func (p placeholder) encode() []byte {
	data, _ := binary.Append([]byte(magicLost), binary.BigEndian, p) // Its fields have fixed sizes.
	return data
}

func parsePlaceholder(body []byte) (s statement, err error) {
	var lost placeholder
	if size, err := binary.Decode(body, binary.BigEndian, &lost); err != nil || size != len(body) || lost.Edition > maxEdition {
		return s, fmt.Errorf("%w: placeholder of %d bytes for edition %d", errMalformed, len(body), lost.Edition)
	}
	return statement{
		Entry: Entry{Edition: lost.Edition}, magic: magicLost, standing: standingLost, isRestored: true,
		lostKey: lost.Key, lostChunk: lost.Chunk, isOfName: lost.IsOfName,
	}, nil
}

// parseStatement decodes what the voters store. It verifies no signature.
func parseStatement(data []byte) (s statement, err error) {
	if body, isLost := bytes.CutPrefix(data, []byte(magicLost)); isLost {
		return parsePlaceholder(body)
	}
	body, isRestored := bytes.CutPrefix(data, []byte(magicRestored))
	restoredStanding := standingValid
	if isRestored && len(body) > 0 {
		restoredStanding = standing(body[0])
		body = body[1:]
	}
	if s, err = parseSigned(body); err != nil {
		return s, err
	}
	s.standing = restoredStanding
	s.isRestored = isRestored
	switch {
	case len(s.signed) != len(body):
		return s, fmt.Errorf("%w: %d bytes follow the authorization", errMalformed, len(body)-len(s.signed))
	case s.standing > standingValid || s.standing == standingLost:
		return s, fmt.Errorf("%w: an entry cannot have standing %d", errMalformed, s.standing)
	case s.magic == magicEntry1 && !isRestored, s.magic == magicReservation && isRestored:
		return s, fmt.Errorf("%w: a rebuild must supply the entries of format 1, and no reservation", errMalformed)
	}
	return s, nil
}

// parseSigned decodes the entry or reservation at the start of data. It verifies no signature.
func parseSigned(data []byte) (s statement, err error) {
	rest, isTruncated := data, false
	take := func(size int) []byte {
		if size > len(rest) {
			isTruncated = true
			return make([]byte, size)
		}
		field := rest[:size]
		rest = rest[size:]
		return field
	}
	s.magic = string(take(magicSize))
	if s.magic != magicEntry1 && s.magic != magicEntry2 && s.magic != magicReservation {
		return s, fmt.Errorf("%w: unknown format %q", errMalformed, s.magic)
	}
	s.CID = manifest.CID{Key: chunk.Key(take(len(chunk.Key{}))), IsManifest: take(1)[0] != 0}
	s.Size = int64(binary.BigEndian.Uint64(take(8)))
	s.Edition = binary.BigEndian.Uint64(take(8))
	s.Name = string(take(int(take(1)[0])))
	if s.magic == magicEntry2 {
		s.PublishedAt = time.Unix(int64(min(binary.BigEndian.Uint64(take(8)), maxUnixTime)), 0).UTC()
		metadataSize := binary.BigEndian.Uint16(take(2))
		if s.Metadata, err = parseMetadata(take(int(metadataSize &^ hasBaseFlag))); err != nil {
			return s, fmt.Errorf("%w: %w", errMalformed, err)
		}
		if metadataSize&hasBaseFlag != 0 {
			if s.baseEdition = binary.BigEndian.Uint64(take(8)); s.baseEdition == 0 || s.baseEdition >= s.Edition {
				return s, fmt.Errorf("%w: edition %d cannot have the base %d", errMalformed, s.Edition, s.baseEdition)
			}
		}
	}
	s.payload = data[:len(data)-len(rest)]
	s.authorization = take(int(take(1)[0]))
	s.signed = data[:len(data)-len(rest)]
	if isTruncated {
		return s, fmt.Errorf("%w: it ends after %d bytes", errMalformed, len(data))
	}
	if len(s.authorization) > 0 {
		s.Publisher = s.authorization.GetPublisherName()
		s.PublicKey = s.authorization.GetPublisher().String()
	}
	return s, s.validate()
}

func (s *statement) validate() error {
	isUnnamedEntry := s.Name == "" && s.magic != magicReservation
	if s.Size < 0 || s.Edition > maxEdition || isUnnamedEntry != (s.Edition == 0) {
		return fmt.Errorf("%w: name %q has edition %d and size %d", errMalformed, s.Name, s.Edition, s.Size)
	}
	if isUnnamedEntry {
		return nil
	}
	return CheckName(s.Publisher, s.Name)
}

func (s *statement) isEntry() bool { return s.magic == magicEntry1 || s.magic == magicEntry2 }

// getInfo returns what the voters need to know about s.
func (s *statement) getInfo() voter.StatementInfo {
	info := voter.StatementInfo{
		Subject: s.GetKey(), Signer: s.authorization.GetPublisher(), Edition: s.Edition,
		Kind: voter.KindEdition, Priority: uint8(s.standing), NeedsTrust: s.isRestored,
	}
	switch {
	case s.magic == magicLost:
		info.Subject = s.lostKey
	case s.magic == magicReservation:
		info.Kind = voter.KindReservation
	case s.standing == standingOutOfRange:
		info.Kind = voter.KindListed
		info.Edition = 0
	case s.standing == standingIgnored || s.Name == "":
		info.Kind = voter.KindListed
	}
	return info
}

// verifier checks signatures, but not revocations. It is safe for concurrent use.
type verifier struct {
	certificates *identity.Authorizer
	isOpen       bool
}

func newVerifier(network *identity.Network) verifier {
	return verifier{certificates: identity.NewCertificateVerifier(network), isOpen: network.Open}
}

func (v verifier) needsSignature(s *statement) bool {
	return s.magic != magicLost && (len(s.authorization) > 0 || !v.isOpen)
}

func (v verifier) verifySignature(s *statement) error {
	if !v.needsSignature(s) {
		return nil
	}
	return v.certificates.Verify(deriveSignedKey(s.payload), s.authorization)
}

func (v verifier) decodeStatement(data []byte) (statement, error) {
	s, err := parseStatement(data)
	if err == nil {
		err = v.verifySignature(&s)
	}
	return s, err
}

// listValidStatements yields the result of decodeStatement for those of encoded that have no error, with their bytes.
func (v verifier) listValidStatements(encoded [][]byte) iter.Seq2[*statement, []byte] {
	return func(yield func(*statement, []byte) bool) {
		decoded, isValid := make([]statement, len(encoded)), make([]bool, len(encoded))
		signedKeys, signedIndexes := make([]identity.AuthorizedKey, 0, len(encoded)), make([]int, 0, len(encoded))
		for index, data := range encoded {
			s, err := parseStatement(data)
			decoded[index], isValid[index] = s, err == nil
			if err == nil && v.needsSignature(&s) {
				signedKeys = append(signedKeys, identity.AuthorizedKey{Key: deriveSignedKey(s.payload), Authorization: s.authorization})
				signedIndexes = append(signedIndexes, index)
			}
		}
		for index, err := range v.certificates.VerifyPublishers(signedKeys) {
			isValid[signedIndexes[index]] = err == nil
		}
		for index, data := range encoded {
			if isValid[index] && !yield(&decoded[index], data) {
				return
			}
		}
	}
}
