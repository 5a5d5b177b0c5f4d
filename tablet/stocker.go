package tablet

import (
	"context"
	"io"
	"log/slog"
	"math"
	"slices"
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
)

// firstListRetry is the seconds after a look-up that gave no list. They double up to stock.ListEvery.
const firstListRetry = 2

// A stocker fills the tablet's stock from the access points that it meets. It never uses cellular. The tablet's lock guards it.
type stocker struct {
	*ownStock
	// The list is next looked up at listAt, which is listRetry after a failure.
	listAt, listRetry float64
	writing           chan struct{}
}

// run returns when the tablet stops.
func (s *stocker) run() {
	t := s.tablet
	s.writing = make(chan struct{}, stock.AtOnce)
	t.mu.Lock()
	defer t.mu.Unlock()
	var last *radio
	for s.room > 0 && t.life.Err() == nil {
		if t.radio == nil || t.radio == last {
			_ = t.await(t.life, &t.joined) // The loop ends with the tablet.
			continue
		}
		last = t.radio
		s.stay(last)
	}
}

// stay fills the stock for as long as a contact lasts.
func (s *stocker) stay(r *radio) {
	t := s.tablet
	var filler stock.Filler
	var ended signal
	var requests sync.WaitGroup
	for r.ctx.Err() == nil && t.life.Err() == nil {
		if t.now() >= s.listAt {
			s.followList(r)
		}
		hasRoom := s.hasRoom()
		for id, ok := s.next(&filler, hasRoom); ok; id, ok = s.next(&filler, hasRoom) {
			ask := apapi.Ask{Tablet: t.visitor.alias, Record: t.placement.record, Request: stock.Request(id)}
			requests.Go(func() {
				var came arrival
				verdict := s.bring(r, ask, &came)
				t.mu.Lock()
				defer t.mu.Unlock()
				filler.Timed(came.verdictTook.Seconds(), came.bytesTook.Seconds())
				filler.Ended(t.now(), id, verdict)
				ended.raise()
			})
		}
		wake := math.Min(filler.Wake(t.now()), s.listAt)
		untilWake, cancel := context.WithTimeout(r.ctx, seconds(wake-t.now()))
		_ = t.await(untilWake, &ended) // Every end of the wait is a time to look again.
		cancel()
	}
	t.mu.Unlock()
	requests.Wait()
	t.mu.Lock()
}

// hasRoom reports false if the disk needs its room for views. It gives up the lock meanwhile.
func (s *stocker) hasRoom() bool {
	t := s.tablet
	forViews := max(t.held.capacity-t.held.stored, 0) + title.MaxChunkBytes
	t.mu.Unlock()
	defer t.mu.Lock()
	return !lacksRoom(s.path, forViews)
}

// next gives a chunk to ask for.
func (s *stocker) next(filler *stock.Filler, hasRoom bool) (id chunk.ID, ok bool) {
	t := s.tablet
	if time.Now().Before(s.restEnds) || !hasRoom {
		return id, false
	}
	s.dir.Inspect(func(shelf *stock.Shelf) { id, ok = filler.Next(t.now(), shelf) })
	if ok {
		t.need.Renew(seconds(stock.ListEvery))
	}
	return id, ok
}

// followList gives up the lock meanwhile.
func (s *stocker) followList(r *radio) {
	t := s.tablet
	t.mu.Unlock()
	err := s.fetchList(r)
	t.mu.Lock()
	before := t.held.capacity
	t.fitCapacity()
	for _, stream := range slices.Clone(t.streams) {
		if t.held.capacity < before {
			stream.restart()
		}
	}
	s.forgetDropped()
	if err == nil {
		s.listAt, s.listRetry = t.now()+stock.ListEvery, 0
		return
	}
	slog.Debug("no list of what to stock", "error", err)
	s.listRetry = min(max(2*s.listRetry, firstListRetry), stock.ListEvery)
	s.listAt = t.now() + s.listRetry
}

func (s *stocker) fetchList(r *radio) error {
	ctx, cancel := context.WithTimeout(r.ctx, seconds(stock.Within))
	defer cancel()
	current, err := s.tablet.lookUpBy(ctx, r.client, s.tablet.newQuestion(originapi.StockName))
	switch {
	case err != nil:
		return err
	case current.State != originapi.Live:
		return ErrNoTitle
	case current.Manifest == s.dir.Digest():
		return s.dir.SaveList()
	}
	encoded, err := r.client.Blob(ctx, current.Manifest)
	if err != nil {
		return err
	}
	return s.dir.Follow(encoded)
}

// bring fetches and stores a chunk, and gives Admitted or why not. The caller doesn't hold the lock.
func (s *stocker) bring(r *radio, ask apapi.Ask, came *arrival) bidding.Verdict {
	t, id := s.tablet, ask.Request.Chunk
	b, err := s.receive(r, ask, came)
	var unsaved error
	if err == nil {
		unsaved = s.put(id, b)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	for i := 0; i < len(came.tally) && t.cfg.Observer.Stocked != nil; i++ {
		part := came.tally[i]
		t.cfg.Observer.Stocked(Stocking{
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
	for _, stream := range t.streams {
		s.supply(stream, id.Index)
		stream.view.changed.raise()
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
	ctx, cancel := context.WithTimeout(r.ctx, seconds(stock.Within)+overdueGrace)
	defer cancel()
	asked := time.Now()
	delivery, err := r.client.Chunk(ctx, ask)
	if err != nil {
		return nil, err
	}
	defer delivery.Close()
	came.verdictTook = time.Since(asked)
	s.tablet.placement.follow(delivery.Record)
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
	verdictTook, bytesTook time.Duration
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
