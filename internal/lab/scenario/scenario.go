package scenario

import (
	"encoding/json"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Scenario is the contents of a scenario file.
type Scenario struct {
	Name        string `json:"name"`
	Description string `json:"description"`
	// Scale multiplies link rates, and the sizes of caches and of downloaded and uploaded files.
	Scale float64 `json:"scale"`
	// TimeScale multiplies the times of phases, faults and streams, but no rate and no delay.
	TimeScale float64       `json:"time_scale"`
	Timing    Timing        `json:"timing"`
	Network   Network       `json:"network"`
	Nodes     Nodes         `json:"nodes"`
	Clients   Clients       `json:"clients"`
	Density   trace.Density `json:"density"`
	Disk      trace.Disk    `json:"disk"`

	Catalog      Catalog       `json:"catalog"`
	Downloads    Downloads     `json:"downloads"`
	Surge        Surge         `json:"surge"`
	Lookups      Lookups       `json:"lookups"`
	Absent       Arrivals      `json:"absent"`
	Uploads      Uploads       `json:"uploads"`
	Crowds       []Crowd       `json:"crowds"`
	Streams      []Stream      `json:"streams"`
	Playback     Playback      `json:"playback"`
	Archive      Archive       `json:"archive"`
	Focus        Focus         `json:"focus"`
	SignerTrials *SignerTrials `json:"signer_trials"`

	Churn    Churn    `json:"churn"`
	Overload Overload `json:"overload"`
	Faults   []Fault  `json:"faults"`

	Controls  json.RawMessage   `json:"controls"`
	Injection string            `json:"plant"`
	Goals     map[string]string `json:"goals"`
}

// Timing adds to a trace's timing the load around the measured interval.
type Timing struct {
	trace.Timing
	// LoadStart is when the uploads and the downloads of the catalog begin.
	LoadStart trace.Seconds `json:"load_start"`
	// CoolDown continues the arrivals, so that the last measured downloads end under load.
	CoolDown trace.Seconds `json:"cool_down"`
}

// Range is a uniform distribution.
type Range = [2]trace.Seconds

// Network holds what all links share.
type Network struct {
	RegionShares []float64         `json:"region_shares"`
	RegionDelays [][]trace.Seconds `json:"region_delays"`
	Delay        Range             `json:"delay"`
	Queue        Range             `json:"queue"`
	// Link gives every link its loss and other impairments.
	Link trace.Link `json:"link"`
	// LossRange, if set, gives each link a uniform loss instead of that of Link.
	LossRange     [2]float64    `json:"loss_range"`
	NATTimeout    trace.Seconds `json:"nat_timeout"`
	NATTableLimit int           `json:"nat_table_limit"`
}

// Class is a kind of link and disk.
type Class struct {
	// Uplinks are used in equal shares.
	Uplinks  []trace.BitRate `json:"uplinks"`
	Downlink trace.BitRate   `json:"downlink"`
	// Downlinks replaces Downlink. It cycles like Uplinks, so lists of equal length form pairs.
	Downlinks []trace.BitRate `json:"downlinks"`
	CacheSize trace.Bytes     `json:"cache_size"`
	Quota     trace.Bytes     `json:"quota"`
}

// VersionShares are the weights of protocol versions 1, 2 and 3.
type VersionShares = [trace.MaxVersion]float64

// Nodes describes the storage nodes. Every share is a share of Count.
type Nodes struct {
	Count          int           `json:"count"`
	BootstrapCount int           `json:"bootstrap_count"`
	RentedShare    float64       `json:"rented_share"`
	NATShare       float64       `json:"nat_share"`
	FullShare      float64       `json:"full_share"`
	Versions       VersionShares `json:"versions"`
	Rented         Class         `json:"rented"`
	Home           Class         `json:"home"`
	// Quotas, if set, replaces the quotas of both classes.
	Quotas Sizes `json:"quotas"`
	// DefaultSettings keeps rented nodes from declaring always_on.
	DefaultSettings bool `json:"default_settings"`
	// AbsenceTimeout is that of repair, or 0 for the default.
	AbsenceTimeout trace.Seconds `json:"absence_timeout"`
	// ProviderShare of the rented nodes are at one hosting provider: in different subnets of adjacent /16 prefixes.
	ProviderShare float64 `json:"provider_share"`
	// BootstrapAtProvider takes the bootstrap peers from those nodes.
	BootstrapAtProvider bool `json:"bootstrap_at_provider"`
	// SubnetCount, if not 0, is the number of subnets that the nodes share.
	SubnetCount int `json:"subnet_count"`
	// BinaryShare of the nodes run the lumen-lab executable at Binary.
	Binary      string  `json:"binary"`
	BinaryShare float64 `json:"binary_share"`
	// FounderCount, if not 0, is the size of the network at first. The others join during Join.
	FounderCount int   `json:"founder_count"`
	Join         Range `json:"join"`
}

// Clients describes readers and uploaders.
type Clients struct {
	Class
	NATShare float64 `json:"nat_share"`
	// StrictShare is a share of the clients that are behind NAT.
	StrictShare float64       `json:"strict_share"`
	Versions    VersionShares `json:"versions"`
	// Binary is the lumen-lab executable that runs them all.
	Binary string `json:"binary"`
}

// Sizes is a lognormal distribution, resampled outside Min to Max.
type Sizes struct {
	Median trace.Bytes `json:"median"`
	Sigma  float64     `json:"sigma"`
	Min    trace.Bytes `json:"min"`
	Max    trace.Bytes `json:"max"`
}

// Catalog describes the files that exist before the run.
type Catalog struct {
	// Size is the total, LargeFileSize included.
	Size  trace.Bytes `json:"size"`
	Sizes Sizes       `json:"sizes"`
	Zipf  float64     `json:"zipf"`
	// LargeFileSize is that of one more file, read LargeFileReads times if the run is long enough.
	LargeFileSize  trace.Bytes `json:"large_file_size"`
	LargeFileReads int         `json:"large_file_reads"`
	// SeederCount clients, of SeederVersion, upload all preloaded files.
	SeederCount   int `json:"seeder_count"`
	SeederVersion int `json:"seeder_version"`
}

// Arrivals is a Poisson process.
type Arrivals struct {
	// Rate is per second.
	Rate float64 `json:"rate"`
	// NewShare of the arrivals come from a new reader with no state.
	NewShare float64 `json:"new_share"`
}

// Downloads describes the downloads of the catalog.
type Downloads struct {
	Arrivals
	// NewSessions makes every holder new to a running reader and to its budget of NAT entries, as in a large network.
	NewSessions bool `json:"new_sessions"`
}

// Surge multiplies the rate of downloads by Factor, from At for Duration.
type Surge struct {
	At       trace.Seconds `json:"at"`
	Duration trace.Seconds `json:"duration"`
	Factor   float64       `json:"factor"`
}

// Lookups describes small chunks that are each read once.
type Lookups struct {
	Arrivals
	Size trace.Bytes `json:"size"`
}

// Uploads describes running uploaders.
type Uploads struct {
	UploaderCount int `json:"uploader_count"`
	// Rate is the uploads per second of all uploaders, until Until. With 0 they write continuously.
	Rate  float64       `json:"rate"`
	Until trace.Seconds `json:"until"`
	// Sizes defaults to those of the catalog.
	Sizes Sizes `json:"sizes"`
	// ReadBack has a new reader fetch each acknowledged upload once in each of these intervals,
	// or at once if it is acknowledged later.
	ReadBack []Range `json:"read_back"`
}

// ReaderGroup holds what crowds and streams share.
type ReaderGroup struct {
	Label string `json:"label"`
	// SameFile reads the file of the previous crowd, or stream, with other readers.
	SameFile bool `json:"same_file"`
	// Exit makes each reader leave without notice when its operation ends.
	Exit bool `json:"exit"`
}

// Crowd is readers that all fetch one file.
type Crowd struct {
	ReaderGroup
	At       trace.Seconds `json:"at"`
	Window   trace.Seconds `json:"window"`
	Count    int           `json:"count"`
	Size     trace.Bytes   `json:"size"`
	NewShare float64       `json:"new_share"`
	// CacheSize, if not 0, replaces that of Clients for these readers.
	CacheSize trace.Bytes `json:"cache_size"`
}

// Stream is a high rate of requests for one chunk.
type Stream struct {
	ReaderGroup
	At       trace.Seconds `json:"at"`
	Duration trace.Seconds `json:"duration"`
	Size     trace.Bytes   `json:"size"`
	Rate     float64       `json:"rate"`
	// IdentityCount clients keep their sessions. NewSessionShare of Rate comes from further
	// clients, which drop their sessions before each request.
	IdentityCount   int     `json:"identity_count"`
	NewSessionShare float64 `json:"new_session_share"`
	Announce        bool    `json:"announce"`
}

// Playback is readers that play one video throughout the measured interval, each from a random offset.
type Playback struct {
	Count int           `json:"count"`
	Size  trace.Bytes   `json:"size"`
	Rate  trace.BitRate `json:"rate"`
}

// Focus concerns the 20 reachable nodes closest to one key: that of the first stream, if any.
type Focus struct {
	// HomeLinks makes them all home nodes.
	HomeLinks bool `json:"home_links"`
	// Full exhausts their quotas and provider tables.
	Full bool `json:"full"`
	// LookupRate reads other keys of theirs, before and during the first stream.
	LookupRate float64 `json:"lookup_rate"`
	// Uploads gives all uploads a key of theirs.
	Uploads bool `json:"uploads"`
}

// SignerTrials fail 4 signers right after an acknowledgement, for every survivor and every kind.
type SignerTrials struct {
	Kinds []trace.FaultKind `json:"kinds"`
	// Versions lists the protocol versions of the writer and the reader; each repeats all trials.
	Versions []int       `json:"versions"`
	Size     trace.Bytes `json:"size"`
	// LaneCount trials run at once, with Pause between two trials of a lane.
	LaneCount int           `json:"lane_count"`
	Pause     trace.Seconds `json:"pause"`
}

// Churn makes home nodes leave, by crash or pause, and return.
type Churn struct {
	MeanSession  trace.Seconds `json:"mean_session"`
	Availability float64       `json:"availability"`
}

// Overload keeps Share of the nodes overloaded: by a slow uplink or by disk stalls, in equal shares.
type Overload struct {
	Share        float64       `json:"share"`
	MeanDuration trace.Seconds `json:"mean_duration"`
	Uplink       trace.BitRate `json:"uplink"`
	Stall        Range         `json:"stall"`
}

// Fault is a fault for selected nodes.
type Fault struct {
	trace.Effect
	At       trace.Seconds `json:"at"`
	Duration trace.Seconds `json:"duration"`
	// Spread delays each node by a uniform time up to this.
	Spread trace.Seconds `json:"spread"`
	// Repeat is the number of occurrences, Every apart, each with a new selection.
	Repeat int           `json:"repeat"`
	Every  trace.Seconds `json:"every"`
	Select Selector      `json:"select"`
	// BridgeShare of the selector's group reach both sides of a partition for its first BridgeDuration.
	BridgeShare    float64       `json:"bridge_share"`
	BridgeDuration trace.Seconds `json:"bridge_duration"`
}

// Selector picks nodes at random from a group: Count of them, or Share, or else all.
type Selector struct {
	// Group is storage (the default), home, rented, provider, nat, bootstrap, focus, dense or everyone.
	Group string  `json:"group"`
	Count int     `json:"count"`
	Share float64 `json:"share"`
	// Signers instead selects by rank among the signers of the first stream's chunk.
	Signers []int `json:"signers"`
}
