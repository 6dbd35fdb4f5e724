package voter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// ShardCount is the number of voter lists. A key's first 4 bits select one.
	ShardCount = 16
	// QuorumSize is the number of voters that a write needs.
	QuorumSize = 5

	// maxAddedSeatCount is the number of seats at which a voter stops adding more.
	maxAddedSeatCount = 64
	// maxSeatCount also allows for concurrent additions and for tombstones.
	maxSeatCount = 256
)

// peer is a directly reachable storage node.
type peer struct {
	Key      identity.PublicKey
	Address  netip.AddrPort
	AlwaysOn bool
}

func (p peer) String() string { return fmt.Sprintf("%s@%s", p.Key, p.Address) }

// compareRank orders a and b by preference as voters of a shard. Safety never depends on it.
func compareRank(shardIndex uint8, a, b peer) int {
	getRank := func(p peer) uint64 {
		prefix := binary.BigEndian.Uint64(p.Key[:])
		if p.AlwaysOn {
			return (prefix ^ uint64(shardIndex)<<60) >> 1
		}
		// With one order for all shards, a displaced node leaves them in the same calls.
		return prefix>>1 | 1<<63
	}
	return cmp.Compare(getRank(a), getRank(b))
}

// selectBest sorts peers by rank in a shard, and returns the first count.
func selectBest(peers []peer, shardIndex uint8, count int) []peer {
	slices.SortFunc(peers, func(a, b peer) int { return compareRank(shardIndex, a, b) })
	return peers[:min(count, len(peers))]
}

// seatState only increases within a generation.
type seatState uint8

const (
	seatActive seatState = iota
	seatExpired
	seatLeft
	seatObsolete // Removed by the previous generation. The next one deletes the seat.
	seatRemoved  // Removed by this generation.
)

// seat is identified by Key and Nonce. A node may have several, so quorums count keys.
type seat struct {
	_ struct{} `cbor:",toarray"`
	peer
	Nonce uint64
	State seatState
	// Revision orders the values of Address and AlwaysOn. Its high bits have the seat's standing.
	Revision uint32
}

func (s seat) isActive() bool { return s.State == seatActive }

func (s seat) isListed() bool { return s.State < seatObsolete }

func (s seat) isClosed() bool { return s.isListed() && !s.isActive() }

func compareSeats(a, b seat) int {
	return cmp.Or(bytes.Compare(a.Key[:], b.Key[:]), cmp.Compare(a.Nonce, b.Nonce))
}

// inheritance is what a repair's list has taken over from its predecessor. It is the list's first
// generation, because every release preserves those bits, and would drop an unknown field.
type inheritance uint64

const (
	// inheritsDerivedMarks means that the first voters together had every derived mark.
	inheritsDerivedMarks inheritance = 1 << (48 + iota)
	// inheritsChunkMarks means that they had every mark, or that the operator has given up the other voters.
	inheritsChunkMarks
	// inheritsStatements means that they had every statement, so that the epoch needs no rebuild.
	inheritsStatements
	// inheritsAllMarks means that they had the mark of every saved key, so that the list needs no inventory.
	inheritsAllMarks
	// lacksStatements means that the rebuild follows a loss, and is no import from an earlier release.
	lacksStatements
)

// listContents is the encoded part of a list.
type listContents struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// Authorization is a publisher's signature of a repair's Epoch.
	Authorization identity.Authorization `cbor:"2,keyasint,omitempty"`
	Generation    uint64                 `cbor:"3,keyasint,omitempty"`
	// IsComplete means that every saved key has had its mark written in this epoch.
	IsComplete bool   `cbor:"4,keyasint,omitempty"`
	Seats      []seat `cbor:"5,keyasint,omitempty"`
}

// list is the immutable voter list of one shard. The zero value stands for no list.
type list struct {
	listContents
	encoded []byte
	digest  uint64
}

var noList = new(list)

// newList takes ownership of contents.Seats, and combines the copies of each seat.
func newList(contents listContents) *list {
	slices.SortFunc(contents.Seats, func(a, b seat) int {
		if order := compareSeats(a, b); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(b.Revision, a.Revision), a.Address.Compare(b.Address), compareRank(0, a.peer, b.peer))
	})
	seats := contents.Seats[:0]
	for _, next := range contents.Seats {
		if last := len(seats) - 1; last >= 0 && compareSeats(seats[last], next) == 0 {
			seats[last].State = max(seats[last].State, next.State)
		} else {
			seats = append(seats, next)
		}
	}
	contents.Seats = slices.Clone(seats)
	encoded := encode(contents)
	hash := blake3.Sum256(encoded)
	return &list{listContents: contents, encoded: encoded, digest: binary.BigEndian.Uint64(hash[:])}
}

