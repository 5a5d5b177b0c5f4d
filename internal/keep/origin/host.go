package origin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/memory"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Mount adds a part, such as the fleet's control plane, to a node that has caught up. It adds its
// routes and metrics to the host, and returns the part's work, which must run until its context
// ends. If the node has to rejoin its cluster, it ends that context and mounts again on a new Host.
type Mount func(ctx context.Context, host *Host) (run func(context.Context) error, err error)

// Peer is one origin node.
type Peer = peer.Peer

// Order is one copy of a request for a change.
type Order = catalogue.Order

// Step says how far one transaction takes a command.
type Step = catalogue.Step

// Command is one run of an Order.
type Command = catalogue.Command

// CommandOf gives the command that Services.Once runs under a context, or nil.
func CommandOf(ctx context.Context) *Command { return catalogue.CommandOf(ctx) }

// ErrUnwritten marks a step that is sure never to be committed. Its command must return it.
var ErrUnwritten = catalogue.ErrUnwritten

// Host is what a node lends to a mounted part.
type Host struct {
	Services

	// Self is this node, and Peers all those that vote, in the same order on each.
	Self  Peer
	Peers []Peer
	// URLOf gives that of a voter, or "" for another name.
	URLOf func(name string) string
	// ServesOnly is set for a node that is not among Peers, and must not lead. Its name is its address.
	ServesOnly bool
	// PeerHTTP calls other nodes as trust.RoleOrigin.
	PeerHTTP *http.Client

	// Etcd holds the replicated metadata. Keys under "origin/" are the node's own. A backup has
	// every key without a lease. Give each call a timeout: a write that was forwarded to a leader
	// that has just died is never answered.
	Etcd *clientv3.Client
	// Era is 1 in a new cluster, and higher after each restore from backup.
	Era uint32
	// Cluster tells it from other origins with the same keys.
	Cluster withheld.Cluster
	// Dir is the node's folder, in which a mounted part may have one of its own.
	Dir string
	// Memory is as in Config.
	Memory memory.Limit

	// Mux is served with TLS, a rate limit and wire.ServerLimits. Routes are open to anyone unless
	// they are behind Guard.
	Mux   *http.ServeMux
	Guard *wire.Guard

	Authority *trust.Authority
	Metrics   *prometheus.Registry
	History   history.Sink
	Log       *slog.Logger

	Hooks
}

// Hooks are what a mounted part and the node leave for each other.
type Hooks struct {
	// BeforeBackup may be set by Mount, to save what the part has only in memory. A backup goes on if it fails.
	BeforeBackup func(context.Context) error
	// FromCity may be set by Mount, to fetch from access points a chunk that no node has. It checks the bytes.
	FromCity func(ctx context.Context, id chunk.ID, want title.Chunk) ([]byte, error)
	// Forecasts may be replaced by Mount.
	Forecasts ForecastSource
	// Stock may be set by Mount.
	Stock StockSource
	// TabletSettings may be set by Mount.
	TabletSettings *TabletSettings
	// AwaitSites may be set by Mount. It returns once every access point that is up has a version of the list of what is
	// withheld in force, and names those that have not confirmed it.
	AwaitSites func(context.Context, withheld.Version) (unconfirmed []string, err error)
	// IsRetired may be set by Mount. It reports, from memory, an access point that is out of service.
	IsRetired func(name string) bool
	// Servers is for the mounted part to fill, with the addresses of the nodes that only serve.
	Servers atomic.Pointer[[]string]
	// Sent is for the mounted part to empty. It has the bytes of the node's answers to tablets.
	Sent viewing.Tally

	// losses is nil until the first heal has ended.
	losses atomic.Pointer[duty.Losses]
}

// Services are the node's operations that a mounted part may call.
type Services interface {
	blobServices
	syncServices
	titleServices
	clockServices
	credentialServices
	upgradeServices
	commandServices
	nodeServices

	// Actions gives the entries of the audit log that come next after the one with this ID, or for "" the first.
	Actions(ctx context.Context, after string) ([]originapi.Action, error)
	// PassTerms gives, from memory, what access points judge passes by.
	PassTerms() originapi.PassTerms
	// Withheld gives the list of what is withheld.
	Withheld() *Withheld
	// Fault says what a node that has a majority still can't do, if anything.
	Fault() error
}

