package wire

import (
	"fmt"

	"github.com/lumen-archive/lumen/internal/transport"
)

// LatestVersion is the newest protocol version.
const LatestVersion = 3

// Message types. typeInfos has the version of each.
const (
	TypePing        transport.MessageType = 1
	TypePong        transport.MessageType = 2
	TypeFindNode    transport.MessageType = 3
	TypeGet         transport.MessageType = 4
	TypePeers       transport.MessageType = 5
	TypeData        transport.MessageType = 6
	TypeStore       transport.MessageType = 7
	TypeReceipt     transport.MessageType = 8
	TypeAddProvider transport.MessageType = 9
	TypeAccept      transport.MessageType = 10
	TypeReject      transport.MessageType = 11
	TypeRelay       transport.MessageType = 12
	TypeAttach      transport.MessageType = 13
	TypeDialBack    transport.MessageType = 14
	TypeRevocations transport.MessageType = 15 // Never sent. Nodes of a5fea08 take a peer without it for version 1.
	TypeNeighbor    transport.MessageType = 16
	TypeSummarize   transport.MessageType = 17
	TypeSummary     transport.MessageType = 18
	TypeListRecords transport.MessageType = 19
	TypeRecords     transport.MessageType = 20
	TypePushRecords transport.MessageType = 21
	TypeRepair      transport.MessageType = 22

	TypeConnect transport.MessageType = 32
	TypeDial    transport.MessageType = 33
	TypeForward transport.MessageType = 34

	TypeSyncTable transport.MessageType = 40
	TypeTable     transport.MessageType = 41
	TypePushCopy  transport.MessageType = 42

	// Each later type is a capability of its own, whatever its number.
	TypeMergeRevocations transport.MessageType = 30
	TypeVoterCall        transport.MessageType = 23
	TypeVoterReply       transport.MessageType = 24
	TypeCatalog          transport.MessageType = 25
	TypeTakedowns        transport.MessageType = 26
	TypeDepartures       transport.MessageType = 27
	TypeDescribeNode     transport.MessageType = 31
	TypeRelayedVoterCall transport.MessageType = 37
	TypeRebuildLease     transport.MessageType = 45
	TypeTakedownQuery    transport.MessageType = 47
	TypeEntryChunks      transport.MessageType = 36
)

// EarlyTypes are the requests that may travel in a handshake's first packet, which can be replayed.
const EarlyTypes transport.TypeSet = 1<<TypePing | 1<<TypeFindNode | 1<<TypeGet

// releasedTypes are those of the first release. They alone define a peer's version: each later type
// is a capability of its own.
const releasedTypes transport.TypeSet = (2<<TypeRepair - 1<<TypePing) | (2<<TypeForward - 1<<TypeConnect) | (2<<TypePushCopy - 1<<TypeSyncTable)

// BaseTypes are those that every build decodes, so they may be sent before the peer's list arrives.
const BaseTypes = releasedTypes & (1<<TypeConnect - 1)

type typeInfo struct {
	name    string
	version int
}

var typeInfos = [64]typeInfo{
	TypePing:        {"PING", 1},
	TypePong:        {"PONG", 1},
	TypeFindNode:    {"FIND_NODE", 1},
	TypeGet:         {"GET", 1},
	TypePeers:       {"PEERS", 1},
	TypeData:        {"DATA", 1},
	TypeStore:       {"STORE", 1},
	TypeReceipt:     {"RECEIPT", 1},
	TypeAddProvider: {"ADD_PROVIDER", 1},
	TypeAccept:      {"ACCEPT", 1},
	TypeReject:      {"REJECT", 1},
	TypeRelay:       {"RELAY", 1},
	TypeAttach:      {"ATTACH", 1},
	TypeDialBack:    {"DIAL_BACK", 1},
	TypeRevocations: {"REVOCATIONS", 1},
	TypeNeighbor:    {"NEIGHBOR", 1},
	TypeSummarize:   {"SUMMARIZE", 1},
	TypeSummary:     {"SUMMARY", 1},
	TypeListRecords: {"LIST_RECORDS", 1},
	TypeRecords:     {"RECORDS", 1},
	TypePushRecords: {"PUSH_RECORDS", 1},
	TypeRepair:      {"REPAIR", 1},

	TypeConnect: {"CONNECT", 2},
	TypeDial:    {"DIAL", 2},
	TypeForward: {"FORWARD", 2},

	TypeSyncTable:        {"SYNC_TABLE", 3},
	TypeTable:            {"TABLE", 3},
	TypePushCopy:         {"PUSH_COPY", 3},
	TypeMergeRevocations: {"MERGE_REVOCATIONS", 1},
	TypeVoterCall:        {"VOTER_CALL", 1},
	TypeVoterReply:       {"VOTER_REPLY", 1},
	TypeCatalog:          {"CATALOG", 1},
	TypeTakedowns:        {"TAKEDOWNS", 1},
	TypeDepartures:       {"DEPARTURES", 1},
	TypeDescribeNode:     {"DESCRIBE_NODE", 1},
	TypeRelayedVoterCall: {"RELAYED_VOTER_CALL", 1},
	TypeRebuildLease:     {"REBUILD_LEASE", 1},
	TypeTakedownQuery:    {"TAKEDOWN_QUERY", 1},
	TypeEntryChunks:      {"ENTRY_CHUNKS", 1},
}

// GetTypes returns the message types that a node of the given version decodes.
func GetTypes(version int) transport.TypeSet {
	var types transport.TypeSet
	for messageType, info := range typeInfos {
		if info.version != 0 && info.version <= version {
			types |= 1 << messageType
		}
	}
	return types
}

var typesByVersion = [...]transport.TypeSet{GetTypes(1), GetTypes(2), GetTypes(3)}

// GetVersion returns the highest version whose released types are all in capabilities, and at least 1.
func GetVersion(capabilities uint64) uint8 {
	version := uint8(LatestVersion)
	for version > 1 && typesByVersion[version-1]&releasedTypes&^transport.TypeSet(capabilities) != 0 {
		version--
	}
	return version
}

// IsOutdated reports whether capabilities are those of a release before a5fea08. That release and every
// later one advertise TypeDepartures at each protocol version, whether or not they serve it.
func IsOutdated(capabilities uint64) bool {
	return !transport.TypeSet(capabilities).Has(TypeDepartures)
}

// GetTypeName returns the name that docs/protocol.md gives to messageType.
func GetTypeName(messageType transport.MessageType) string {
	if int(messageType) < len(typeInfos) && typeInfos[messageType].name != "" {
		return typeInfos[messageType].name
	}
	return fmt.Sprintf("TYPE_%d", messageType)
}
