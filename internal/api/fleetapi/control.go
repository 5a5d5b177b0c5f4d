package fleetapi

import (
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/withheld"
)

// StatusNotRegistered refuses the stream of an access point whose credential is good. It then asks at PathAccess.
const StatusNotRegistered = http.StatusConflict

// Paths for access points. Bodies are CBOR.
const (
	// PathSelf answers GET with the caller's index.
	PathSelf = "/v1/agent/self"
	// PathStream takes a POST ?address=HOST:PORT that never ends: Beat frames up, and News frames down.
	// With &cluster=NUMBER, any other cluster refuses it.
	PathStream = "/v1/agent/stream"
	// PathAccess answers a POST of a withheld.Version with the News that says who may be let in. An access point of
	// aa21c153 posts a trust.ListVersion to PathFormerAccess.
	PathAccess       = "/v1/agent/admission"
	PathFormerAccess = "/v1/agent/access"
	// PathHolders answers GET, with the digest of the active track table after it, with an encoded whereabouts.Sample.
	PathHolders = "/v1/agent/holders/"
	// PathDirectory answers GET, with a page number after it, with a Page.
	PathDirectory = "/v1/agent/directory/"
)

// HeaderLineup has a map's whereabouts.Lineup. A request at PathHolders that has the active placement's gets a 204.
const HeaderLineup = "Roadside-Lineup"

// PathOutlook answers a viewer's GET with an Outlook, as CBOR.
const PathOutlook = "/v1/outlook"

// PageSize is the number of access points on one Page.
const PageSize = 256

// MaxBases is the most Bases of one Beat that are looked at: nothing, and the tables of an order's three parts.
const MaxBases = 4

// MaxObserved is the most contacts, views, visits or reports in one Beat.
const MaxObserved = 256

// ReportsPerSecond is the most of tablets' reports that a node takes from an access point, beyond a burst.
const ReportsPerSecond = 30

// Beat is what an agent sends, at least every duty.HeartbeatSeconds.
type Beat struct {
	Report duty.Report `cbor:"1,keyasint"`
	Load   flow.Load   `cbor:"2,keyasint,omitzero"`
	// Key 3 was a late share that did not age.
	Contacts []Contact    `cbor:"4,keyasint,omitempty"`
	Views    []apapi.View `cbor:"5,keyasint,omitempty"`
	// Want names a track table that it needs before it can take its order.
	Want placement.Digest `cbor:"6,keyasint,omitzero"`
	// Bases goes with Want, and names tables that a patch may build on. The zero digest stands for nothing.
	// With none at all, the table must come whole.
	Bases []placement.Digest `cbor:"13,keyasint,omitempty"`
	// Key 7 was the version of a list that could only be replaced whole.
	// FillRate is the bytes a second at which placed copies have just come in. Load counts only viewers.
	FillRate float32 `cbor:"8,keyasint,omitzero"`
	Service  Service `cbor:"9,keyasint,omitzero"`
	// Revocations is the version of the list whose changes it wants, or zero for the whole list. It is in a
	// stream's first Beat, and in those after it has changed.
	Revocations *trust.ListVersion `cbor:"12,keyasint,omitempty"`
	// List is the version of the list of what is withheld that is in force and saved, and WantsList that whose changes it wants,
	// or zero for the whole list. Each is in a stream's first Beat, and in those after it has changed.
	List      *withheld.Version `cbor:"71,keyasint,omitempty"`
	WantsList *withheld.Version `cbor:"72,keyasint,omitempty"`
	ListEpoch withheld.Epoch    `cbor:"73,keyasint,omitempty"`
	// ListRefused comes with a List whose disk fails, so that no later one is worth waiting for.
	ListRefused bool `cbor:"74,keyasint,omitempty"`
	// Visits has the track of each tablet that has come since the last Beat.
	Visits []chunk.TrackID `cbor:"24,keyasint,omitempty"`
	// Reports are tablets' word on what passengers get.
	Reports []experience.Report `cbor:"25,keyasint,omitempty"`
	// Version is the access point's software. It is in a stream's first Beat.
	Version string `cbor:"26,keyasint,omitempty"`
	// Protocol goes with Version. It is 0 from release aa21c153.
	Protocol int `cbor:"27,keyasint,omitzero"`
	// Settings are those in force. They are in a stream's first Beat, and in those after a change.
	Settings *device.Stamp `cbor:"60,keyasint,omitempty"`
	// CheckIns are those of tablets.
	CheckIns []device.Contact `cbor:"61,keyasint,omitempty"`
	// Question shows that the frame is an Asking, and no Beat at all.
	Question *Question `cbor:"40,keyasint,omitempty"`
}

// Asking is a frame that an agent may send between its Beats, once the node has told it a GuideShare.
type Asking struct {
	Question Question `cbor:"40,keyasint"`
}

// Question asks for a guide.
type Question struct {
	_  struct{} `cbor:",toarray"`
	ID uint32
	// Ask is an encoded guide.Ask. Without one, this is the echo of the Reply with that ID.
	Ask []byte
	// Share is the GuideShare under which it was passed on.
	Share float32
}

// Reply answers a Question.
type Reply struct {
	_  struct{} `cbor:",toarray"`
	ID uint32
	// Answer is an encoded guide.Answer, or empty for a refusal.
	Answer []byte
	// Echo asks for an echo at once, by which the node times its answers.
	Echo bool
}