type blobServices interface {
	// PutBlob returns once data is synced on a majority of nodes. It is then healed, backed up and
	// served to viewers at originapi.PathBlobs, until DeleteBlob.
	PutBlob(ctx context.Context, data []byte) (title.Hash, error)
	// GetBlob reads a blob, from a peer if need be. Its errors include blob.ErrNotFound.
	GetBlob(ctx context.Context, digest title.Hash) ([]byte, error)
	// DeleteBlob lets go of a blob, while a condition holds. Blobs are not counted: one call undoes every PutBlob of those bytes.
	DeleteBlob(ctx context.Context, digest title.Hash, while clientv3.Cmp) error
	// WriteOffBlob stops counting a lost blob as missing, while a condition holds. A mend can still bring it back.
	WriteOffBlob(ctx context.Context, digest title.Hash, while clientv3.Cmp) error
	IsWrittenOff(digest title.Hash) bool
	// Salvaged is true from a salvage until EndSalvage. The stores may then have later blobs than the metadata
	// names, and none is swept. StoredBlobs lists what any node has, and needs them all to answer. EndSalvage lets go of
	// the blobs that read finds lost.
	Salvaged() bool
	StoredBlobs(ctx context.Context) (map[title.Hash]bool, error)
	EndSalvage(ctx context.Context, while clientv3.Cmp, read func(title.Hash) error) error
}

type syncServices interface {
	// CatchUp waits for every change that was acknowledged before the call, those of credentials too.
	CatchUp(ctx context.Context) error
	// SyncCatalogue waits for every change to the titles that was acknowledged before the call.
	SyncCatalogue(ctx context.Context) error
	// NeverPublished gives those of some names that no title had before the call, not even one that has been purged.
	NeverPublished(ctx context.Context, names []string) ([]string, error)
}

type titleServices interface {
	// Catalogue lists the live and withdrawn titles by name, with every change that was
	// acknowledged before the call. The channel is closed at the next change.
	Catalogue(ctx context.Context) ([]Listing, <-chan struct{}, error)
	// Track finds a track of any version that has not been purged. An unknown ID is a 404.
	Track(ctx context.Context, id chunk.TrackID) (*title.Track, error)
	// Purged reports, from memory, whether no version has a track. It knows at least what the last Catalogue did.
	Purged(id chunk.TrackID) bool
}

type clockServices interface {
	// Now gives the time by the clocks of most nodes.
	Now() time.Time
	// ClockMayLead gives how far that may be ahead, while the known clocks tie.
	ClockMayLead() time.Duration
}

type credentialServices interface {
	// IssueTokens makes a one-time enrolment token for each name.
	IssueTokens(ctx context.Context, request originapi.TokenRequest) ([]trust.Token, error)
	// Revoke ends subjects' credentials and tokens. Every node's Guard then refuses them.
	Revoke(ctx context.Context, subjects ...originapi.Subject) error
	// Holders lists, from memory, the credentials on record that are not revoked.
	Holders() []originapi.Holder
}

type upgradeServices interface {
	// RevocationsAfter gives what an access point of aa21c153 lacks of the revocations: the changes, or nil if there are none, or
	// the whole list for zero. PurgesAfter gives its purges, from 0 and then from what the last call gave. Change neither.
	RevocationsAfter(has trust.ListVersion) *trust.RevocationList
	PurgesAfter(had int64) (purges []originapi.Purge, next int64)
}

type commandServices interface {
	// Once runs the command of a request from Acting, as catalogue.Once does. In stands for its body. IssueTokens and
	// Revoke are called within it, and make their own steps and entries of the audit log.
	Once(r *http.Request, in any, order Order, run func(context.Context) (any, error)) (json.RawMessage, error)
	// Confirm returns nil if, at some moment during the call, the term lasts and the caller's credential is good.
	Confirm(ctx context.Context, term catalogue.Term) error
	// LeasesEnd gives, from memory, when every lease so far will have ended.
	LeasesEnd() time.Time
}

type nodeServices interface {
	// Nodes asks each origin node for its state.
	Nodes(ctx context.Context) []originapi.Node
	// Outage is nil if this node can write to a majority, and otherwise a 503 with each node's reason.
	Outage(ctx context.Context) error
	// TurnedAway lists the hosts from which this node may have turned an access point away since the last call.
	TurnedAway() []string
}

// services puts the parts together for a Host, which sees only what Services names of each.
type services struct {
	blobServices
	syncServices
	titleServices
	clockServices
	credentialServices
	upgradeServices
	commandServices
	nodeServices

	audit    *auditLog
	health   *storeHealth
	lessor   *lessor
	withheld *Withheld
}

func (s services) Actions(ctx context.Context, after string) ([]originapi.Action, error) {
	return s.audit.Actions(ctx, after)
}

func (s services) Fault() error { return s.health.Fault() }

func (s services) PassTerms() originapi.PassTerms { return s.lessor.PassTerms() }

func (s services) Withheld() *Withheld { return s.withheld }

// Listing is a title with the tracks of its current version. They are shared: do not change them.
type Listing struct {
	originapi.Title
	Tracks []Track
	// Lack says why it has no last resort, if it needs one.
	Lack title.Lack
	// Unreadable has the IDs of its tracks in place of those, if no node has a good copy of its manifest.
	Unreadable []chunk.TrackID
}

// Track is what planning needs to know of a track.
type Track = outline.Track
