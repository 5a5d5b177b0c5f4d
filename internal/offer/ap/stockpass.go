package ap

import (
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A stockPass is a connection's look-up of what to stock. It clears idle requests for the tracks of the list that it
// names. That list may be some seconds older than the answer, so unlike a view's pass it yields to all that is withheld.
type stockPass struct {
	list   title.Hash
	permit permit
	// isUsed is set once a request has gone by it.
	isUsed bool
}

func (c *clearance) noteStockList(lookup originapi.Lookup) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stock = stockPass{list: lookup.Manifest, permit: newPermit(lookup, 0)}
}

func (c *clearance) useStockPass() stockPass {
	c.mu.Lock()
	defer c.mu.Unlock()
	pass := c.stock
	c.stock.isUsed = true
	return pass
}

// stockPasses judges those passes. It reads a list once a tablet is served by it, and keeps only the last.
type stockPasses struct {
	embargo   *embargo
	blobs     *blobServer
	latest    atomic.Pointer[stockedTracks]
	isReading atomic.Bool
}

type stockedTracks struct {
	list title.Hash
	// firsts gives the first track of each one's version. A list of release 5 has none, and so clears nothing.
	firsts map[chunk.TrackID]chunk.TrackID
}

// clears reports whether an idle request needs no word of the origin's.
func (s *stockPasses) clears(r *http.Request, id chunk.TrackID) bool {
	e := s.embargo
	pass, tracks := e.contacts.clearance(r).useStockPass(), s.latest.Load()
	if pass.list == (title.Hash{}) {
		return false
	}
	if tracks == nil || tracks.list != pass.list {
		if !pass.isUsed && s.isReading.CompareAndSwap(false, true) {
			go s.read(pass.list)
		}
		return false
	}
	first := tracks.firsts[id]
	pass.permit.grant.First = first
	// Only while its stream is up does an access point hear of a closing at once.
	return first != 0 && e.upstream.connected() && e.timeLeft(pass.permit) > 0 && !e.overrules(first, withheld.Version{}, nil)
}

func (s *stockPasses) read(list title.Hash) {
	defer s.isReading.Store(false)
	tracks, err := s.decode(list)
	if err != nil {
		slog.Debug("the origin is asked about each chunk of a stock, since its list can't be read", "error", err)
		return
	}
	firsts := make(map[chunk.TrackID]chunk.TrackID, len(tracks))
	for _, t := range tracks {
		firsts[t.ID] = t.First
	}
	s.latest.Store(&stockedTracks{list, firsts})
}

func (s *stockPasses) decode(list title.Hash) ([]stock.Track, error) {
	reader, _, err := s.blobs.openBlob(s.embargo.life, list, nil)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if reader.Chunk().Digest != list {
		return nil, errNotInCatalogue
	}
	return stock.DecodeTracks(io.NewSectionReader(reader, 0, int64(reader.Chunk().Size)))
}
