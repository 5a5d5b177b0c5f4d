package fleetapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
)

// Status is the state of the whole system, without the list of access points.
type Status struct {
	Time time.Time `json:"time"`
	// State is what Summarise gives for the rest.
	State      Headline   `json:"state"`
	Origins    []Origin   `json:"origins"`
	Fleet      Fleet      `json:"fleet"`
	Passengers Passengers `json:"passengers"`
	Cellular   Cellular   `json:"cellular"`
	Events     Events     `json:"events"`
	// Titles counts the titles in the catalogue, and Unplaced those that wait for their first copies.
	// These play from the origin.
	Titles   int `json:"titles"`
	Unplaced int `json:"unplaced_titles"`
	// NoLastResort has the titles that need a last resort and have none, by the cause.
	NoLastResort []Lack `json:"no_last_resort,omitempty"`
	// HeldTitles has those that what a restore had lost keeps withdrawn, until an operator decides.
	HeldTitles []HeldTitles `json:"held_titles,omitempty"`
	// Catalogue changes whenever the set of those titles' versions does.
	Catalogue string `json:"catalogue"`
	// Held is true while an operator holds new titles back from planning.
	Held bool `json:"held"`
	// Settled is true when there is nothing to plan or roll out, and every reachable access point
	// serves the active placement.
	Settled bool `json:"settled"`
	// Planning is true while the leader computes a placement.
	Planning bool `json:"planning"`
	// DeferredBytes estimates what the newest plan has left to later idle hours, to keep its deadline.
	DeferredBytes int64 `json:"deferred_bytes"`
	// Problem says why the origin cannot do what it should, if it cannot.
	Problem string `json:"problem,omitempty"`
	// HistoryProblem says which nodes can't keep the history, and why. It costs nothing else.
	HistoryProblem string `json:"history_problem,omitempty"`
	// Trial is true for a restore for practice.
	Trial bool `json:"trial,omitzero"`
	// Awaited names the access points that a restored origin has not heard, while it waits for most and opens no title.
	Awaited []string `json:"awaited,omitempty"`

	Active  *Placement `json:"active"`
	Pending *Placement `json:"pending"`
	Release *Release   `json:"release"`
	Rollout *Rollout   `json:"rollout"`
	Repair  *Repair    `json:"repair"`
	// Earlier lists the placements that a rollback can go back to, newest first.
	Earlier []Placement `json:"earlier"`
}

// Origin is one origin node.
type Origin struct {
	Name   string `json:"name"`
	URL    string `json:"url"`
	Leader bool   `json:"leader"`
	Up     bool   `json:"up"`
	// ServesOnly is set for a node with no vote. One that has stopped is soon left out.
	ServesOnly bool `json:"serves_only,omitzero"`
	// APs counts the access points that it looks after.
	APs int `json:"aps"`
	// Version is its software, and is empty for a release that doesn't say.
	Version string `json:"version"`
}

// Fleet sums up the access points.
type Fleet struct {
	Total        int `json:"total"`
	Up           int `json:"up"`
	Down         int `json:"down"`
	Away         int `json:"away"`
	New          int `json:"new"`
	Retired      int `json:"retired"`
	Reconnecting int `json:"reconnecting"`
	// Switched counts the access points that are up and serve the active placement.
	Switched int `json:"switched"`
	// Frozen has those that are up and take no orders, as with a read-only disk. Nothing waits for them.
	Frozen Named `json:"frozen,omitzero"`
	// Flapping has those that keep dropping out and coming back. Their short silences are not repaired.
	Flapping Named `json:"flapping,omitzero"`
	// DiskFails has those that are up, and whose disks hang or fail their reads or writes.
	DiskFails Named `json:"disk_fails,omitzero"`
	// SmallPackets has those that are up, and work in small packets since their backhauls drop large ones. No size helps the PacketsLost.
	SmallPackets Named `json:"small_packets,omitzero"`
	PacketsLost  Named `json:"packets_lost,omitzero"`
	// Neighbours has those that are up, and of less use to their neighbours than they could be, by the reason.
	Neighbours map[NeighbourFault]Named `json:"neighbours,omitempty"`
	// Uncovered has, once all is settled, those that are announced as away, and without which early chunks are short of their targets.
	Uncovered Named `json:"uncovered,omitzero"`
	// DiskDisagrees has those that say another size of disk than they are registered with. Plans go by the less.
	DiskDisagrees Named `json:"disk_disagrees,omitzero"`
	// Versions counts those that are up, by their software. A release that doesn't say counts as "unknown".
	Versions map[string]int `json:"versions"`
	// Load holds the means over the access points that are up, except that Tablets and Requests are
	// sums and LateShare is of all the requests.
	Load Load `json:"load"`
}

// Health is what the leader knows of an access point.
type Health string