func encode(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// encode returns bytes that the caller must not change, or nil for no list.
func (l *list) encode() []byte { return l.encoded }

func decodeList(data []byte) (*list, error) {
	const maxSize = 128 * maxSeatCount
	if len(data) == 0 {
		return noList, nil
	}
	if len(data) > maxSize {
		return nil, fmt.Errorf("voter list of %d bytes exceeds the limit of %d", len(data), maxSize)
	}
	var contents listContents
	if err := cbor.Unmarshal(data, &contents); err != nil {
		return nil, fmt.Errorf("decode voter list: %w", err)
	}
	isInvalid := func(s seat) bool { return s.State > seatRemoved || s.Address.Addr().Zone() != "" }
	if contents.Epoch == 0 || len(contents.Authorization) > identity.MaxAuthorizationSize || slices.ContainsFunc(contents.Seats, isInvalid) {
		return nil, fmt.Errorf("voter list of epoch %d has an invalid epoch, authorization or seat", contents.Epoch)
	}
	return newList(contents), nil
}

// merge returns l itself if other adds nothing to it.
func (l *list) merge(other *list) *list {
	older, newer := other, l
	if cmp.Or(cmp.Compare(l.Epoch, other.Epoch), cmp.Compare(l.Generation, other.Generation)) < 0 {
		older, newer = l, other
	}
	if older.digest == newer.digest || older.Epoch != newer.Epoch || newer.Generation-older.Generation >= 2 {
		return newer
	}
	olderSeats := older.Seats
	if older.Generation < newer.Generation {
		olderSeats = older.advanceTombstones()
	}
	contents := newer.listContents
	contents.IsComplete = older.IsComplete || newer.IsComplete
	contents.Seats = slices.Concat(newer.Seats, olderSeats)
	if merged := newList(contents); merged.digest != l.digest {
		return merged
	}
	return l
}

// advanceTombstones returns a copy of the seats, as the next generation inherits them.
func (l *list) advanceTombstones() []seat {
	seats := slices.DeleteFunc(slices.Clone(l.Seats), func(s seat) bool { return s.State == seatObsolete })
	for index := range seats {
		seats[index].State = min(seats[index].State, seatObsolete)
	}
	return seats
}

// removeClosedSeats returns the next generation.
func (l *list) removeClosedSeats() *list {
	contents := l.listContents
	contents.Generation++
	contents.Seats = l.advanceTombstones()
	return newList(contents).updateSeats(seat.isClosed, func(s *seat) { s.State = seatRemoved })
}

func (l *list) updateSeats(isSelected func(seat) bool, update func(*seat)) *list {
	contents := l.listContents
	contents.Seats = slices.Clone(l.Seats)
	for index, s := range contents.Seats {
		if isSelected(s) {
			update(&contents.Seats[index])
		}
	}
	return newList(contents)
}

// expireSeats closes the active seats of voters.
func (l *list) expireSeats(voters []peer) *list {
	return l.updateSeats(func(s seat) bool { return s.isActive() && containsKey(voters, s.Key) }, func(s *seat) { s.State = seatExpired })
}

func (l *list) addSeats(peers []peer, nonce uint64) *list {
	contents := l.listContents
	contents.Seats = slices.Clone(l.Seats)
	for _, p := range peers {
		contents.Seats = append(contents.Seats, seat{peer: p, Nonce: nonce})
	}
	return newList(contents)
}

// listNodes returns each node that has a selected seat once, in order of key.
func (l *list) listNodes(isSelected func(seat) bool) []peer {
	peers := make([]peer, 0, len(l.Seats))
	for _, s := range l.Seats {
		if isSelected(s) && (len(peers) == 0 || peers[len(peers)-1].Key != s.Key) {
			peers = append(peers, s.peer)
		}
	}
	return peers
}

func (l *list) isOfUpgrade() bool { return l.Epoch == earlyUpgradeEpoch || l.Epoch == upgradeEpoch }

func (l *list) hasInherited(part inheritance) bool { return inheritance(l.Generation)&part != 0 }

// hasDerivedMarks accepts the list of an upgrade, which lacks only the marks of a release that derived none.
func (l *list) hasDerivedMarks() bool {
	return l.IsComplete || l.Epoch == upgradeEpoch || l.hasInherited(inheritsDerivedMarks)
}

// isCompletable reports whether the voters' marks and the nodes' inventories cover every saved key.
func (l *list) isCompletable() bool {
	return l.IsComplete || l.isOfUpgrade() || l.hasInherited(inheritsChunkMarks)
}

// listVoters includes the nodes whose seats are closed.
func (l *list) listVoters() []peer { return l.listNodes(seat.isListed) }

func (l *list) hasSeat(key identity.PublicKey, isSelected func(seat) bool) bool {
	return slices.ContainsFunc(l.Seats, func(s seat) bool { return s.Key == key && isSelected(s) })
}
