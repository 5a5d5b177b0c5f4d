// Package withhold keeps the list of what is withheld for an origin node, an access point or a tablet. It checks the
// origin's signatures, saves the list, and trades its parts with others. Package withheld makes every decision.
package withhold

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/withheld"
)

// mostSlack spreads a fleet's requests for the whole list over so many changes.
const mostSlack = 500

// Config says whose list a Holder keeps, and where.
type Config struct {
	// Dir is the daemon's folder. With none, nothing is saved.
	Dir    string
	Bundle *trust.Bundle
	// Credential is the serial of the device's own. A new one lets Meet move the device to another cluster.
	Credential string
	// InForce, if set, is made to refuse the credentials that the list revokes, and all while it is lost.
	InForce *trust.Revocations
	// MakeRoom, if set, is called after a write has failed, with the bytes that the files need.
	MakeRoom func(bytes int)
	// Log may be nil.
	Log *slog.Logger
}

// A Holder is one daemon's list. It is safe for concurrent use, and no verdict waits for a disk or a signature's check.
type Holder struct {
	config Config
	files  *files
	// completed is the last era in which HandBack has ended well.
	completed  atomic.Uint32
	unfinished atomic.Pointer[unfinishedReturn]

	// taking is held for a whole change, and comes before mu. Either is enough to read what follows.
	taking   sync.Mutex
	mu       sync.RWMutex
	list     *withheld.List
	state    state
	changed  chan struct{}
	wasSaved bool
}

// state is what a holder saves beside its parts.
type state struct {
	Cluster withheld.Cluster `cbor:"1,keyasint,omitempty"`
	// Credential is the one with which the device last met its cluster's origin.
	Credential string `cbor:"2,keyasint,omitempty"`
	// Lost is set from finding the files damaged or incomplete until the whole list has come. FoundIn is that list's era.
	Lost    bool   `cbor:"3,keyasint,omitempty"`
	FoundIn uint32 `cbor:"4,keyasint,omitempty"`
	// Key 5 has been used.
}

// Open puts the saved list in force. Nothing is saved unless Run is called.
func Open(config Config) *Holder {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	h := &Holder{config: config, files: newFiles(config.Dir, config.Log), list: newList(0), changed: make(chan struct{})}
	h.files.makeRoom = config.MakeRoom
	if config.Dir != "" {
		if damage := h.load(); damage != nil {
			config.Log.Warn("the saved list of what is withheld is lost, until the whole one has come", "error", damage)
		}
	}
	if config.InForce != nil {
		config.InForce.Also.Store(new(h.Revokes))
		config.InForce.Unknown.Store(h.state.Lost)
	}
	return h
}

func newList(cluster withheld.Cluster) *withheld.List {
	list := &withheld.List{Slack: rand.N(mostSlack)}
	list.Keep(cluster)
	return list
}

// Reload begins again from the files, and gives the damage that it finds. Call it only before Run.
func (h *Holder) Reload() (damage error) {
	h.taking.Lock()
	defer h.taking.Unlock()
	h.change(false, func() {
		h.list, h.state = newList(0), state{}
		damage = h.load()
	})
	return damage
}

// WasSaved reports whether the folder had a sound list at the start.
func (h *Holder) WasSaved() bool {
	return read(h, func(*withheld.List) bool { return h.wasSaved && !h.state.Lost })
}

// AwaitNoted returns nil once a start would find every purge and revocation so far, or know that it lacks some.
func (h *Holder) AwaitNoted(ctx context.Context) error { return h.files.awaitNoted(ctx) }

// Saved gives the version that is in force, as far as a power cut would leave it. Only that may be confirmed. It also
// reports whether the disk has refused the rest. The channel is closed after the next write.
func (h *Holder) Saved() (version withheld.Version, isRefused bool, next <-chan struct{}) {
	inForce := h.Version()
	saved, isRefused, next := h.files.standing()
	if h.config.Dir == "" || saved.Compare(inForce, nil).IsCovered() && saved.Cluster == inForce.Cluster {
		return inForce, false, next
	}
	return saved, isRefused, next
}

// Run keeps the files up with the list until ctx ends, and then tries once more.
func (h *Holder) Run(ctx context.Context) { h.files.run(ctx) }

// Take puts in force what is news in some parts. A purge or a revocation is saved first, so that no restart forgets what
// has been acted on, but a disk that fails or hangs puts it off by a second at most. The errors include
// trust.ErrBadSignature and withheld.ErrOtherCluster, and with any nothing has changed.
func (h *Holder) Take(signed originapi.Parts) error { return h.take(signed, true) }

// Hear is Take for a source that may be far behind, whose word does not make up for a lost list.
func (h *Holder) Hear(signed originapi.Parts) error { return h.take(signed, false) }

func (h *Holder) take(signed originapi.Parts, isFirstHand bool) error {
	if len(signed) == 0 {
		return nil
	}
	parts, err := Verify(h.config.Bundle, signed)
	if err != nil {
		return err
	}
	h.taking.Lock()
	defer h.taking.Unlock()
	change, err := h.list.Consider(parts, keysOf(h.config.Bundle))
	if err != nil {
		return err
	}
	last := parts[len(parts)-1]
	isFound := h.state.Lost && isFirstHand && (change.Whole || parts[0].From == 0 && h.list.Compare(last.To) == withheld.Same)
	if len(change.Parts) == 0 && !isFound {
		return nil
	}
	h.files.add(recordOf(change.Parts), change.To, change.EndsViews)
	h.change(change.Whole || isFound, func() {
		h.list.Apply(change)
		if isFound {
			h.state.Lost, h.state.FoundIn = false, h.list.Version().Era
		}
	})
	return nil
}