// The states of an access point.
const (
	HealthNew     Health = "new" // registered, and never heard from
	HealthUp      Health = "up"
	HealthDown    Health = "down"
	HealthRetired Health = "retired"
	// HealthReconnecting is one whose origin node or leader has just changed. It counts as it did before.
	HealthReconnecting Health = "reconnecting"
	// HealthAway is one that is down within the time that an operator has announced.
	HealthAway Health = "away"
)

// IsDark reports an access point that is down, announced or not.
func (h Health) IsDark() bool { return h == HealthDown || h == HealthAway }

// Load is an access point's recent work. The shares are fractions of 1.
type Load struct {
	Radio float64 `json:"radio"`
	// Backhaul is the share in use, for viewers and for filling, and Fill the part of that for filling.
	Backhaul float64 `json:"backhaul"`
	Fill     float64 `json:"fill"`
	// Tablets is the mean number in range over the last half minute, watching or not.
	Tablets int `json:"tablets"`
	// Requests counts the chunks asked of it in the last minute, and LateShare is the share of them
	// that it could not deliver in time.
	Requests  int     `json:"requests"`
	LateShare float64 `json:"late_share"`
}

// Site is what an operator says of an access point.
type Site struct {
	Name         string  `json:"name" wire:"required"`
	Lon          float64 `json:"lon" wire:"required"`
	Lat          float64 `json:"lat" wire:"required"`
	District     string  `json:"district"`
	StorageGB    float64 `json:"storage_gb"`
	BackhaulMbps float64 `json:"backhaul_mbps"`
}

// AP is one access point.
type AP struct {
	Index int32 `json:"index"`
	Site
	Health Health `json:"health"`
	// Revoked is set for one that has been shut out, and has not enrolled again.
	Revoked bool `json:"revoked,omitzero"`
	// DiskGB is the size that plans go by: the less of the registered StorageGB and OwnStorageGB, which is what it says itself.
	DiskGB        float64 `json:"disk_gb,omitzero"`
	OwnStorageGB  float64 `json:"own_storage_gb,omitzero"`
	DiskDisagrees bool    `json:"disk_disagrees,omitzero"`
	// Origin names the origin node that looks after it.
	Origin string `json:"origin,omitempty"`
	// Placement is the number of the placement that it serves.
	Placement string `json:"placement,omitempty"`
	// MissingBytes is what it has yet to fill.
	MissingBytes int64 `json:"missing_bytes"`
	Load         Load  `json:"load"`
	// Version is its software, as it last said.
	Version string `json:"version,omitempty"`
	// BackhaulFault says in words what it has found wrong with its link.
	BackhaulFault string `json:"backhaul_fault,omitempty"`
	// UplinkMbps is what it has measured that it can send to neighbours, and NeighbourFault why they have less of it than they could.
	UplinkMbps     float64        `json:"uplink_mbps,omitzero"`
	NeighbourFault NeighbourFault `json:"neighbour_fault,omitempty"`
	// RadioFault is "quiet" or "slow", by what tablets say. RadioMbps is the best that one has lately had from it.
	RadioFault string  `json:"radio_fault,omitempty"`
	RadioMbps  float64 `json:"radio_mbps,omitzero"`
}

// Placement describes one placement.
type Placement struct {
	// Number is "era.serial".
	Number string `json:"number"`
	// Reason says why it was made, such as "plan", "release", "repair" or "rollback".
	Reason string `json:"reason"`
	Digest string `json:"digest"`
	// Tracks is left out for an earlier placement.
	Tracks int `json:"tracks,omitzero"`
	// Bytes estimates the size of all the copies that it requires.
	Bytes int64 `json:"bytes"`
	// Since is when it became pending or active.
	Since time.Time `json:"since"`
	// GivenUp is what superseding dropped from it.
	GivenUp GivenUp `json:"given_up"`
}

// Release is the progress of a plan, from its first placement to its last. It lasts through any repairs in between.
type Release struct {
	// Reason is "release" for a change to the catalogue, or else "plan", "rest" or "rollback".
	Reason string `json:"reason"`
	// Link is the one that is pending or comes next, from 1, of about Links.
	Link        int       `json:"link"`
	Links       int       `json:"links"`
	SecondsLeft float64   `json:"seconds_left"`
	Deadline    time.Time `json:"deadline,omitzero"`
	// Of its new titles, the active placement has the Placed, and the pending one brings the Filling.
	Placed  Named `json:"placed"`
	Filling Named `json:"filling"`
	Waiting Named `json:"waiting"`
}

// NewTitles counts the release's new titles.
func (r *Release) NewTitles() int { return r.Placed.Count + r.Filling.Count + r.Waiting.Count }

// Named counts some titles or access points, and names the first few.
type Named struct {
	Count int      `json:"count"`
	Names []string `json:"names,omitempty"`
}

