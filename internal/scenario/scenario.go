// Package scenario reads and writes a scenario: one city and one stretch of time, as plain files.
//
// Things refer to each other by their index in the slice that holds them. An access point's index
// is its row in aps.csv, unless it is loaded ByName.
package scenario

import "math"

// Physics is city.json.
type Physics struct {
	ChunkBytes           int64   `json:"chunk_bytes"`
	ChunkS               float64 `json:"chunk_s"`
	StorageGB            float64 `json:"storage_gb"`
	BackhaulMbps         float64 `json:"backhaul_mbps"`
	RadioLinkMbps        float64 `json:"radio_link_mbps"`
	RadioAPMbps          float64 `json:"radio_ap_mbps"`
	JoinS                float64 `json:"join_s"`
	CellularLinkMbps     float64 `json:"cellular_link_mbps"`
	CellularDistrictMbps float64 `json:"cellular_district_mbps"`
	OriginMbps           float64 `json:"origin_mbps"`
	RadioRTTMs           float64 `json:"radio_rtt_ms"`
	BackhaulRTTMs        float64 `json:"backhaul_rtt_ms"`
	CellularRTTMs        float64 `json:"cellular_rtt_ms"`
	TabletGB             float64 `json:"tablet_gb"`
	StartupS             float64 `json:"startup_s"`
	ScoreFromS           float64 `json:"score_from_s"`
	ScoreToS             float64 `json:"score_to_s"`
	// ProcessorMbps is the most that an access point's processor can send to its tablets. 0 means no limit.
	ProcessorMbps float64 `json:"processor_mbps,omitempty"`
	// RadioProfile is the radio's share of its rate in each equal part of a contact. Empty means steady.
	RadioProfile []float64 `json:"radio_profile,omitempty"`
	// Ladder gives each title's renditions as falling shares of ChunkBytes. Empty means one.
	Ladder []float64 `json:"ladder,omitempty"`
	// LastResort is one more rendition below the ladder, as a share of ChunkBytes. 0 means none.
	LastResort float64 `json:"last_resort,omitempty"`
	// TabletMixGB gives the sizes of a mixed fleet's tablets, all equally common and none above TabletGB. Empty means that all have that.
	TabletMixGB []float64 `json:"tablet_mix_gb,omitempty"`
	// HistoryStocked tells an origin that history's views were played on tablets whose own stocks were full.
	HistoryStocked bool `json:"history_stocked,omitempty"`
	// RangeM is how far a new site would reach. 0 means the usual 100 m.
	RangeM float64 `json:"range_m,omitempty"`
}

// BytesPerSecond converts a rate in Mbps.
func BytesPerSecond(mbps float64) float64 { return mbps * 1e6 / 8 }

// Node is a road junction.
type Node struct {
	Name     string
	Lon, Lat float64
}

// Road is one direction of travel between two junctions.
type Road struct {
	From, To          int32
	LengthM, SpeedKmh float64
}

// AP is an access point, with the defaults of city.json filled in.
type AP struct {
	Name         string
	Lon, Lat     float64
	District     int32
	StorageGB    float64
	BackhaulMbps float64
	// OwnStorage and OwnBackhaul are set if its row gives these, even as the city's usual ones.
	OwnStorage, OwnBackhaul bool `cbor:",omitempty"`
	// MadeUpDistrict is set if no list has given its district.
	MadeUpDistrict bool `cbor:",omitempty"`
	// UplinkMbps holds only if OwnUplink is set. See Uplink.
	UplinkMbps float64 `cbor:",omitempty"`
	OwnUplink  bool    `cbor:",omitempty"`
	// Unreachable is set if it can't be dialled, as behind NAT.
	Unreachable bool `cbor:",omitempty"`
}

// Uplink gives the most that the access point can send, whatever its backhaul's rate, in bytes a second. It may be infinite.
func (ap *AP) Uplink() float64 {
	if !ap.OwnUplink {
		return math.Inf(1)
	}
	return BytesPerSecond(ap.UplinkMbps)
}

// Status says whether a title comes or goes with the release.
type Status string

// The statuses of titles.csv.
const (
	StatusLive     Status = "live"
	StatusNew      Status = "new"
	StatusRetiring Status = "retiring"
)

// Title is a row of titles.csv.
type Title struct {
	Name     string
	Chunks   int32
	Forecast float64
	Status   Status
	// Recent says that it came with the release before history was measured.
	Recent bool
}

// Contact is the time for which a vehicle was in range of an access point.
type Contact struct {
	AP           int32
	Enter, Leave float32
	// Fade and CellularFade are what the signal and cellular columns lack of 1, so 0 is a full link.
	Fade, CellularFade float32
}

// Vehicle carries one tablet, which serves all its seats. Its contacts are in order of time and never overlap.
type Vehicle struct {
	Name       string
	RouteKnown bool
	Contacts   []Contact
	// Line may be empty. Aboard names the vehicle of which this is a further tablet, if it is one.
	Line, Aboard string `cbor:"-"`
	// Paths are its rides, in order of time and in straight lines between fixes. Load leaves them to LoadPaths.
	Paths [][]Fix `cbor:"-"`
}

// View is one passenger's playing of one title.
type View struct {
	Name                          string
	Vehicle, Title, First, Chunks int32
	// Seat counts from 0 in each vehicle. A vehicle's seats play at once.
	Seat  int32 `cbor:"-"`
	Start float64
}

// Period is the traffic and viewing of history/ or live/. Views are in order of their start.
type Period struct {
	Vehicles []Vehicle
	Views    []View
}

// EventKind is the event column of live/events.csv.
type EventKind string

// The events that a run can hold.
const (
	APDown     EventKind = "ap_down"
	APUp       EventKind = "ap_up"
	APWiped    EventKind = "ap_wiped"
	Backhaul   EventKind = "backhaul"
	Corrupt    EventKind = "corrupt"
	OriginDown EventKind = "origin_down"
	OriginUp   EventKind = "origin_up"
	Republish  EventKind = "republish"
	Release    EventKind = "release"
)

// Event is a row of live/events.csv. Target is the index of an access point, an origin node or a title.
type Event struct {
	At     float64
	Kind   EventKind
	Target int32
	Value  float64
}

// City is all of a scenario that the planner may know.
type City struct {
	Physics
	Nodes     []Node
	Roads     []Road
	APs       []AP
	Districts []string
	Titles    []Title
	History   Period
	// Announcements are what the operator said a day ahead.
	Announcements []Announcement

	rows []int32 // see Row
}

// Live is the run that is scored. Events are in order of time.
type Live struct {
	Period
	Events []Event
}
