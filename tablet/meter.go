package tablet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/viewing"
)

// Viewing time is in the spool before the player has the chunk, with what is needed to know that chunk again.
// Each run of the tablet has a meter and a file of its own, so tablets that are made from one disk share none.
const (
	meterSuffix = ".meter"
	// viewingFile has the one meter of an earlier release.
	viewingFile = "viewing"
)

// savedMeter has the keys of viewing.Meter, and three more.
type savedMeter struct {
	viewing.Meter
	// Run counts the starts with this spool. The highest has the passages that hold.
	Run uint64 `cbor:"4,keyasint"`
	// Passages are by the IDs of views.
	Passages map[string]viewing.Passage `cbor:"5,keyasint"`
	// Unread names the meters' files that this run could not read. Its passages allow for those.
	Unread []string `cbor:"6,keyasint,omitempty"`
}

// claimant counts viewing time by title. The tablet's lock guards all but saving, which is taken before that.
type claimant struct {
	meter    viewing.Meter
	run      uint64
	unread   []string
	passages map[string]*viewing.Passage
	// earlier has the meters of earlier runs, by their files. Only claimViewing uses it.
	earlier map[string]*viewing.Meter
	// changed is set while the spool lacks something.
	changed bool
	saving  sync.Mutex
}

func (c *claimant) add(title string, seconds float64) {
	c.meter.Add(entryNow(title, seconds))
	c.changed = true
}

func entryNow(title string, seconds float64) viewing.Entry {
	return viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: title, Seconds: seconds}
}

// recallViewing leaves a file that it can't read, for the next start.
func (t *Tablet) recallViewing() {
	c := &t.claimant
	c.meter.Claim.Meter = rand.Uint64()
	c.passages, c.earlier = map[string]*viewing.Passage{}, map[string]*viewing.Meter{}
	if t.cfg.Spool == "" {
		return
	}
	names := []string{viewingFile}
	files, _ := spooled(t.cfg.Spool, meterSuffix) // The spool has just been listed.
	for _, file := range files {
		names = append(names, file.stem+meterSuffix)
	}
	var latest savedMeter
	for _, name := range names {
		var saved savedMeter
		err := t.load(name, &saved)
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
	for _, view := range t.names.views {
		passage, known := latest.Passages[view.id]
		passage.Unsure = passage.Unsure || lost
		if known || lost {
			c.passages[view.id] = &passage
		}
	}
	c.changed = len(c.passages) > 0
}

// bindPassage makes a view's passage outlast it in memory, and a restart.
func (t *Tablet) bindPassage(id string, v *View) {
	t.mu.Lock()
	defer t.mu.Unlock()
	v.passage = cmp.Or(t.claimant.passages[id], v.passage)
	t.claimant.passages[id] = v.passage
}

func (t *Tablet) forgetPassage(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.claimant.passages, id)
}

// saveMeter returns once the spool has all that was counted before the call. If it can't have, the film goes on.
func (t *Tablet) saveMeter() (saved bool) {
	if t.cfg.Spool == "" {
		return true
	}
	t.claimant.saving.Lock()
	defer t.claimant.saving.Unlock()
	t.mu.Lock()
	file := t.claimant.takeChanges()
	t.mu.Unlock()
	return t.writeMeter(file)
}

// countShown counts a player's total only once the spool has it. Otherwise the time could be claimed now, and
// again when the player reports it to the next run.
func (t *Tablet) countShown(id string, v *View, p progress) (saved bool) {
	c := &t.claimant
	c.saving.Lock()
	defer c.saving.Unlock()
	t.mu.Lock()
	passage := *v.passage
	fresh := passage.Show(p.Shown)
	c.changed = c.changed || fresh > 0 || v.passage.Unsure
	file := c.takeChanges()
	t.mu.Unlock()
	if file == nil {
		return true
	}
	file.Passages[id] = passage
	if fresh > 0 {
		file.Add(entryNow(v.edition.Name, fresh))
	}
	if !t.writeMeter(file) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	stale := c.changed || c.meter.Last != file.Last
	v.countWatched(v.passage.Show(p.Shown), v.showing(p.At))
	c.changed = stale
	return true
}

// writeMeter needs the lock for saving.
func (t *Tablet) writeMeter(file *savedMeter) (saved bool) {
	c := &t.claimant
	if file == nil || t.cfg.Spool == "" {
		return true
	}
	name := fmt.Sprintf("%016x%s", file.Claim.Meter, meterSuffix)
	err := t.saveOverChunks(func() error { return t.save(name, file) })
	if err != nil {
		slog.Debug("can't save the viewing time", "error", err)
		t.mu.Lock()
		defer t.mu.Unlock()
		c.changed = true
	}
	return err == nil
}

// takeChanges gives what to save, or nil if the spool has it. It needs the tablet's lock.
func (c *claimant) takeChanges() *savedMeter {
	if !c.changed {
		return nil
	}
	c.changed = false
	file := &savedMeter{Meter: *c.meter.Clone(), Run: c.run, Unread: c.unread, Passages: map[string]viewing.Passage{}}
	for id, passage := range c.passages {
		file.Passages[id] = *passage
	}
	return file
}
