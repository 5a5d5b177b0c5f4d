// Package originapi is the origin's HTTP API for titles, bytes and credentials: its paths, its
// types, and a client that fails over between nodes.
package originapi

import (
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Paths for viewers, and the one at which anyone may enrol. Those that end in a slash take a hash or a track ID after it.
const (
	PathChunks = "/v1/chunks/" // GET, with ranges
	PathBlobs  = "/v1/blobs/"  // GET, with ranges: manifests, placements and flow models
	PathTracks = "/v1/tracks/" // GET: the track's own encoding or, with /INDEX after the ID, one title.Chunk as CBOR
	PathLookup = "/v1/lookup"  // GET ?name=&nonce=: a signed Lookup, as CBOR
	PathEnrol  = "/v1/enrol"   // POST Enrolment
)

// PathGuide answers an access point's POST of a guide.Ask with a guide.Answer, both as CBOR.
const PathGuide = "/v1/agent/guide"

// Paths for operators. Bodies are JSON, but for an upload, which is a blob batch, and the backup.
const (
	PathMissing   = "/v1/missing"               // POST hashes
	PathUpload    = "/v1/upload"                // POST
	PathTitles    = "/v1/titles"                // GET
	PathTitle     = "/v1/title"                 // GET ?name=
	PathCommit    = "/v1/title/commit"          // POST Commit
	PathWithdraw  = "/v1/title/withdraw"        // POST Change
	PathPurge     = "/v1/title/purge"           // POST PurgeRequest
	PathSweep     = "/v1/sweep"                 // POST
	PathTokens    = "/v1/credentials/tokens"    // POST TokenRequest
	PathRevoke    = "/v1/credentials/revoke"    // POST Subject
	PathReinstate = "/v1/credentials/reinstate" // POST trust.RevocationList, as CBOR
	PathNodes     = "/v1/nodes"                 // GET
	PathBackup    = "/v1/backup"                // GET; POST WholeBackup
	PathOpenAPI   = "/v1/openapi.json"          // GET
	PathMetrics   = "/metrics"                  // GET, in Prometheus's format
)

// State says whether a title can be played.
type State string

// The states of a title.
const (
	Live      State = "live"
	Withdrawn State = "withdrawn"
	Unknown   State = "unknown" // never published, or purged
)

// Title is an entry of the catalogue: a name and its current version.
type Title struct {
	Name     string     `json:"name"`
	State    State      `json:"state"`
	Version  uint64     `json:"version"`
	Manifest title.Hash `json:"manifest,omitzero"`
	// Held is set for a title that is Withdrawn by what a restore had lost, until an operator decides. Hold has all the reasons.
	Held Held          `json:"held,omitempty"`
	Hold withheld.Hold `json:"-" cbor:",omitempty"`
	// TakenDown is set for a title that a restore has lost, if it had been withdrawn or purged. Only the entry of one title has it.
	TakenDown bool `json:"taken_down,omitempty" cbor:"-"`
	// Forecast is the publisher's forecast of the title's popularity, relative to the others'.
	Forecast float64 `json:"forecast"`
	// ForecastOverride is what an operator has set in its place, if anything. Only the list of all titles has it.
	ForecastOverride *float64  `json:"forecast_override,omitempty" cbor:"-"`
	Chunks           int       `json:"chunks"`
	Bytes            int64     `json:"bytes"`
	Published        time.Time `json:"published,omitzero"`
	// From and Until bound the times at which a view may begin, unless they are zero.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Source is a digest of what the version was encoded from, if a publisher encoded it. Stamp is one of the
	// sizes and times of its files, if it came in a list. Both are the publisher's own, and spare it work.
	Source title.Hash `json:"source,omitzero"`
	Stamp  title.Hash `json:"stamp,omitzero"`
	// Changes counts the entry's changes. A change names the count that it expects, so that a
	// request which was delayed or repeated can't undo a later one.
	Changes uint64 `json:"changes"`
	// Stamps are the origin's own note of the last change of each term. An earlier release left none.
	Stamps *withheld.Stamps `json:"-" cbor:",omitempty"`
	// WithdrawalAt, Debut and Recalls are as in a withheld.Title.
	WithdrawalAt int64           `json:"-" cbor:",omitempty"`
	Debut        withheld.Stamp  `json:"-" cbor:",omitzero"`
	Recalls      []withheld.Word `json:"-" cbor:",omitempty"`
}

// ForecastInUse gives the operator's forecast, or else the publisher's.
func (t Title) ForecastInUse() float64 {
	if t.ForecastOverride != nil {
		return *t.ForecastOverride
	}
	return t.Forecast
}

// Change names the entry that a request changes.
type Change struct {
	Name    string `json:"name" wire:"required"`
	Changes uint64 `json:"changes"`
}

// TitleName gives that of the title which is changed.
func (c Change) TitleName() string { return c.Name }

// PurgeRequest purges a title.
type PurgeRequest struct {
	Change
	// Unrecorded says that a name which a restored origin has no record of is right, and is no secret.
	Unrecorded bool `json:"unrecorded,omitempty"`
	// Held says that the title is held, and is to go all the same. Any other purge passes over its film.
	Held bool `json:"held,omitempty"`
}

// Commit makes a draft manifest, whose chunks are uploaded, the current version of its title.
type Commit struct {
	Change
	Licence
	Draft    []byte  `json:"draft"`
	Forecast float64 `json:"forecast"`
	// Source and Stamp go into the Title.
	Source title.Hash `json:"source,omitzero"`
	Stamp  title.Hash `json:"stamp,omitzero"`
	// RemakeOf is the live version's manifest, if the draft is only that film with more tracks. It then opens nothing: a
	// withdrawal or a purge that a restore has lost holds for it too.
	RemakeOf title.Hash `json:"remake_of,omitzero"`
}

// Subject names the holder of a credential.
type Subject struct {
	Role trust.Role `json:"role"`
	Name string     `json:"name"`
}

// Revoked answers a revocation.
type Revoked struct {
	Subject
	// Unknown is set if the origin had no record of a credential or token of that name. It is revoked all the
	// same, since a restore or "credentials issue" leaves some off the record.
	Unknown bool `json:"unknown,omitempty"`
}

// TokenRequest asks for one enrolment token for each name.
type TokenRequest struct {
	Role  trust.Role `json:"role"`
	Names []string   `json:"names"`
	// Replace voids the names' unused tokens.
	Replace bool `json:"replace,omitempty"`
}

// Enrolment exchanges a token for a certificate.
type Enrolment struct {
	Token     trust.Token `json:"token"`
	PublicKey []byte      `json:"public_key"`
}

// Node is the state of one origin node.
type Node struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Problem says why the node is not serving, and is empty if it is.
	Problem string `json:"problem,omitempty"`
	// Healed is whether the node holds all that the catalogue names, as far as it has checked.
	Healed bool `json:"healed"`
	// Checking means that it can't say so yet, since it is still reading its packs' tables.
	Checking bool `json:"checking,omitempty"`
	// Missing counts the objects that it lacks and could not get from a peer.
	Missing int `json:"missing"`
	// Unswept says why it can't delete all that has been purged, if it can't.
	Unswept string `json:"unswept,omitempty"`
	// Keys is the trust.Bundle.KeysID of its key file, and KeyStep how far that has been rotated.
	Keys    string     `json:"keys,omitempty"`
	KeyStep trust.Step `json:"key_step,omitempty"`
	// Protocol rises with each release that stores something which earlier nodes can't read.
	Protocol int `json:"protocol,omitempty"`
	// LongestLease is the most seconds that it allows a lease.
	LongestLease float64 `json:"longest_lease,omitempty"`
}

// Snapshot is the origin's metadata at one moment, and the objects that it names.
type Snapshot struct {
	Era              uint32
	Records          []Record
	Manifests, Blobs []title.Hash
	// FoundedAt is the cluster's stamp, in Unix milliseconds, which that of a restored one must pass.
	FoundedAt int64 `cbor:",omitempty"`
}

// Record is a key of the replicated metadata.
type Record struct {
	Key, Value []byte
}
