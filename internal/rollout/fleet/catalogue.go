package fleet

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
)

// unreadableLife is how long a catalogue with lost manifests stands. Mending one changes no title.
const unreadableLife = 5 * time.Second

// catalogue is the live titles at one moment, with those whose licence is yet to begin. It never changes.
type catalogue struct {
	titles []origin.Listing
	tracks map[chunk.TrackID]trackRef
	// republished has the tracks of the titles that have had an earlier version.
	republished []chunk.TrackID
	// unreadable names the titles whose manifests are lost.
	unreadable []string
	made       time.Time
	lacks      lacks
	// upcoming has the first days that were yet to come, by title.
	upcoming map[string]time.Time
	// digest stands for the set of tracks and their ladders, and is 0 for none.
	digest uint64
	// changed is closed at the next change.
	changed <-chan struct{}
	// It is right only between the ends of two licences: the last that had ended, and the next. Either may be zero.
	lastEnd, nextEnd time.Time
}

// trackRef gives a track's title, and its position among that title's tracks.
type trackRef struct {
	title    *origin.Listing
	position int
}

func newCatalogue(listings []origin.Listing, changed <-chan struct{}, now time.Time) *catalogue {
	c := &catalogue{tracks: make(map[chunk.TrackID]trackRef, len(listings)), upcoming: map[string]time.Time{}, changed: changed}
	c.made, c.lacks = time.Now(), lacks{}
	for i := range listings {
		title := &listings[i]
		if len(title.Unreadable) > 0 {
			c.unreadable = append(c.unreadable, title.Name)
		}
		if title.IsUnderEmbargoAt(now) {
			c.upcoming[title.Name] = title.From
		}
		state := title.StateAt(now)
		if state == originapi.NoLongerLicensed && title.Until.After(c.lastEnd) {
			c.lastEnd = title.Until
		}
		if state != originapi.Live && state != originapi.NotYetLicensed || len(title.Tracks) == 0 {
			continue
		}
		c.titles = append(c.titles, *title)
		c.lacks.add(title)
		if !title.Until.IsZero() && (c.nextEnd.IsZero() || title.Until.Before(c.nextEnd)) {
			c.nextEnd = title.Until
		}
		for position, track := range title.Tracks {
			c.tracks[track.ID] = trackRef{title, position}
			if title.Version > 1 {
				c.republished = append(c.republished, track.ID)
			}
			c.digest += uint64(track.ID) // Track IDs are hashes already, so their sum is as good as a hash of the set.
			// Examining a title keeps its track IDs, and groups them into ladders.
			if track.Largest != position {
				c.digest += uint64(title.Tracks[track.Largest].ID)
			}
		}
	}
	return c
}

// embargoedAt names the titles that are still under embargo.
func (c *catalogue) embargoedAt(now time.Time) map[string]bool {
	embargoed := map[string]bool{}
	for name, from := range c.upcoming {
		embargoed[name] = now.Before(from)
	}
	return embargoed
}

// rightAt reports whether the licences are as they were. They go by the wall clock, which may be set either way.
func (c *catalogue) rightAt(now time.Time) bool {
	return !now.Before(c.lastEnd) && (c.nextEnd.IsZero() || now.Before(c.nextEnd))
}

func (c *catalogue) isCurrent(now time.Time) bool {
	select {
	case <-c.changed:
		return false
	default:
		return c.rightAt(now) && (len(c.unreadable) == 0 || time.Since(c.made) < unreadableLife)
	}
}

// catalogueReader keeps the leader's catalogue up with the origin's.
type catalogueReader struct {
	*tenure
	reading *refresher[*catalogue]
}

// refresh shows the leader every change that was acknowledged before the call.
func (r *catalogueReader) refresh(ctx context.Context) (*catalogue, error) {
	c, err := r.reading.refresh(ctx, func() (*catalogue, error) { return r.read(ctx) })
	if err != nil {
		// A leader may outlast its majority for some seconds, and then knows as little of the cause as any node.
		return nil, cmp.Or(r.node.host.Outage(ctx), err)
	}
	return c, nil
}

// read needs the turn of r.reading. It takes as long as a cold node needs for all the manifests. The host bounds the read of each.
func (r *catalogueReader) read(ctx context.Context) (*catalogue, error) {
	syncing, cancel := context.WithTimeout(ctx, etcdWait)
	defer cancel()
	err := r.node.host.SyncCatalogue(syncing)
	if err != nil {
		return nil, fmt.Errorf("read the catalogue: %w", err)
	}
	known := r.reading.newest
	if known != nil && known.isCurrent(r.node.Clock()) {
		return known, nil
	}
	listings, changed, err := r.node.host.Catalogue(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the catalogue: %w", err)
	}
	describeUnreadable(listings, r.state.currentSnapshot().Newest())
	c := newCatalogue(listings, changed, r.node.Clock())
	r.state.setCatalogue(c)
	return c, nil
}

func (r *catalogueReader) follow() {
	// The pause takes a run of publishes together.
	for pause.For(r.ctx, retryPause) {
		if c, err := r.refresh(r.ctx); err == nil {
			r.awaitChange(c)
		}
	}
}

// awaitChange looks at the wall clock each second, since a timer would not notice it being set.
func (r *catalogueReader) awaitChange(c *catalogue) {
	for c.isCurrent(r.node.Clock()) {
		select {
		case <-c.changed:
			return
		case <-r.ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
}
