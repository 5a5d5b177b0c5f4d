package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/nginxcache"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/peer"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// nginxSlack is the chunks of each disk left for nginx, which evicts only every ten seconds.
const nginxSlack = 12

// A cacheDrill has nginx on each access point in place of the product, and a plain web server for an
// origin. The links, the tablets' choices and the scoring are those of any drill.
type cacheDrill struct {
	clock
	Options
	trace     *trace.Writer
	airwaves  *airwaves
	tracks    []chunk.Track
	byFile    map[string]chunk.ID
	origin    string
	caches    []*nginxcache.Cache
	backhauls []*shape.Pipe
	shaped    atomic.Bool
}

func playOnNginx(ctx context.Context, options Options) (err error) {
	if len(options.Live.Events) > 0 || options.Namespaces || len(options.Machines.Hosts) > 0 {
		return errors.New("a drill on nginx runs on one machine, with no events or faults")
	}
	if err := options.check(); err != nil {
		return err
	}
	city := options.City
	d := &cacheDrill{Options: options, airwaves: newAirwaves(city, 1), byFile: map[string]chunk.ID{}, caches: make([]*nginxcache.Cache, len(city.APs))}
	if err := os.MkdirAll(d.Dir, 0o700); err != nil {
		return err
	}
	if d.trace, err = trace.Create(d.Dir, "nginx"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.trace.Close()) }()
	for title := range int32(len(city.Titles)) {
		track := plan.CityTrack(city, title)
		d.tracks = append(d.tracks, track)
		d.trace.Add(trace.Entry{Title: &trace.Title{Track: track.ID, Title: title}})
		for i := range track.Count {
			id := chunk.ID{Track: track.ID, Index: i}
			d.byFile[nginxcache.FileName(cachePath(id))] = id
		}
	}
	for i, ap := range city.APs {
		d.backhauls = append(d.backhauls, d.airwaves.pipe(ap.BackhaulMbps))
		d.airwaves.radios[i].total = shape.NewRadio(d.airwaves.scale, scenario.BytesPerSecond(city.RadioAPMbps))
	}
	listener, err := wire.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	d.origin = listener.Addr().String()
	serving, stop := context.WithCancel(ctx)
	var origin errgroup.Group
	origin.Go(func() error { return wire.Serve(serving, listener, nil, http.HandlerFunc(d.serveOrigin)) })
	err = errors.Join(d.run(ctx), d.forEachAP(func(ap int32) error {
		if d.caches[ap] == nil {
			return nil
		}
		return d.caches[ap].Close()
	}))
	stop()
	return errors.Join(err, origin.Wait())
}

func (d *cacheDrill) run(ctx context.Context) error {
	slog.Info("starting and warming nginx", "count", len(d.caches))
	if err := d.warm(ctx); err != nil {
		return err
	}
	d.shaped.Store(true)
	d.Zero = time.Now().Add(time.Second)
	slog.Info("driving", "vehicles", len(d.Live.Vehicles), "seconds", d.City.ScoreToS)
	driving, cancel := context.WithDeadline(ctx, d.at(d.City.ScoreToS))
	defer cancel()
	var all sync.WaitGroup
	players := score.New(d.City, d.Live, nil)
	for vehicle, views := range viewsByVehicle(d.Live) {
		all.Go(func() { newRider(d, players, views).ride(driving, &d.Live.Vehicles[vehicle]) })
	}
	for ap := range int32(len(d.caches)) {
		if score.Audited(ap) {
			all.Go(func() { d.traceContents(driving, ap) })
		}
	}
	all.Wait()
	d.trace.Add(trace.Entry{Run: &trace.Run{Zero: trace.At(d.Zero), End: trace.At(time.Now()), Renditions: d.renditions(), Scenario: digestOf(d.City, d.Live)}})
	return ctx.Err()
}

func (d *cacheDrill) forEachAP(do func(ap int32) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for ap := range int32(len(d.caches)) {
		group.Go(func() error { return do(ap) })
	}
	return group.Wait()
}

