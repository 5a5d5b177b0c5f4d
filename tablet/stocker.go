package tablet

import (
	"context"
	"io"
	"log/slog"
	"math"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

// firstListRetry is the seconds after a look-up that gave no list. They double up to stock.ListEvery.
const firstListRetry = 2

// A stocker fills the tablet's stock from the access points that it meets. It never uses cellular. The engine's lock guards it.
type stocker struct {
	*ownStock
	// The list is next looked up at listAt, which is listRetry after a failure.
	listAt, listRetry float64
	writing           chan struct{}
}

// run returns when the tablet stops.
func (s *stocker) run() {
	eng := s.engine
	s.writing = make(chan struct{}, stock.AtOnce)
	eng.mu.Lock()
	defer eng.mu.Unlock()
	s.awaitFolder()
	if s.room > 0 {
		eng.spawn(s.dropPurged)
	}
	var last *radio
	for s.room > 0 && eng.life.Err() == nil {
		if eng.radio == nil || eng.radio == last {
			_ = eng.await(eng.life, &eng.joined) // The loop ends with the tablet.
			continue
		}
		last = eng.radio
		s.stay(last)
	}
}

// stay fills the stock for as long as a contact lasts.
func (s *stocker) stay(r *radio) {
	eng := s.engine
	var filler stock.Filler
	var ended signal
	var requests sync.WaitGroup
	// A look-up of the list is the connection's pass for its chunks. One that has no idle time isn't worth a look-up.
	var hasPass, isServed bool
	for r.Ctx.Err() == nil && eng.life.Err() == nil {
		if eng.now() >= s.listAt || isServed && !hasPass {
			hasPass = true
			s.followList(r)
		}
		s.fitDisk()
		for id, ok := s.next(&filler); ok; id, ok = s.next(&filler) {
			ask := apapi.Ask{Tablet: eng.visitor.alias, Record: eng.placement.record, Request: stock.Request(id)}
			requests.Go(func() {
				var came arrival
				verdict := s.bring(r, ask, &came)
				eng.mu.Lock()
				defer eng.mu.Unlock()
				filler.Timed(came.verdictTook.Seconds(), came.bytesTook.Seconds(), came.writeTook.Seconds())
				filler.Ended(eng.now(), id, verdict)
				isServed = isServed || verdict == bidding.Admitted
				ended.raise()
			})
		}
		wake := math.Min(filler.Wake(eng.now()), s.listAt)
		untilWake, cancel := context.WithTimeout(r.Ctx, seconds(wake-eng.now()))
		_ = eng.await(untilWake, &ended) // Every end of the wait is a time to look again.
		cancel()
	}
	eng.mu.Unlock()
	requests.Wait()
	eng.mu.Lock()
}

// fitDisk holds the stock to what the disk has beside the views' room, and all else that is on it. It gives up the lock meanwhile.
func (s *stocker) fitDisk() {
	// The free bytes change with every write, and the shelf follows only more than a chunk's worth.
	const leastChange = title.MaxChunkBytes
	eng := s.engine
	forViews := max(eng.held.capacity-eng.held.stored, 0) + leastChange
	eng.mu.Unlock()
	defer eng.mu.Lock()
	room := s.room
	var held, before int64
	s.dir.Inspect(func(shelf *stock.Shelf) { held, before = shelf.Bytes(), shelf.Room() })
	if free, isKnown := shelf.FreeBytes(s.path); isKnown {
		room = min(max(held+free-forViews-leastChange, 0), room)
	}
	if room != before && (room == s.room || room == 0 || max(room-before, before-room) > leastChange) {
		s.dir.Resize(room)
	}
}

// next gives a chunk to ask for.
func (s *stocker) next(filler *stock.Filler) (id chunk.ID, ok bool) {
	eng := s.engine
	if time.Now().Before(s.restEnds) {
		return id, false
	}
	s.dir.Inspect(func(shelf *stock.Shelf) { id, ok = filler.Next(eng.now(), shelf) })
	if ok {
		eng.links.Need.Renew(seconds(stock.ListEvery))
	}
	return id, ok
}

// followList gives up the lock meanwhile.
func (s *stocker) followList(r *radio) {
	eng := s.engine
	eng.mu.Unlock()
	err := s.fetchList(r)
	eng.mu.Lock()
	s.fitViews()
	s.forgetDropped()
	if err == nil {
		s.listAt, s.listRetry = eng.now()+stock.ListEvery, 0
		return
	}
	slog.Debug("no list of what to stock", "error", err)
	s.listRetry = min(max(2*s.listRetry, firstListRetry), stock.ListEvery)
	s.listAt = eng.now() + s.listRetry
}

func (s *stocker) fetchList(r *radio) error {
	ctx, cancel := context.WithTimeout(r.Ctx, seconds(stock.Within))
	defer cancel()
	current, err := s.engine.catalog.LookUpAt(ctx, r.Site, originapi.StockName)
	switch {
	case err != nil:
		return err
	case current.State != originapi.Live:
		return ErrNoTitle
	case current.Manifest == s.dir.Digest():
		return s.dir.SaveList()
	}
	encoded, err := r.Client.Blob(ctx, current.Manifest)
	if err != nil {
		return err
	}
	return s.dir.Follow(encoded)
}

// bring fetches and stores a chunk, and gives Admitted or why not. The caller doesn't hold the lock.
func (s *stocker) bring(r *radio, ask apapi.Ask, came *arrival) bidding.Verdict {
	eng, id := s.engine, ask.Request.Chunk
	eng.ahead.awaitLull(r.Ctx)
	b, err := s.receive(r, ask, came)
	var unsaved error
	var isPurged bool
	if err == nil {
		began := time.Now()
		unsaved = s.put(id, b)
		came.writeTook = time.Since(began)
		var track stock.Track
		s.dir.Inspect(func(shelf *stock.Shelf) { track = shelf.List().Track(id.Track) })
		isPurged = s.dropIfPurged(track) // The news may have overtaken the chunk, or not have reached this site.
	}

	eng.mu.Lock()
	defer eng.mu.Unlock()
	for i := 0; i < len(came.tally) && eng.cfg.Observer.Stocked != nil; i++ {
		part := came.tally[i]
		eng.cfg.Observer.Stocked(Stocking{
			AP: r.ap, Track: uint64(id.Track), Chunk: id.Index, Bytes: part.Bytes, First: part.First, Last: part.Last,
			Stored: i == len(came.tally)-1 && s.dir.Has(id),
		})
	}
	verdict, refused := apapi.Refused(err)
	switch {
	case refused:
		return verdict
	case err != nil:
		r.check()
		return bidding.RadioBusy
	case unsaved != nil:
		slog.Warn("the stock can't take a chunk, and rests", "error", unsaved)
		s.rest()
		return bidding.NoRoom
	}
	s.forgetDropped()
	if isPurged {
		return bidding.NotHeld
	}
	for _, loader := range eng.loaders {
		if loader.track.ID == id.Track {
			s.supply(loader, id.Index)
			loader.view.changed.raise()
		}
	}
	return bidding.Admitted
}

// put waits its turn, since the disk has room for only so many chunks that are being written.
func (s *stocker) put(id chunk.ID, b []byte) error {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	return s.dir.Put(id, b)
}

func (s *stocker) receive(r *radio, ask apapi.Ask, came *arrival) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.Ctx, seconds(stock.Within)+overdueGrace)
	defer cancel()
	asked := time.Now()
	delivery, err := r.Client.Chunk(ctx, ask)
	if err != nil {
		return nil, err
	}
	defer delivery.Close()
	came.verdictTook = time.Since(asked)
	s.engine.placement.follow(r, delivery.Record)
	came.Reader = delivery
	b, err := wire.ReadAll(came, delivery.Length, title.MaxChunkBytes)
	came.bytesTook = time.Since(asked) - came.verdictTook
	if err == nil && int64(len(b)) != delivery.Length {
		err = io.ErrUnexpectedEOF
	}
	return b, err
}

// An arrival is how one request went.
type arrival struct {
	talliedReader
	verdictTook, bytesTook, writeTook time.Duration
}

// A talliedReader notes when its bytes came.
type talliedReader struct {
	io.Reader
	tally tally.Tally
}

func (r *talliedReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if n > 0 {
		r.tally.Count(n)
	}
	return n, err
}
