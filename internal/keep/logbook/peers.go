package logbook

import (
	"context"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"
)

// listWait and fetchWait bound the calls to a peer. The second allows a city's day 1 Mbps.
const listWait, fetchWait = 3 * time.Second, 10 * time.Minute

// A Listing is what a node tells the others.
type Listing struct {
	Files   []Entry
	Problem string
}

// A Peer is another voter. Its methods call those of its Book.
type Peer interface {
	Name() string
	List(ctx context.Context) (Listing, error)
	// Fetch reads at most so many bytes.
	Fetch(ctx context.Context, name string, most int64) ([]byte, error)
	Give(ctx context.Context, name string, data []byte) error
}

// List answers a peer, from memory.
func (b *Book) List() Listing {
	files, _ := b.folder.chosen()
	return Listing{Files: entriesOf(files), Problem: b.OwnProblem()}
}

// Fetch answers a peer. Its errors include fs.ErrNotExist.
func (b *Book) Fetch(ctx context.Context, name string) ([]byte, error) {
	f := b.folder.named(name)
	if f == nil {
		return nil, fs.ErrNotExist
	}
	return b.folder.read(ctx, f)
}

// Give takes a file from a peer that is stopping.
func (b *Book) Give(ctx context.Context, name string, data []byte) error {
	if b.IsOff() {
		return ErrOff
	}
	return b.folder.put(ctx, name, data)
}

// handOver gives each peer the files that this node has written, and that none was known to have. They would ask too late.
func (b *Book) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastWait)
	defer cancel()
	files, _ := b.folder.chosen()
	b.mu.Lock()
	files = slices.DeleteFunc(files, func(f *file) bool { return f.checked.IsZero() || b.copied.shared(f.Cover) == f.Cover.length() })
	b.mu.Unlock()
	var giving sync.WaitGroup
	defer giving.Wait()
	for _, peer := range b.config.Peers {
		giving.Go(func() {
			for _, f := range files {
				data, err := b.folder.read(ctx, f)
				if err != nil || peer.Give(ctx, f.name, data) != nil {
					return // It gets them when this node is back.
				}
			}
		})
	}
}

// gather copies what the peers that answer have and this node lacks, the latest first, and reports whether it has all that now.
func (b *Book) gather(ctx context.Context) (hasAll bool) {
	entries, holders := entriesOf(b.folder.all()), map[string][]Peer{}
	for i, listing := range b.askPeers(ctx) {
		for _, e := range listing.Files {
			if fileName.MatchString(e.Name) {
				entries, holders[e.Name] = append(entries, e), append(holders[e.Name], b.config.Peers[i])
			}
		}
	}
	wanted, covered := choose(entries)
	isExpired := b.expiry(covered)
	wanted = slices.DeleteFunc(wanted, func(e Entry) bool {
		own := b.folder.named(e.Name)
		return own != nil && own.manifest != nil || isExpired(e.Name)
	})
	slices.SortFunc(wanted, func(a, b Entry) int { return strings.Compare(b.Name, a.Name) })
	hasAll = true
	failed := map[Peer]bool{}
	for _, e := range wanted {
		data := fetch(ctx, e.Name, holders[e.Name], failed)
		if data == nil {
			hasAll = false
			continue
		}
		err := b.folder.put(ctx, e.Name, data)
		b.note(ctx, writeJob, err)
		if err != nil {
			return false
		}
	}
	return hasAll
}

// fetch gives a sound copy or nil. It asks no peer that has failed.
func fetch(ctx context.Context, name string, holders []Peer, failed map[Peer]bool) []byte {
	for _, peer := range holders {
		if failed[peer] {
			continue
		}
		fetching, cancel := context.WithTimeout(ctx, fetchWait)
		data, err := peer.Fetch(fetching, name, maxFileBytes)
		cancel()
		if err == nil {
			_, err = verified(name, data)
		}
		if err == nil {
			return data
		}
		failed[peer] = true
	}
	return nil
}

// askPeers gives an empty listing for one that does not answer, or keeps no history.
func (b *Book) askPeers(ctx context.Context) []Listing {
	ctx, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	listings := make([]Listing, len(b.config.Peers))
	var asking sync.WaitGroup
	for i, peer := range b.config.Peers {
		asking.Go(func() {
			listing, err := peer.List(ctx)
			if err == nil {
				listings[i] = listing
			}
		})
	}
	asking.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	var copied cover
	for i, peer := range b.config.Peers {
		b.theirs[peer.Name()] = listings[i].Problem
		for _, e := range listings[i].Files {
			copied = append(copied, e.Cover...)
		}
	}
	b.copied = copied.with(nil)
	return listings
}