// Service is what an access point has lately done for passengers.
type Service struct {
	// Tablets is the mean number in range over the last half minute, watching or not.
	Tablets float32 `cbor:"1,keyasint,omitzero"`
	// Asked counts the requests for chunks in the last minute, and Late those that the links could not meet in time.
	Asked float32 `cbor:"2,keyasint,omitzero"`
	Late  float32 `cbor:"3,keyasint,omitzero"`
	// Radio and Backhaul are the shares of each link that viewers used in the last half minute.
	Radio    float32 `cbor:"4,keyasint,omitzero"`
	Backhaul float32 `cbor:"5,keyasint,omitzero"`
	// Packets is what it has found of its backhaul.
	Packets PacketLimit `cbor:"6,keyasint,omitzero"`
	// LateByBackhaul is the part of Late for which the backhaul had no time.
	LateByBackhaul float32 `cbor:"7,keyasint,omitzero"`
	// Sent counts the bytes of chunks that tablets were sent since the process began, and Hit those of them that were placed here.
	Sent int64 `cbor:"8,keyasint,omitzero"`
	Hit  int64 `cbor:"9,keyasint,omitzero"`
	// Run is a random number for that process, and Uptime the seconds since it began. Release 6 tells neither.
	Run    uint64  `cbor:"10,keyasint,omitzero"`
	Uptime float64 `cbor:"11,keyasint,omitzero"`
	// Link is what it has found of its use to neighbours.
	Link neighbour.Link `cbor:"30,keyasint,omitzero"`
}

// LateShare is 0 if nothing was asked.
func (s Service) LateShare() float32 { return s.Late / max(s.Asked, 1) }

// Contact is one tablet's time in range.
type Contact struct {
	_ struct{} `cbor:",toarray"`
	// Trip is the random number that a tablet keeps for one trip. The origin joins contacts into
	// journeys by it, in memory, and never stores it.
	Trip uint64
	// Enter and Leave are in seconds before the Beat was sent.
	Enter, Leave float32
}

// News is what an origin node sends an agent. It answers every Beat, so that silence means
// failure, and has only the fields that changed. Released programs give keys 2 and 3 other meanings.
type News struct {
	Order *duty.Order `cbor:"1,keyasint,omitempty"`
	// Pages has the version of each page of the directory.
	Pages []uint32 `cbor:"4,keyasint,omitempty"`
	// Table is the track table that the agent wants: whole, or as a patch on one of its Bases.
	Table PackedTable `cbor:"5,keyasint,omitempty"`
	// Revocations is what the agent lacks of the list. One that has not said what it wants gets it whole at each change.
	Revocations *trust.RevocationList `cbor:"6,keyasint,omitempty"`
	// OpenCatalogue says whether anyone may watch. A stream's first News has it.
	OpenCatalogue *bool `cbor:"16,keyasint,omitempty"`
	// Passes is in a stream's first News, after a purge, and otherwise once a minute.
	Passes *originapi.PassTerms `cbor:"17,keyasint,omitempty"`
	// Purges come with Passes: all that the node knows with the first, and then those that are new.
	Purges []originapi.Purge `cbor:"70,keyasint,omitempty"`
	// List is the version of the node's list of what is withheld, and Withheld what the agent lacks of that.
	List      *withheld.Version `cbor:"71,keyasint,omitempty"`
	ListEpoch withheld.Epoch    `cbor:"73,keyasint,omitempty"`
	Withheld  originapi.Parts   `cbor:"72,keyasint,omitempty"`
	// Servers replaces the list of the addresses of the nodes that only serve.
	Servers *[]string `cbor:"50,keyasint,omitzero"`
	// Atlas names the blob by which tablets turn routes into access points.
	Atlas placement.Digest `cbor:"20,keyasint,omitzero"`
	// Hot replaces the list of the tracks to prefetch. Each stream is sent it, and then its changes.
	Hot *[]demand.Hot `cbor:"24,keyasint,omitempty"`
	// Settings is in a stream's first News, and in those after a change.
	Settings *Told `cbor:"60,keyasint,omitempty"`
	// Counted has the IDs of tablets' reports that the leader has taken over. The agent sends the others again.
	Counted []uint64 `cbor:"25,keyasint,omitempty"`
	// Confirms is in a stream's first News. A node of release 6 confirms no report.
	Confirms bool `cbor:"26,keyasint,omitzero"`
	// Reply comes in News of its own, with at most a GuideShare beside it.
	Reply *Reply `cbor:"40,keyasint,omitempty"`
	// GuideShare is the share of its tablets' questions that the access point is to pass on. A stream's first News has it.
	GuideShare float32 `cbor:"41,keyasint,omitzero"`
}

// Peer says how to reach an access point. Address is empty if it has never connected.
type Peer struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Address string
}

// Page is the part of the directory that begins at an index of PageSize times its number.
type Page struct {
	Version uint32
	Peers   []Peer
	// Links has one for each of Peers. An origin of aa21c153 gives none.
	Links []neighbour.Link `cbor:",omitempty"`
}

// Link gives that of a row, or the zero one.
func (p *Page) Link(row int) neighbour.Link {
	if row >= len(p.Links) {
		return neighbour.Link{}
	}
	return p.Links[row]
}

// Outlook names what the origin guides tablets by. The record names the placement's blob.
type Outlook struct {
	// Record is nil before the first placement.
	Record *placement.Record
	// Model names the blob of the flow model, and is zero if there is none.
	Model placement.Digest
	// Ration is as in CellularMonth.
	Ration float64 `cbor:",omitempty"`
}

// VerifyRecord checks that the origin signed an activation record.
func VerifyRecord(bundle *trust.Bundle, record *placement.Record) error {
	if _, err := bundle.Verify(trust.DomainPlacement, trust.Signed{Payload: record.Message(), Signature: record.Signature}); err != nil {
		return fmt.Errorf("the record of placement %s: %w", record.Number, err)
	}
	return nil
}
