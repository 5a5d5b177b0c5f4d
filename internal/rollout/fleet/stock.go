package fleet

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/plan"
)

// pathStockList gives another node the leader's list, unless the digest in the query names it.
const pathStockList = "/peer/v1/stock"

const (
	// A node goes by the list that it has for stockListLife, and a look-up then waits stockListWait for the leader's.
	stockListLife, stockListWait = time.Second, 100 * time.Millisecond
	// While the same titles are open, the leader follows their views every relistEvery.
	relistEvery = 6 * time.Hour
	// relistRest times as long as a list took to make passes before the next, so a run of publishes doesn't keep a core busy.
	relistRest = 30
)

// stockLists has the list that tablets' stocks follow. The leader makes it once a tablet has asked. It is in memory only,
// and each node keeps the last that it has seen, so that a new leader goes on from there.
type stockLists struct {
	node    *node
	latest  atomic.Pointer[stockList]
	asking  singleflight.Group
	askedAt atomic.Pointer[time.Time]

	// making guards the last list that this node has made, and what for.
	making           pause.Lock
	made             *stockList
	titles           uint64
	madeAt, restEnds time.Time
}

type stockList struct {
	*stock.List
	encoded []byte
	digest  title.Hash
}

// Current implements origin.StockSource. An access point times each look-up, so that never waits for a list to be made.
func (s *stockLists) Current(ctx context.Context) (digest title.Hash, encoded []byte) {
	asked := s.askedAt.Load()
	if asked == nil || time.Since(*asked) >= stockListLife {
		refresh := func() (any, error) { return nil, s.refresh(context.WithoutCancel(ctx)) }
		select {
		case <-s.asking.DoChan("", refresh):
		case <-time.After(stockListWait):
		}
	}
	return s.Latest()
}

// Latest implements origin.StockSource.
func (s *stockLists) Latest() (digest title.Hash, encoded []byte) {
	list := s.latest.Load()
	if list == nil {
		return digest, nil
	}
	return list.digest, list.encoded
}

func (s *stockLists) refresh(ctx context.Context) error {
	defer func() { s.askedAt.Store(new(time.Now())) }()
	t := s.node.leading()
	if t != nil {
		return s.relist(t)
	}
	ctx, cancel := context.WithTimeout(ctx, blobWait)
	defer cancel()
	ctx, leader, stop, err := s.node.towardLeader(ctx)
	if err != nil {
		return err
	}
	defer stop()
	has, _ := s.Latest()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, leader+pathStockList+"?has="+has.String(), nil)
	if err != nil {
		return err
	}
	answer, err := s.node.host.PeerHTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	var encoded []byte
	err = wire.CBOR.Decode(answer, stock.MaxEncodedBytes, &encoded)
	if err != nil || len(encoded) == 0 {
		return err
	}
	list, err := stock.DecodeList(encoded)
	if err == nil {
		s.latest.Store(&stockList{list, encoded, title.Sum(encoded)})
	}
	return err
}

// serve answers another node.
func (s *stockLists) serve(r *http.Request) ([]byte, error) {
	t := s.node.leading()
	if t == nil {
		return nil, errNoLeader
	}
	err := s.relist(t)
	digest, encoded := s.Latest()
	if err != nil || digest.String() == r.URL.Query().Get("has") {
		return nil, err
	}
	return encoded, nil
}

// relist makes a new list, if one is due.
func (s *stockLists) relist(t *term) error {
	s.making.Lock()
	defer s.making.Unlock()
	t.mu.Lock()
	of := t.inputs()
	t.mu.Unlock()
	if of.catalogue == nil || len(of.roster.members) == 0 {
		return errNoLeader
	}
	began, today := time.Now(), s.node.earliestNow()
	titles := of.catalogue.openDigest(today)
	isCurrent := titles == s.titles && began.Sub(s.madeAt) < relistEvery
	if s.made == s.latest.Load() && (isCurrent || began.Before(s.restEnds)) {
		return nil
	}
	in, err := t.planInputs.planInput(of)()
	if err == nil {
		err = s.make(*in, of.catalogue, today)
	}
	if err == nil {
		s.made, s.titles = s.latest.Load(), titles
		s.madeAt, s.restEnds = began, began.Add(relistRest*time.Since(began))
	}
	return err
}

// make lists only the titles that are open. The planner also has those whose first day is to come.
func (s *stockLists) make(in plan.Input, c *catalogue, today time.Time) error {
	in.Tracks = slices.DeleteFunc(slices.Clone(in.Tracks), func(track plan.Track) bool {
		return c.tracks[track.ID].title.StateAt(today) != originapi.Live
	})
	list, err := in.StockList(s.list())
	if err != nil {
		return err
	}
	list.NameVersions(func(id chunk.TrackID) chunk.TrackID { return c.tracks[id].title.Tracks[0].ID })
	list.NameContents(func(id chunk.TrackID) uint64 { return c.tracks[id].title.Tracks[c.tracks[id].position].Content() })
	encoded, err := list.Encode()
	if err == nil {
		s.latest.Store(&stockList{list, encoded, title.Sum(encoded)})
	}
	return err
}

// list may give nil.
func (s *stockLists) list() *stock.List {
	latest := s.latest.Load()
	if latest == nil {
		return nil
	}
	return latest.List
}

// tell adds the list to a planner's input, if any view was played on a tablet with a stock.
func (s *stockLists) tell(in *plan.Input, c *catalogue) (err error) {
	if !slices.ContainsFunc(in.Views, func(v plan.View) bool { return v.Stock > 0 }) {
		return nil
	}
	if s.list() == nil { // A repair doesn't wait for a newer one.
		err = s.make(*in, c, s.node.earliestNow())
	}
	in.Stock = s.list()
	return err
}

// openDigest stands for the set of tracks that may be watched at some time.
func (c *catalogue) openDigest(now time.Time) (digest uint64) {
	for i := range c.titles {
		if c.titles[i].StateAt(now) == originapi.Live {
			digest += uint64(c.titles[i].Tracks[0].ID)
		}
	}
	return digest
}
