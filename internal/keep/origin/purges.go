package origin

import (
	"context"
	"net/http"
	"path/filepath"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/purge"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// A node honours passes while its mirror stands still, and with no mirror at all while its disk is full. So it
// hears of purges from the other nodes too, which needs neither a disk nor a majority.

const pathPurges = "/peer/v1/purges"

var errPurgesLost = wire.Errorf(http.StatusServiceUnavailable, "the saved list of purged versions is damaged")

// purges has those that a node has heard of, from its mirror or its peers.
type purges struct {
	*purge.Ledger
	group peer.Group
	// cursors maps a peer.Peer to the purge.Cursor that says how much of its ledger has come.
	cursors sync.Map
}

// purgeNews is what one node lacks of another's ledger.
type purgeNews struct {
	Purges []originapi.Purge
	Next   purge.Cursor
}

func openPurges(c *Config, group peer.Group) *purges {
	return &purges{Ledger: purge.Open(filepath.Join(c.Dir, "purges"), c.Log), group: group}
}

func (p *purges) serve(_ *http.Request, had purge.Cursor) (purgeNews, error) { return p.newsAfter(had) }

func (p *purges) newsAfter(had purge.Cursor) (news purgeNews, err error) {
	if p.IsLost() {
		return news, errPurgesLost
	}
	news.Purges, news.Next = p.After(had)
	return news, nil
}

func (p *purges) cursorAt(node peer.Peer) purge.Cursor {
	stored, _ := p.cursors.Load(node)
	had, _ := stored.(purge.Cursor)
	return had
}

func (p *purges) take(from peer.Peer, news purgeNews) {
	p.Hear(news.Purges...)
	p.cursors.Store(from, news.Next)
}

func (p *purges) askPeer(ctx context.Context, node peer.Peer) {
	news, err := peer.Call[purgeNews](ctx, p.group, node, pathPurges, p.cursorAt(node))
	if err == nil {
		p.take(node, news)
	}
}

// run follows the other nodes, and saves, until ctx ends.
func (p *purges) run(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { p.Run(ctx) })
	keepAsking(ctx, p.group, p.askPeer)
}

// Purges implements Services.
func (s *service) Purges() *purge.Ledger { return s.purges.Ledger }