// assume puts in force some entries from the files of an earlier release, as of an era. They are never passed on, and the
// whole list of that era replaces them.
func (h *Holder) assume(era uint32, entries []withheld.Entry) {
	if len(entries) > 0 {
		change, _ := h.list.Consider([]*withheld.Part{{To: withheld.Version{Era: era}, Entries: entries}}, withheld.Keys{}) // It names no cluster.
		h.list.Apply(change)
	}
}

// change makes one, and tells of it. The caller holds taking.
func (h *Holder) change(rewrite bool, apply func()) {
	h.mu.Lock()
	apply()
	close(h.changed)
	h.changed = make(chan struct{})
	h.mu.Unlock()
	if h.config.InForce != nil {
		h.config.InForce.Unknown.Store(h.state.Lost)
	}
	if rewrite {
		h.files.replace(h.content(), h.list.Version())
	}
}

// Meet takes the cluster that the origin itself has named, and reports whether that is the device's. A device stays with
// the first that it meets, until it has been enrolled again.
func (h *Holder) Meet(cluster withheld.Cluster) bool {
	if ours := h.Bound(); cluster == 0 || ours != 0 {
		return cluster == 0 || cluster == ours
	}
	h.Join(cluster)
	return true
}

// Bound gives the cluster that the device has met since it was last enrolled, or 0.
func (h *Holder) Bound() withheld.Cluster {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.state.Credential != h.config.Credential {
		return 0
	}
	return h.state.Cluster
}

// Join makes a cluster the device's, and forgets all that it knew of another.
func (h *Holder) Join(cluster withheld.Cluster) {
	isJoined := func() bool { return h.state.Cluster == cluster && h.state.Credential == h.config.Credential }
	h.mu.RLock()
	isDone := cluster == 0 || isJoined()
	h.mu.RUnlock()
	if isDone {
		return
	}
	h.taking.Lock()
	defer h.taking.Unlock()
	h.change(true, func() {
		if ours := h.list.Cluster(); ours != 0 && ours != cluster {
			h.config.Log.Warn("the origin is another cluster with the same keys, so what the last one withheld is forgotten")
			h.list, h.state.FoundIn = newList(cluster), 0
			h.completed.Store(0)
		}
		h.list.Keep(cluster)
		h.state.Cluster, h.state.Credential = cluster, h.config.Credential
	})
}

// read answers a question about the list.
func read[T any](h *Holder, ask func(*withheld.List) T) T {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return ask(h.list)
}

// Changed gives a channel that is closed at the next change.
func (h *Holder) Changed() <-chan struct{} {
	return read(h, func(*withheld.List) <-chan struct{} { return h.changed })
}

// IsLost reports that the saved list was damaged or incomplete, and the whole one has not come since. Anything may then be withheld.
func (h *Holder) IsLost() bool { return read(h, func(*withheld.List) bool { return h.state.Lost }) }

// Cluster is withheld.List.Cluster.
func (h *Holder) Cluster() withheld.Cluster { return read(h, (*withheld.List).Cluster) }

// Version is withheld.List.Version.
func (h *Holder) Version() withheld.Version { return read(h, (*withheld.List).Version) }

// Compare is withheld.List.Compare.
func (h *Holder) Compare(theirs withheld.Version) withheld.Relation {
	return read(h, func(l *withheld.List) withheld.Relation { return l.Compare(theirs) })
}

// Latest is withheld.List.Proven.
func (h *Holder) Latest() withheld.Version {
	return read(h, func(l *withheld.List) withheld.Version { return l.Proven(keysOf(h.config.Bundle)) })
}

// Before is withheld.List.Before.
func (h *Holder) Before(era uint32, oldest int) []withheld.Entry {
	return read(h, func(l *withheld.List) []withheld.Entry { return l.Before(era, oldest) })
}

// Ends is withheld.List.Ends.
func (h *Holder) Ends(g withheld.Grant) bool {
	return read(h, func(l *withheld.List) bool { return l.Ends(g) })
}

// EndsAfter is withheld.List.EndsAfter.
func (h *Holder) EndsAfter(g withheld.Grant, outlasted []withheld.Version) bool {
	return read(h, func(l *withheld.List) bool { return l.EndsAfter(g, outlasted) })
}

// Bars is withheld.List.Bars.
func (h *Holder) Bars(g withheld.Grant, now int64) withheld.Verdict {
	return read(h, func(l *withheld.List) withheld.Verdict { return l.Bars(g, now) })
}

// AgeLimit is withheld.List.AgeLimit.
func (h *Holder) AgeLimit(given withheld.Version, group string) *int {
	return read(h, func(l *withheld.List) *int { return l.AgeLimit(given, group) })
}

// Revokes reports whether the list has ended a credential.
func (h *Holder) Revokes(id trust.Identity) bool { return h.RevokesAfter(id, withheld.Version{}) }

// RevokesAfter is withheld.List.Revokes.
func (h *Holder) RevokesAfter(id trust.Identity, known withheld.Version) bool {
	return read(h, func(l *withheld.List) bool { return l.Revokes(id.Subject(), id.Serial, known) })
}

// EntryOf gives the signed part with the entry of a credential's subject, whether or not that ends it. It is nil if there is none.
func (h *Holder) EntryOf(id trust.Identity) [][]byte {
	part := read(h, func(l *withheld.List) *withheld.Part { return l.Proof(id.Subject()) })
	if part == nil || part.Signed == nil {
		return nil
	}
	return [][]byte{part.Signed}
}