// Add counts one more.
func (t *Named) Add(name string) {
	const named = 12 // A night has 1,500, and the page asks every second.
	t.Count++
	if len(t.Names) < named {
		t.Names = append(t.Names, name)
	}
}

// Without still counts the titles under embargo, and leaves out their names.
func (t *Named) Without(embargoed map[string]bool) Named {
	return Named{Count: t.Count, Names: slices.DeleteFunc(slices.Clone(t.Names), func(name string) bool { return embargoed[name] })}
}

func (t *Named) String() string {
	listed := strings.Join(t.Names, ", ")
	if t.Count > 0 && len(t.Names) == 0 {
		return fmt.Sprintf("%d under embargo", t.Count)
	}
	if t.Count > len(t.Names) {
		return fmt.Sprintf("%s and %d more", listed, t.Count-len(t.Names))
	}
	return listed
}

// HeldTitles are those of one kind.
type HeldTitles struct {
	As     originapi.Held `json:"as"`
	Titles Named          `json:"titles"`
}

// Lack is titles that have no last resort for one cause.
type Lack struct {
	Cause  string `json:"cause"`
	Titles Named  `json:"titles"`
}

// Rollout is the progress of the pending placement.
type Rollout struct {
	// Link is its place in a chain of about Links placements, from 1. A lone placement is 1 of 1.
	Link  int `json:"link"`
	Links int `json:"links"`
	// Ready of the Required access points have verified their share.
	Ready    int `json:"ready"`
	Required int `json:"required"`
	// BytesLeft of Bytes are yet to be filled for this link.
	Bytes     int64 `json:"bytes"`
	BytesLeft int64 `json:"bytes_left"`
	// SecondsLeft estimates the time to the end of the chain.
	SecondsLeft float64 `json:"seconds_left"`
	// Deadline is when the chain is to have ended. The first placement, a rollback and a repair by itself have none.
	Deadline time.Time `json:"deadline,omitzero"`
	// WaitingFor lists the access points with the most time left, at most 20.
	WaitingFor []Straggler `json:"waiting_for"`
	// GivenUp is what superseding has dropped so far. A later placement makes it good.
	GivenUp GivenUp `json:"given_up"`
}

// Straggler is an access point that holds up a rollout.
type Straggler struct {
	Name        string  `json:"name"`
	Reason      string  `json:"reason"`
	BytesLeft   int64   `json:"bytes_left"`
	SecondsLeft float64 `json:"seconds_left"`
}

// GivenUp sums the requirements that were dropped so that a rollout could end.
type GivenUp struct {
	APs   int   `json:"aps"`
	Bytes int64 `json:"bytes"`
}

// Repair is the state of the copies that went with unreachable access points.
type Repair struct {
	// Stage is the part that is being repaired or waited for.
	Stage string    `json:"stage"`
	Since time.Time `json:"since,omitzero"`
	// LostAPs counts the access points whose copies are lost, and LostBytes those copies. RefillingAPs
	// of them are up, as after a wiped disk, and the rest are unreachable or retired.
	RefillingAPs int   `json:"refilling_aps"`
	LostAPs      int   `json:"lost_aps"`
	LostBytes    int64 `json:"lost_bytes"`
	// AtTargets says that the others hold enough of every chunk, so that nothing has to be copied.
	AtTargets bool `json:"at_targets"`
	// GraceSecondsLeft is how much longer the bulk waits for power to return.
	GraceSecondsLeft float64 `json:"grace_seconds_left"`
	// ShortfallBytes is what the remaining disks have no room for.
	ShortfallBytes int64 `json:"shortfall_bytes"`
	// Once the bulk has ended, ExemptCopies of ExemptBytes are also short of their targets. Every access point has
	// those chunks but some of the Exempt, which are slow, stalled or too small.
	ExemptCopies int64 `json:"exempt_copies"`
	ExemptBytes  int64 `json:"exempt_bytes"`
	Exempt       Named `json:"exempt,omitzero"`
}

// Copies is where the active placement puts one title.
type Copies struct {
	Title     string        `json:"title"`
	Placement string        `json:"placement"`
	Tracks    []TrackCopies `json:"tracks"`
}

// TrackCopies is where the active placement puts one track. An access point that is down, or is
// refilling a wiped disk, counts as holding nothing.
type TrackCopies struct {
	// Track is the track's number, in decimal.
	Track string `json:"track"`
	// Playlist is the path of its media playlist, which tells a title's renditions apart.
	Playlist string `json:"playlist"`
	// ByPosition counts each chunk's copies.
	ByPosition []int32 `json:"by_position"`
	// ByAP counts the chunks on each access point, by its index.
	ByAP []int32 `json:"by_ap"`
}

// Roads is the road graph, for drawing.
type Roads struct {
	// Segments holds the two ends of each road, as lon, lat, lon, lat.
	Segments [][4]float32 `json:"segments"`
}
