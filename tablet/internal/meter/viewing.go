package meter

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/boot"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

// Viewing time is in the spool before the player has the chunk, with what is needed to know that chunk again.
// Each run of the tablet has a meter and a file of its own, so tablets that are made from one disk share none.
const (
	ViewingSuffix = ".meter"
	// OldViewingFile has the one meter of an earlier release.
	OldViewingFile = "viewing"
	// RememberedEnds is weeks of a seat's views. Each adds some 110 bytes to every save of the meter.
	RememberedEnds = 1024
	// strangersAge is the seconds for which a view that the tablet has no record of is taken to have played before its first report.
	strangersAge = 15
)

// savedMeter has the keys of viewing.Meter, and some more.
type savedMeter struct {
	viewing.Meter
	// Run counts the starts with this spool. The highest has the passages that hold.
	Run uint64 `cbor:"4,keyasint"`
	// Passages are by the IDs of views.
	Passages map[string]viewing.Passage `cbor:"5,keyasint"`
	// Unread names the meters' files that this run could not read. Its passages allow for those.
	Unread []string `cbor:"6,keyasint,omitempty"`
	// Ended are the IDs of the views that have ended and may yet count more, oldest first.
	Ended []string `cbor:"7,keyasint,omitempty"`
	// Forgets is set once Ended has had to let go of a view.
	Forgets bool `cbor:"8,keyasint,omitempty"`
	// Passed is a time that the origin's clock had passed, in seconds since 1970.
	Passed int64 `cbor:"9,keyasint,omitempty"`
	// Credits are by seat.
	Credits     map[string]savedCredit `cbor:"10,keyasint,omitempty"`
	ReserveUsed float64                `cbor:"11,keyasint,omitempty"`
	// Place is where the file was written. Release 6 saved none.
	Place string `cbor:"12,keyasint,omitempty"`
}

// Viewing counts viewing time by title. A passage changes only under both of its locks.
type Viewing struct {
	tasks    *task.Group
	spool    *spool.Store
	clock    *clock
	reporter *Reporter

	// saving is held for a save. It comes before mu, which guards the rest.
	saving, mu sync.Mutex
	meter      viewing.Meter
	run        uint64
	// place is what savedMeter.Place gets.
	place    string
	unread   []string
	ended    []string
	forgets  bool
	passages map[string]*viewing.Passage
	// credits has those of passengers' views.
	credits map[*viewing.Passage]*Credit
	reserve balance
	// savedCredits are of the seats from before the start that have yet to use a view.
	savedCredits map[string]savedCredit
	// attending has the views to which ffmpeg has a connection.
	attending map[*viewing.Passage]*attendance
	// earlier has the meters of earlier runs, by their files. Only keepClaiming uses it.
	earlier map[string]*viewing.Meter
	// queue has the counts that wait for the next save.
	queue []*counting
	// changed is set while the spool lacks something.
	changed bool
}

// recall leaves a file that it can't read, for the next start.
func (c *Viewing) recall(views map[string]time.Time) {
	c.meter = viewing.NewMeter(rand.Uint64())
	c.passages, c.earlier = map[string]*viewing.Passage{}, map[string]*viewing.Meter{}
	c.attending, c.credits = map[*viewing.Passage]*attendance{}, map[*viewing.Passage]*Credit{}
	if c.spool.Folder() == "" {
		return
	}
	c.place = placeOf(c.spool)
	var latest savedMeter
	for _, name := range append(c.spool.ListTwins(ViewingSuffix), OldViewingFile) {
		saved, err := spool.LoadTwins[savedMeter](c.spool, name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			slog.Warn("viewing time that the origin had not yet saved can't be read", "error", err)
			c.unread = append(c.unread, name)
		default:
			c.earlier[name] = &saved.Meter
		}
		if err == nil && saved.Run >= latest.Run {
			latest = saved
		}
	}
	c.run = latest.Run + 1 + uint64(len(c.unread)) // Each of those may be a later run's, and readable next time.
	lost := slices.ContainsFunc(c.unread, func(name string) bool { return !slices.Contains(latest.Unread, name) })
	c.ended, c.forgets = latest.Ended, latest.Forgets
	c.recallCredits(&latest)
	c.clock.notePassed(time.Unix(latest.Passed, 0))
	mayBeCopy := latest.Place != "" && latest.Place != c.place
	ids := slices.AppendSeq(slices.Clone(c.ended), maps.Keys(views))
	for id, passage := range latest.Passages {
		if passage.MayCountMore() && !slices.Contains(ids, id) { // It has ended since that save.
			c.ended = append(c.ended, id)
			ids = append(ids, id)
		}
	}
	for _, id := range ids {
		passage, known := latest.Passages[id]
		passage.Unsure = passage.Unsure || lost
		passage.Playtime.PlaysOn = passage.Playtime.PlaysOn && !mayBeCopy // Its player's next request shows which copy it has.
		if known || lost {
			c.passages[id] = &passage
		}
	}
	c.changed = len(c.passages) > 0
	c.dateViews(views)
}

