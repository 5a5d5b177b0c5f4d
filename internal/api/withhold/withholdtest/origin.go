// Package withholdtest makes and signs lists of what is withheld, for tests that have no real origin.
package withholdtest

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Origin is a withhold.Server. It is safe for concurrent use.
type Origin struct {
	mu        sync.Mutex
	authority *trust.Authority
	version   withheld.Version
	history   withheld.History
	entries   map[withheld.Key]withheld.Entry
	returns   []originapi.Return
}

// New makes one in its first era, that withholds nothing. Its cluster is withheld.ClusterOf the lineage.
func New(authority *trust.Authority, lineage string) *Origin {
	version := withheld.Version{Cluster: withheld.ClusterOf(lineage), Era: trust.FirstEra}
	return &Origin{authority: authority, version: version, entries: map[withheld.Key]withheld.Entry{}}
}

// SignWith has it use other keys, as after a step of a rotation.
func (o *Origin) SignWith(authority *trust.Authority) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.authority = authority
}

// Restore begins an era from a backup that withholds nothing.
func (o *Origin) Restore(era uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.version.Era, o.version.Revision = era, 0
	o.version.Epoch, o.history = 0, nil
	clear(o.entries)
}

// Branch gives a copy that has been started, and so makes its changes in an epoch of its own.
func (o *Origin) Branch() *Origin {
	o.mu.Lock()
	defer o.mu.Unlock()
	history := o.history.With(withheld.EpochStart{Epoch: withheld.Epoch(rand.Uint64()), From: o.version.Revision + 1})
	return &Origin{authority: o.authority, version: o.version, history: history, entries: maps.Clone(o.entries)}
}

// Set makes one change, and gives it signed. It stamps the entries that have no Since.
func (o *Origin) Set(entries ...withheld.Entry) originapi.Parts {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.set(entries)
}

func (o *Origin) set(entries []withheld.Entry) originapi.Parts {
	before := o.version
	o.version.Revision++
	o.version.Epoch = o.history.At(o.version.Revision)
	for _, e := range entries {
		e.Revision = o.version.Revision
		if e.Since == (withheld.Stamp{}) {
			e.Since = withheld.Stamp{Era: o.version.Era, Count: e.Revision}
		}
		o.entries[e.Key] = e
	}
	return o.after(before)
}

// Revoke ends all of a subject's credentials but the one with a serial, which may be empty.
func (o *Origin) Revoke(subject, serial string) originapi.Parts {
	return o.Set(withheld.Entry{Key: withheld.Key{Kind: withheld.Credential, Subject: subject}, Serial: serial})
}

// Purge purges the version with a first track.
func (o *Origin) Purge(first chunk.TrackID) originapi.Parts {
	return o.Set(withheld.Purged(first, withheld.Forever))
}

// Withdraw withdraws the version with a first track.
func (o *Origin) Withdraw(first chunk.TrackID) originapi.Parts {
	return o.Set(withheld.Entry{Key: withheld.Key{Kind: withheld.Terms, Track: first}, Withdrawn: true})
}

// Version gives that of its list.
func (o *Origin) Version() withheld.Version {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.version
}

// After gives what somebody with a version lacks.
func (o *Origin) After(has withheld.Version) originapi.Parts {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.after(has)
}

func (o *Origin) after(has withheld.Version) originapi.Parts {
	after, lacks := withheld.Start(o.version, has)
	if !lacks {
		return nil
	}
	var entries []withheld.Entry
	for _, e := range o.entries {
		if e.Revision > after {
			entries = append(entries, e)
		}
	}
	return withhold.Sign(o.authority, after, o.version, o.history, entries)
}

// Withheld is part of withhold.Server.
func (o *Origin) Withheld(_ context.Context, has withheld.Version) (originapi.Parts, error) {
	return o.After(has), nil
}

// Return is part of withhold.Server. It takes in what an earlier era knew.
func (o *Origin) Return(_ context.Context, r originapi.Return) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	parts, err := withhold.Verify(o.authority.Bundle, r.Parts)
	if err != nil {
		return err
	}
	o.returns = append(o.returns, r)
	for _, p := range parts {
		lost := slices.DeleteFunc(p.Entries, func(e withheld.Entry) bool { return !o.entries[e.Key].Since.Less(e.Since) })
		if p.To.Cluster == o.version.Cluster && p.To.Era < o.version.Era && len(lost) > 0 {
			o.set(lost)
		}
	}
	return nil
}

// Returns gives all that it has been handed.
func (o *Origin) Returns() []originapi.Return {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.returns)
}
