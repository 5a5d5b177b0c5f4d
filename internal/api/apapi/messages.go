// Package apapi is the protocol that an access point speaks to tablets and to its peers, and
// the clients for it. docs/protocol.md describes it.
package apapi

import (
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Paths. Those under /v1/peer/ need an access point's credential.
const (
	PathHello        = "/v1/hello"
	PathAlive        = "/v1/alive"
	PathChunks       = "/v1/chunks/" // then TRACK/INDEX
	PathStage        = "/v1/stage"
	PathGuide        = "/v1/guide"
	PathAtlas        = "/v1/atlas"
	PathBlobs        = "/v1/blobs/" // then the SHA-256 in hexadecimal
	PathLookup       = "/v1/lookup"
	PathPeerChunks   = "/v1/peer/chunks/"
	PathManifest     = "/v1/manifest"
	PathPeerRelay    = "/v1/peer/relay/"    // then TRACK/INDEX
	PathPeerManifest = "/v1/peer/manifest/" // then TRACK/0
	PathPeerStage    = "/v1/peer/stage"
)

// Limits on messages.
const (
	MaxLooks        = 16
	MaxRequestBytes = 8 << 10
	// MaxManifestBytes holds the hashes of a day in nine renditions, which is more than a title can have files.
	MaxManifestBytes = 8 << 20
	MaxBlobBytes     = 512 << 20
	maxAnswerBytes   = 8 << 20
)

// Hello opens a contact, or looks again within one.
type Hello struct {
	// Tablet is a random number that the tablet keeps for one trip.
	Tablet bidding.Tablet
	// Record is the placement that the tablet works under, if it knows one.
	Record *placement.Record
	// Proof shows which share Record gives this access point. With it, one that has missed the news
	// can switch even if it never prepared that placement. It is optional.
	Proof placement.Proof
	Looks []bidding.Look
	// Pass is the originapi.Pass of the view that looks. Without one, the access point has to ask the origin.
	Pass []byte `cbor:",omitempty"`
	// Views are those that have ended since the tablet's last Welcome. The planner learns from them.
	Views []View
	// Report, if one is due, is passed on to the origin.
	Report *experience.Report `cbor:",omitempty"`
	// Awaited has the IDs of earlier reports, which the tablet keeps until it hears that the leader has them.
	Awaited []uint64 `cbor:",omitempty"`
	// CheckIn is passed on too, with the name in the tablet's credential.
	CheckIn *device.CheckIn `cbor:",omitempty"`
	// Settings are the central ones that the tablet has.
	Settings device.Stamp `cbor:",omitzero"`
	// List is the version of the tablet's list of what is withheld.
	List withheld.Version `cbor:",omitzero"`
}

// View is what a passenger played of one track.
type View struct {
	Track  chunk.TrackID
	First  int32
	Chunks int32
	// Stock is roughly how many bytes of the origin's list the tablet had in its own stock.
	Stock int64 `cbor:",omitempty"`
}

// Standing says which placement an answer was given under.
type Standing struct {
	// Number is the access point's placement. It is below the tablet's if the access point could
	// not switch, and then the answer has no placed copies.
	Number placement.Number
	// Record is set if Number is above the tablet's. The tablet must verify it and move to it
	// before it uses any placed copies of the answer.
	Record *placement.Record
}

// Welcome answers a Hello.
type Welcome struct {
	// AP is the access point's index, or -1 if it has never heard from the origin.
	AP int32
	Standing
	// Offers has one entry for each Look.
	Offers []bidding.Offer
	// List is the version of the access point's list of what is withheld. It is zero if it has none.
	List      withheld.Version `cbor:",omitzero"`
	ListEpoch withheld.Epoch   `cbor:",omitzero"`
	// CutOff says that it does not hear the origin, so that list may lack any change.
	CutOff bool `cbor:",omitzero"`
	// Reports answers for the Hello's Report and Awaited. Release 6 takes each report, and says nothing.
	Reports *experience.Custody `cbor:",omitempty"`
	// CheckedIn says that the Hello's CheckIn is on its way.
	CheckedIn bool `cbor:",omitzero"`
	// Settings has the tablets' central ones, if they replace the Hello's.
	Settings *trust.Signed `cbor:",omitempty"`
	// PulseMs is the time that the tablet should leave between its pings while it waits for nothing.
	PulseMs uint16 `cbor:",omitzero"`
	// WantsManifest asks for the SignedManifest of the tracks looked at. The origin may be gone, and then nothing of
	// them can be relayed without it. Its look-up is also a pass, for a connection that has shown none.
	WantsManifest bool `cbor:",omitzero"`
	// Leases says that the origin grants them.
	Leases bool `cbor:",omitzero"`
}

// A SignedManifest is a manifest, with the origin's answer to a look-up that names it.
type SignedManifest struct {
	Lookup, Manifest []byte
}

// Ask is a request for a chunk.
type Ask struct {
	Tablet  bidding.Tablet
	Record  *placement.Record
	Request bidding.Request
	// Size is the whole chunk's. With it, an access point that has yet to learn the track can give its
	// verdict on a relay at once. It is optional.
	Size int32
}

// Stage is a staging request, from a tablet or forwarded for one.
type Stage struct {
	Tablet  bidding.Tablet
	Staging bidding.Staging
	// Via is the access point that forwarded it.
	Via *int32 `cbor:",omitempty"`
}