// warm starts each cache, and pulls through it what the simulator's lru peer starts with.
func (d *cacheDrill) warm(ctx context.Context) error {
	start, err := peer.New("lru", plan.FromCity(d.City, false))
	if err != nil {
		return err
	}
	return d.forEachAP(func(ap int32) (err error) {
		port, err := cluster.ReservePort()
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, port.Release()) }()
		room := int64(d.City.APs[ap].StorageGB*1e9)/d.City.ChunkBytes - nginxSlack
		d.caches[ap], err = nginxcache.Start(ctx, nginxcache.Config{
			Dir: filepath.Join(d.Dir, "nginx"+strconv.Itoa(int(ap))), Address: port.Address, Origin: d.origin,
			Index: ap, Chunks: room, ChunkBytes: d.City.ChunkBytes,
		})
		if err != nil {
			return err
		}
		var ids []chunk.ID
		for i := range d.tracks {
			held := chunk.NewSet(d.tracks[i].Count)
			start.Held(ap, &d.tracks[i], held)
			for index := range held.All() {
				ids = append(ids, chunk.ID{Track: d.tracks[i].ID, Index: index})
			}
		}
		rng := rand.New(rand.NewPCG(d.Seed, uint64(ap)))
		rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		return pullThrough(ctx, d.caches[ap].Address, ids[:min(len(ids), int(room))])
	})
}

func pullThrough(ctx context.Context, address string, ids []chunk.ID) error {
	client := &http.Client{Transport: wire.NewTransport(nil, nil)}
	defer client.CloseIdleConnections()
	for _, id := range ids {
		resp, err := getPlain(ctx, client, address, id, 0)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, resp.Body)
		if err := errors.Join(err, resp.Body.Close()); err != nil {
			return err
		}
	}
	return nil
}

const cachePattern = originapi.PathChunks + "%d/%d"

func cachePath(id chunk.ID) string { return fmt.Sprintf(cachePattern, id.Track, id.Index) }

func getPlain(ctx context.Context, client *http.Client, address string, id chunk.ID, from int64) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+cachePath(id), nil)
	if err != nil {
		return nil, err
	}
	if from > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	resp, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	return resp, wire.Check(resp)
}

// serveOrigin answers any path with a chunk of zeros: at once to a tablet, whose own link is shaped,
// and through its backhaul to a cache.
func (d *cacheDrill) serveOrigin(w http.ResponseWriter, r *http.Request) {
	zeros := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "chunk.ts", time.Time{}, bytes.NewReader(make([]byte, d.City.ChunkBytes)))
	})
	ap, err := strconv.Atoi(r.Header.Get(nginxcache.CallerHeader))
	if err != nil || !d.shaped.Load() {
		zeros(w, r)
		return
	}
	pause.For(r.Context(), duration(d.City.BackhaulRTTMs/1000))
	m := &meter{w, d.trace, trace.Transfer{Kind: score.Pull, AP: int32(ap), From: score.Origin}}
	if _, err := fmt.Sscanf(r.URL.Path, cachePattern, &m.pull.Chunk.Track, &m.pull.Chunk.Index); err != nil {
		http.NotFound(w, r)
		return
	}
	shape.Handler(zeros, func(*http.Request) []*shape.Pipe { return d.backhauls[ap : ap+1] }).ServeHTTP(m, r)
}

// A meter traces each piece of a pull as it leaves the backhaul, since nginx passes it on at once.
type meter struct {
	http.ResponseWriter
	trace *trace.Writer
	pull  trace.Transfer
}

func (m *meter) Write(p []byte) (int, error) {
	piece := m.pull
	now := trace.At(time.Now())
	piece.First, piece.Last = now, now
	piece.Bytes = int64(len(p))
	m.trace.Add(trace.Entry{Transfer: &piece})
	return m.ResponseWriter.Write(p)
}

func (m *meter) Unwrap() http.ResponseWriter { return m.ResponseWriter }

// contents lists the chunks in a cache's folder.
func (d *cacheDrill) contents(ap int32) (ids []chunk.ID) {
	files, err := d.caches[ap].Files()
	if err != nil {
		slog.Warn("can't list a cache", "ap", ap, "err", err)
	}
	for _, name := range files {
		if id, ok := d.byFile[name]; ok {
			ids = append(ids, id)
		}
	}
	return ids
}

func (d *cacheDrill) traceContents(ctx context.Context, ap int32) {
	var last []chunk.ID
	for pause.For(ctx, 20*time.Millisecond) {
		if now := d.contents(ap); !slices.Equal(now, last) {
			d.trace.Add(trace.Entry{Offering: &trace.Offering{At: trace.At(time.Now()), AP: ap, Chunks: now}})
			last = now
		}
	}
}
