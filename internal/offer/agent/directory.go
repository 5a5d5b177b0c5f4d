package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/neighbour"
)

// directory caches the pages that the access point has needed. The stream announces only each
// page's version, so a change costs bytes only where that page is used.
type directory struct {
	origin *originapi.Client

	mu       sync.Mutex
	versions []uint32
	pages    map[int32]*page
}

type page struct {
	fleetapi.Page
	// fetching is closed when the download in progress ends, and nil if there is none.
	fetching chan struct{}
}

func (d *directory) announce(versions []uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.versions = versions
}

// Peer says how to reach another access point. An address that is known is given at once, even if
// it may be out of date or the origin is gone. Otherwise the call waits for one download.
func (a *Agent) Peer(ctx context.Context, ap int32) (fleetapi.Peer, error) {
	peer, _, fetching := a.directory.look(ctx, ap)
	if peer.Address == "" && fetching != nil {
		select {
		case <-fetching:
			peer, _, _ = a.directory.look(ctx, ap)
		case <-ctx.Done():
			return peer, ctx.Err()
		}
	}
	if peer.Address == "" {
		return peer, fmt.Errorf("access point %d has no known address", ap)
	}
	return peer, nil
}

// Link gives what the directory has of an access point's link. It never waits.
func (a *Agent) Link(ap int32) neighbour.Link {
	_, link, _ := a.directory.look(context.Background(), ap)
	return link
}

// DrawPeers draws up to so many other access points than the given one, from the pages that are at hand. Those
// that can be dialled come first.
func (a *Agent) DrawPeers(but int32, most int) []int32 {
	d := &a.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	var dialable, others []int32
	for number, p := range d.pages {
		for row, peer := range p.Peers {
			switch index := number*fleetapi.PageSize + int32(row); {
			case peer.Address == "" || index == but:
			case p.Link(row).Dialable():
				dialable = append(dialable, index)
			default:
				others = append(others, index)
			}
		}
	}
	dialable = drawn(dialable, most)
	return append(dialable, drawn(others, most-len(dialable))...)
}

func drawn(from []int32, most int) []int32 {
	for i := range min(most, len(from)) {
		j := i + rand.IntN(len(from)-i)
		from[i], from[j] = from[j], from[i]
	}
	return from[:min(most, len(from))]
}

// FetchDirectory brings every page up to date, one at a time, so that peers can be reached without the origin.
func (a *Agent) FetchDirectory(ctx context.Context) error {
	d := &a.directory
	d.mu.Lock()
	pages := int32(len(d.versions))
	d.mu.Unlock()
	for number := range pages {
		_, _, fetching := d.look(ctx, number*fleetapi.PageSize)
		if fetching == nil {
			continue
		}
		select {
		case <-fetching:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for number := range pages {
		if d.pages[number] == nil || d.pages[number].Peers == nil {
			return fmt.Errorf("page %d of the directory did not come", number)
		}
	}
	return nil
}

// Directory gives the peers and links of each page that is at hand, for RecallDirectory. The caller must not change them.
func (a *Agent) Directory() (peers [][]fleetapi.Peer, links [][]neighbour.Link) {
	d := &a.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	peers, links = make([][]fleetapi.Peer, len(d.versions)), make([][]neighbour.Link, len(d.versions))
	for number := range peers {
		if p := d.pages[int32(number)]; p != nil {
			peers[number], links[number] = p.Peers, p.Links
		}
	}
	return peers, links
}

// RecallDirectory takes what an earlier run knew. Those pages have no version, so they are fetched again as soon as
// the origin announces one.
func (a *Agent) RecallDirectory(pages [][]fleetapi.Peer, links [][]neighbour.Link) {
	d := &a.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.versions == nil {
		d.versions = make([]uint32, len(pages))
	}
	for number, peers := range pages {
		if d.pages[int32(number)] != nil {
			continue
		}
		p := &page{Page: fleetapi.Page{Peers: peers}}
		if number < len(links) {
			p.Links = links[number]
		}
		d.pages[int32(number)] = p
	}
}

// look gives what the cache has, and begins a download if the page is out of date.
func (d *directory) look(ctx context.Context, ap int32) (peer fleetapi.Peer, link neighbour.Link, fetching chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	number, row := ap/fleetapi.PageSize, int(ap%fleetapi.PageSize)
	if ap < 0 || int(number) >= len(d.versions) {
		return peer, link, nil
	}
	p := d.pages[number]
	if p == nil {
		p = &page{}
		d.pages[number] = p
	}
	if row < len(p.Peers) {
		peer = p.Peers[row]
	}
	if p.Version != d.versions[number] && p.fetching == nil {
		p.fetching = make(chan struct{})
		go d.fetch(context.WithoutCancel(ctx), number, p)
	}
	return peer, p.Link(row), p.fetching
}

func (d *directory) fetch(ctx context.Context, number int32, p *page) {
	ctx, cancel := context.WithTimeout(ctx, 2*silence)
	defer cancel()
	var fetched fleetapi.Page
	err := d.origin.Call(ctx, wire.CBOR, http.MethodGet, fleetapi.PathDirectory+strconv.Itoa(int(number)), nil, &fetched)
	d.mu.Lock()
	if err == nil {
		p.Page = fetched
	}
	close(p.fetching)
	d.mu.Unlock()
	// Until the next heartbeat, callers get this result: the version announced may lag behind it.
	pause.For(ctx, heartbeat)
	d.mu.Lock()
	defer d.mu.Unlock()
	p.fetching = nil
}
