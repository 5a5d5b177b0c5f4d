package demo

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/tablet"
)

// ridesAtOnce bounds the tablets that pages have asked for. The oldest makes way.
const ridesAtOnce = 4

// rides gives each playback an empty tablet of its own, so that each shows the chunks arriving.
type rides struct {
	demo    *Demo
	ctx     context.Context //nolint:containedctx // rides outlive the requests that begin them
	running sync.WaitGroup

	mu     sync.Mutex
	begun  int
	active []*ride
}

// ride is a tablet in one of the town's vehicles.
type ride struct {
	id      string
	vehicle int
	hls     http.Handler
	end     context.CancelFunc
	cut     powerCut

	mu     sync.Mutex
	pieces []piece
	handed map[int32]int
}

// piece is what the page is told of a transfer.
type piece struct {
	Chunk  int32         `json:"chunk"`
	Rung   int           `json:"rung"`
	Source tablet.Source `json:"source"`
	AP     int32         `json:"ap"`
	Bytes  int64         `json:"bytes"`
	At     float64       `json:"at"`
}

// progress is the page's view of a ride. Times count from the start of the drive.
type progress struct {
	Now     float64 `json:"now"`
	Vehicle int     `json:"vehicle"`
	Pieces  []piece `json:"pieces"`
	// Handed has the rung of each chunk that the player has been given.
	Handed map[int32]int `json:"handed"`
	Cut    powerCut      `json:"cut"`
}

func newRides(ctx context.Context, d *Demo) *rides { return &rides{demo: d, ctx: ctx} }

func (d *Demo) seconds(at time.Time) float64 { return at.Sub(d.drill.Zero).Seconds() }

// busiestVehicle picks the vehicle that passes the most access points while the clip plays.
func (d *Demo) busiestVehicle(from float32) (best int) {
	to, most := from+float32(clipChunks*d.city.ChunkS), 0
	for i, v := range d.live.Vehicles {
		passed := map[int32]bool{}
		for _, c := range v.Contacts {
			if c.Leave > from && c.Enter < to {
				passed[c.AP] = true
			}
		}
		if len(passed) > most {
			best, most = i, len(passed)
		}
	}
	return best
}

func (rs *rides) begin() (*ride, error) {
	d := rs.demo
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if err := rs.ctx.Err(); err != nil {
		return nil, err
	}
	rs.begun++
	ctx, end := context.WithCancel(rs.ctx)
	now := float32(d.seconds(time.Now()))
	r := &ride{id: strconv.Itoa(rs.begun), vehicle: d.busiestVehicle(now), end: end, pieces: []piece{}, handed: map[int32]int{}}
	vehicle := scenario.Vehicle{RouteKnown: true}
	vehicle.Contacts, r.cut = throughCut(d.live.Vehicles[r.vehicle].Contacts, span{now + d.cut.From, now + d.cut.To})
	config := d.drill.TabletConfig(ctx, &vehicle)
	config.Observer.Transfer = func(t tablet.Transfer) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.pieces = append(r.pieces, piece{t.Chunk, t.Rung, t.Source, t.AP, t.Bytes, d.seconds(t.Last)})
	}
	config.Observer.Handed = func(h tablet.Handover) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.handed[h.Chunk] = h.Rung
	}
	t, err := tablet.New(config)
	if err != nil {
		end()
		return nil, err
	}
	r.hls = http.StripPrefix("/rides/"+r.id, t.Handler())
	rs.running.Go(func() { _ = t.Run(ctx) })
	if rs.active = append(rs.active, r); len(rs.active) > ridesAtOnce {
		rs.active[0].end()
		rs.active = rs.active[1:]
	}
	return r, nil
}

func (rs *rides) find(id string) (*ride, error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	i := slices.IndexFunc(rs.active, func(r *ride) bool { return r.id == id })
	if i < 0 {
		return nil, wire.Errorf(http.StatusGone, "this ride has made way for newer ones")
	}
	return rs.active[i], nil
}

func (r *ride) progress(now float64) progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	return progress{Now: now, Vehicle: r.vehicle, Pieces: slices.Clone(r.pieces), Handed: maps.Clone(r.handed), Cut: r.cut}
}