// placeOf names a spool's folder, its machine and that machine's boot. No two running copies of a spool share one.
func placeOf(store *spool.Store) string {
	folder, _ := filepath.Abs(store.Folder()) // The boot alone tells machines apart.
	return boot.ID() + ":" + folder
}

// dateViews has the time of a view whose beginning no meter's file has run from the last write of its own file.
func (c *Viewing) dateViews(views map[string]time.Time) {
	for id, written := range views {
		passage := cmp.Or(c.passages[id], new(viewing.Passage))
		passage.Playtime.At = cmp.Or(passage.Playtime.At, unixSeconds(written))
		c.passages[id] = passage
	}
}

// now is in seconds since 1970. Setting the clock doesn't move it before the next start.
func (c *Viewing) now() float64 { return unixSeconds(c.tasks.Started) + c.tasks.Now() }

func unixSeconds(at time.Time) float64 { return float64(at.UnixMicro()) / 1e6 }

// End keeps the passage of a view that ends if that may yet count more.
func (c *Viewing) End(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	passage := c.passages[id]
	if passage == nil || !passage.MayCountMore() {
		delete(c.passages, id)
		return
	}
	c.noteEnded(id)
}

// Forget ends a passenger's view. The next save leaves it out, and only what it gives, which may be nil, can count more of it.
func (c *Viewing) Forget(id string) (left *Remainder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if passage := c.passages[id]; c.credits[passage] != nil {
		left = &Remainder{meter: c, passage: passage, credit: c.credits[passage]}
	}
	delete(c.credits, c.passages[id])
	delete(c.passages, id)
	c.changed = true
	return left
}

// endedPassage gives the passage of a view that has ended, or nil for one that may have been forgotten.
func (c *Viewing) endedPassage(id string) *viewing.Passage {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.passages[id] == nil && c.forgets {
		return nil
	}
	c.passages[id] = cmp.Or(c.passages[id], &viewing.Passage{Playtime: viewing.Playtime{At: c.now() - strangersAge}})
	c.noteEnded(id)
	return c.passages[id]
}

// noteEnded makes a view the latest of the ended ones. Their passages outlast a restart, as those of other views do.
func (c *Viewing) noteEnded(id string) {
	c.ended = append(slices.DeleteFunc(c.ended, func(other string) bool { return other == id }), id)
	for len(c.ended) > RememberedEnds {
		delete(c.passages, c.ended[0])
		c.ended, c.forgets = c.ended[1:], true
	}
}

// reviewClock doubts the time that was counted before the clock was seen to be wrong. It needs the lock.
func (c *Viewing) reviewClock() {
	if !c.meter.Doubted && !c.meter.IsSettled() && c.clock.isWrong() {
		c.meter.Doubted, c.changed = true, true
	}
}

// Save returns once the spool has the meter as it was before the call.
func (c *Viewing) Save() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	c.mu.Lock()
	c.reviewClock()
	var file *savedMeter
	if c.changed {
		file = c.takeChanges()
	}
	c.mu.Unlock()
	if file == nil {
		return nil
	}
	return c.writeMeter(file)
}

// writeMeter needs the lock for saving.
func (c *Viewing) writeMeter(file *savedMeter) error {
	err := c.spool.KeepTwins(FileOf(&file.Meter, ViewingSuffix), file)
	if err != nil {
		slog.Debug("can't save the viewing time", "error", err)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.changed = true
		c.spool.NoteSaved(err)
	}
	return err
}

// takeChanges gives what to save. It needs the lock.
func (c *Viewing) takeChanges() *savedMeter {
	c.changed = false
	file := &savedMeter{Meter: *c.meter.Clone(), Run: c.run, Unread: c.unread, Ended: slices.Clone(c.ended), Forgets: c.forgets}
	file.Passed, file.Place = c.clock.lastPassed().Unix(), c.place
	c.putCredits(file)
	file.Passages = map[string]viewing.Passage{}
	for id, passage := range c.passages {
		file.Passages[id] = *passage
	}
	return file
}

// FileOf names the first file of a meter.
func FileOf(meter *viewing.Meter, suffix string) string {
	return fmt.Sprintf("%016x%s", meter.Claim.Meter, suffix)
}
