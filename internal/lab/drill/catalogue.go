package drill

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
)

// A catalogue publishes the scenario's titles, and remembers their bytes to check playbacks by.
type catalogue struct {
	drill *Drill
	// film, if set, is in every title.
	film []publish.Reel

	mu           sync.Mutex
	titles       []versions
	acknowledged []*title.Track
}

// versions lists all that was sent of a title, oldest first. The last may be unacknowledged.
type versions struct {
	publishing sync.Mutex
	sent       []*publish.Package
	acked      int
}

func newCatalogue(d *Drill) *catalogue {
	return &catalogue{drill: d, titles: make([]versions, len(d.options.City.Titles))}
}

// forEach calls do for the titles that have one of the statuses, several at a time.
func (c *catalogue) forEach(ctx context.Context, do func(context.Context, int32) error, statuses ...scenario.Status) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for i, t := range c.drill.options.City.Titles {
		if slices.Contains(statuses, t.Status) {
			group.Go(func() error { return do(ctx, int32(i)) })
		}
	}
	return group.Wait()
}

func (c *catalogue) publishAll(ctx context.Context, statuses ...scenario.Status) error {
	return c.forEach(ctx, c.publish, statuses...)
}

// makeVersion makes the bytes of a title's next version.
func (c *catalogue) makeVersion(index int32) (*publish.Package, error) {
	city, v := c.drill.options.City, &c.titles[index]
	t := city.Titles[index]
	film := c.film
	if film == nil {
		film = c.drill.browsers.filmOf(index)
	}
	p, err := publish.SyntheticFilm(t.Name, uint64(len(v.sent)), int(t.Chunks), c.drill.options.chunkSizes(), city.ChunkS, film)
	if err != nil {
		return nil, fmt.Errorf("title %s: %w", t.Name, err)
	}
	if city.IsLastResort(len(p.Manifest.Tracks) - 1) {
		p.EndWithLastResort()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	v.sent = append(v.sent, p)
	return p, nil
}

// foresee makes every version that another part of the drill will publish. This part hears of no
// acknowledgement, so it leaves stale versions to the checker.
func (c *catalogue) foresee(ctx context.Context) error {
	foresee := func(_ context.Context, index int32) error {
		_, err := c.makeVersion(index)
		return err
	}
	err := c.forEach(ctx, foresee, scenario.StatusLive, scenario.StatusRetiring, scenario.StatusNew)
	for _, e := range c.drill.options.Live.Events {
		if e.Kind == scenario.Republish && err == nil {
			err = foresee(ctx, e.Target)
		}
	}
	return err
}

// publish publishes a new version of a title.
func (c *catalogue) publish(ctx context.Context, index int32) error {
	d, v := c.drill, &c.titles[index]
	v.publishing.Lock()
	defer v.publishing.Unlock()
	t := d.options.City.Titles[index]
	p, err := c.makeVersion(index)
	if err != nil {
		return err
	}
	entry, err := publish.Send(ctx, d.Cluster.Operator, p, t.Forecast, nil)
	if err != nil {
		return fmt.Errorf("publish %s: %w", t.Name, err)
	}
	manifest := asVersion(p, entry.Version)
	c.mu.Lock()
	defer c.mu.Unlock()
	v.acked = len(v.sent)
	for rung := range manifest.Tracks {
		track := &manifest.Tracks[rung]
		c.acknowledged = append(c.acknowledged, track)
		event := history.Event{Kind: history.Published, Title: t.Name, Version: entry.Version, Track: track.ID}
		for _, chunk := range track.Chunks {
			event.Hashes = append(event.Hashes, history.Short(chunk.Hash))
		}
		d.history.Record(event)
		d.trace.Add(trace.Entry{Title: &trace.Title{Track: track.ID, Title: index, Rung: rung}})
	}
	return nil
}

func asVersion(p *publish.Package, version uint64) *title.Manifest {
	manifest := *p.Manifest
	manifest.Tracks = slices.Clone(manifest.Tracks)
	manifest.SetVersion(version)
	return &manifest
}

// deposit makes a title's first version again, in this machine's depot. Sixty machines would
// otherwise ask the origin for longer than their drill lasts.
func (c *catalogue) deposit(_ context.Context, index int32) error {
	p, err := c.makeVersion(index)
	if err != nil {
		return err
	}
	for rung, track := range asVersion(p, 1).Tracks {
		for i, described := range track.Chunks {
			data, err := p.Chunk(rung, i)
			if err == nil {
				err = c.drill.Cluster.Deposit(chunk.ID{Track: track.ID, Index: int32(i)}, described, data)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *catalogue) withdraw(ctx context.Context, title int32) error {
	_, err := c.drill.Cluster.Operator.Withdraw(ctx, c.drill.options.City.Titles[title].Name)
	return err
}

// A witness checks one view's bytes against what was published, with no help from the product's
// hashes. They must all be of one version, and none older than the last that was acknowledged when
// the view began.
type witness struct {
	catalogue *catalogue
	title     int32
	oldest    int
	version   *publish.Package // once the first chunk has shown it
}

func (c *catalogue) witness(title int32) *witness {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &witness{catalogue: c, title: title, oldest: max(c.titles[title].acked-1, 0)}
}

// confirms checks a chunk against the rung that the tablet says it is in.
func (w *witness) confirms(index int32, rung int, played []byte) bool {
	possible := []*publish.Package{w.version}
	if w.version == nil {
		w.catalogue.mu.Lock()
		possible = w.catalogue.titles[w.title].sent[w.oldest:]
		w.catalogue.mu.Unlock()
	}
	for _, p := range possible {
		if published, err := p.Chunk(rung, int(index)); err == nil && bytes.Equal(published, played) {
			w.version = p
			return true
		}
	}
	return false
}
