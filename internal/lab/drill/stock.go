package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/play/stockdir"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/tablet"
)

// stocks are the folders of the tablets' own stocks.
type stocks struct {
	drill *Drill
	// list is the one that they were filled by before time 0, or nil. tracks has each title's largest then.
	list   *stock.List
	tracks map[string]chunk.TrackID
	logs   []*stockLog
}

// startsStocked reports whether tablets begin as the simulator's do. Only the part that publishes has the chunks for that.
func (o *Options) startsStocked() bool {
	return plan.HasStock(&o.City.Physics) && !o.EmptyStocks && o.Street == nil && o.drivers() == 1
}

// cityToLoad tells the origin's planner of those stocks.
func (o *Options) cityToLoad() *scenario.City {
	city := *o.City
	city.HistoryStocked = o.startsStocked()
	return &city
}

func (s *stocks) path(name string) string { return filepath.Join(s.drill.options.Dir, "stocks", name) }

// fill gives each tablet all that fits of the origin's list, as links to one file for each chunk.
func (s *stocks) fill(ctx context.Context) error {
	d := s.drill
	if !d.options.startsStocked() || !d.leads() {
		return nil
	}
	encoded, err := s.fetchList(ctx)
	if err == nil {
		s.list, err = stock.DecodeList(encoded)
	}
	if err == nil {
		err = s.writeChunks()
	}
	if err != nil {
		return fmt.Errorf("stock the tablets: %w", err)
	}
	return errors.Join(parallel.Map(len(d.views), func(vehicle int) error { return s.link(vehicle, encoded) })...)
}

func (s *stocks) fetchList(ctx context.Context) ([]byte, error) {
	c := s.drill.Cluster
	for {
		answer, err := c.Operator.Lookup(ctx, originapi.StockName, "")
		if err != nil {
			return nil, err
		}
		current, err := originapi.VerifyLookup(c.Bundle, answer)
		if err != nil {
			return nil, err
		}
		blob, err := c.Operator.Do(ctx, originapi.Request{Method: http.MethodGet, Path: originapi.PathBlobs + current.Manifest.String()})
		if err == nil {
			defer blob.Body.Close()
			return io.ReadAll(blob.Body)
		}
		if !pause.For(ctx, retryAfter) { // The leader is still making it.
			return nil, err
		}
	}
}

func (s *stocks) writeChunks() error {
	city, c := s.drill.options.City, s.drill.catalogue
	largest := stock.FullShelf(s.list, stock.Room(int64(city.TabletGB*1e9), city.ChunkBytes, false))
	s.tracks = map[string]chunk.TrackID{}
	for _, track := range c.acknowledged {
		if s.tracks[track.Title] == 0 {
			s.tracks[track.Title] = track.ID
		}
	}
	err := os.MkdirAll(s.path("all"), 0o700)
	if err != nil {
		return err
	}
	for i, t := range city.Titles {
		for index := range largest.Of(s.tracks[t.Name]) {
			b, err := c.titles[i].sent[0].Chunk(0, int(index))
			if err == nil {
				err = os.WriteFile(filepath.Join(s.path("all"), stockdir.Name(chunk.ID{Track: s.tracks[t.Name], Index: index})), b, 0o600)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *stocks) link(vehicle int, list []byte) error {
	path := s.path(strconv.Itoa(vehicle))
	err := stockdir.New(context.Background(), path, 0).Follow(list)
	for id := range s.first(vehicle).All() {
		if err != nil {
			break
		}
		err = os.Link(filepath.Join(s.path("all"), stockdir.Name(id)), filepath.Join(path, stockdir.Name(id)))
	}
	return err
}

func (s *stocks) isShared(vehicle int) bool {
	return slices.ContainsFunc(s.drill.views[vehicle], func(view int32) bool { return s.drill.options.Live.Views[view].Seat > 0 })
}

// first gives what a vehicle has at time 0.
func (s *stocks) first(vehicle int) *stock.Shelf {
	if s.list == nil {
		return stock.NewShelf(new(stock.List), 0, nil)
	}
	return stock.FullShelf(s.list, plan.StockRoom(&s.drill.options.City.Physics, vehicle, s.isShared(vehicle)))
}

// equip gives a vehicle's tablet its size and its stock. The log has no place for the stock of one without a view.
func (s *stocks) equip(vehicle int, config *tablet.Config) {
	d, physics := s.drill, &s.drill.options.City.Physics
	if len(physics.TabletMixGB) > 0 {
		config.Physics.TabletGB = float64(physics.TabletBytes(vehicle)) / 1e9
	}
	config.ServesSeats = s.isShared(vehicle)
	if plan.StockRoom(physics, vehicle, config.ServesSeats) == 0 || len(d.views[vehicle]) == 0 {
		return
	}
	l := &stockLog{drill: d, vehicle: vehicle, since: map[chunk.ID]time.Time{}}
	first, transfer, isAudited := s.first(vehicle), config.Observer.Transfer, score.Audited(int32(vehicle))
	config.Stock, config.Observer.Stocked = s.path(strconv.Itoa(vehicle)), l.stocked
	config.Observer.Transfer = func(t tablet.Transfer) {
		id := chunk.ID{Track: s.tracks[t.Title], Index: t.Chunk}
		if !isAudited && t.Source == tablet.Kept && t.Rung == 0 && first.Has(id) {
			l.add(trace.Transfer{Kind: score.Carries, Chunk: id, First: trace.At(d.Zero), Last: trace.At(t.Last)})
		}
		transfer(t)
	}
	if isAudited {
		for id := range first.All() {
			l.since[id] = d.Zero
		}
		s.logs, config.Observer.Unstocked = append(s.logs, l), l.unstocked
	}
}

// close logs what the audited vehicles still carry. Their tablets have stopped.
func (s *stocks) close() {
	for _, l := range s.logs {
		for id := range l.since {
			l.unstocked(uint64(id.Track), id.Index)
		}
	}
}

// A stockLog traces one vehicle's stock, under its first view.
type stockLog struct {
	drill   *Drill
	vehicle int

	mu    sync.Mutex
	since map[chunk.ID]time.Time
}

func (l *stockLog) add(t trace.Transfer) {
	t.View = l.drill.views[l.vehicle][0]
	l.drill.recordsOf(l.vehicle).trace.Add(trace.Entry{Transfer: &t})
}

func (l *stockLog) stocked(s tablet.Stocking) {
	id := chunk.ID{Track: chunk.TrackID(s.Track), Index: s.Chunk}
	l.add(trace.Transfer{Kind: score.Stocked, AP: s.AP, Chunk: id, First: trace.At(s.First), Last: trace.At(s.Last), Bytes: s.Bytes})
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.Stored {
		l.since[id] = s.Last
	}
}

func (l *stockLog) unstocked(track uint64, index int32) {
	id := chunk.ID{Track: chunk.TrackID(track), Index: index}
	l.mu.Lock()
	defer l.mu.Unlock()
	since, carried := l.since[id]
	if carried {
		l.add(trace.Transfer{Kind: score.Carries, Chunk: id, First: trace.At(since), Last: trace.At(time.Now())})
	}
	delete(l.since, id)
}
