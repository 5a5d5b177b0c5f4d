package meter

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// A counting is one call of count.
type counting struct {
	passage *viewing.Passage
	advance func(*viewing.Passage) float64
	saves   []func() error

	// next is the passage as it will be, and fresh what then counts.
	next   viewing.Passage
	fresh  viewing.Entry
	isDone bool
	err    error
}

// count is the only place where viewing is counted. advance moves a passage on, and gives the seconds that are new.
// They count as far as they could have been played, and only once the spool has them.
// Otherwise they could be claimed now, and again after a restart.
// saves wait for the other files without which the player gets nothing. If one fails, nothing counts.
//
// All that have waited for one save share the next, so a busload waits no longer than two saves take.
func (c *Viewing) count(passage *viewing.Passage, advance func(*viewing.Passage) float64, saves ...func() error) error {
	own := &counting{passage: passage, advance: advance, saves: saves}
	c.mu.Lock()
	c.queue = append(c.queue, own)
	c.mu.Unlock()

	c.saving.Lock()
	defer c.saving.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for !own.isDone {
		c.countTogether(c.takeBatch())
	}
	return own.err
}

// takeBatch gives the first that waits of each passage.
func (c *Viewing) takeBatch() (batch []*counting) {
	c.queue = slices.DeleteFunc(c.queue, func(one *counting) bool {
		isFirst := !slices.ContainsFunc(batch, func(other *counting) bool { return other.passage == one.passage })
		if isFirst {
			batch = append(batch, one)
		}
		return isFirst
	})
	return batch
}

// countTogether needs both locks, and gives up mu while it waits for the disk.
func (c *Viewing) countTogether(batch []*counting) {
	var ahead []*counting
	for _, one := range batch {
		if c.prepare(one) {
			ahead = append(ahead, one)
		}
	}
	if len(ahead) > 0 {
		err := c.saveAhead(ahead)
		for _, one := range ahead {
			if err != nil {
				one.err = fmt.Errorf("the viewing time can't be saved: %w: %w", spool.ErrUnavailable, err)
			}
		}
	}
	takesBack := c.awaitSaves(batch)
	for _, one := range batch {
		one.isDone = true
		if one.err != nil {
			c.credits[one.passage].refund(one.fresh.Seconds)
			continue
		}
		*one.passage = one.next
		if one.fresh.Seconds > 0 {
			c.meter.Add(one.fresh)
			c.reporter.countWatched(one.fresh.Seconds, one.next.Playtime.Of)
		}
	}
	if takesBack {
		_ = c.saveAhead(nil) // If this fails too, it is tried again.
	}
}

// prepare works out a count, and reports whether the spool must have it first.
func (c *Viewing) prepare(one *counting) (needsSave bool) {
	was, next := one.passage, &one.next
	*next = *was
	possible := c.credits[was].take(c.now(), next.Bound(c.now(), one.advance(next)))
	one.fresh = viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: next.Playtime.Of.Title, Seconds: possible}
	if possible > 0 {
		c.meter.Doubted = c.clock.isWrong() || c.meter.Doubted && !c.meter.IsSettled()
	}
	waitsOtherwise := was.Playtime.Waiting != next.Playtime.Waiting || was.Playtime.IsPlayingOn() != next.Playtime.IsPlayingOn()
	return c.spool.Folder() != "" && (possible > 0 || waitsOtherwise || was.Unsure != next.Unsure || was.Back != next.Back)
}

// saveAhead saves the meter as it will be after some counts. It needs both locks, and gives up mu meanwhile.
func (c *Viewing) saveAhead(batch []*counting) error {
	file := c.takeChanges()
	for _, one := range batch {
		for id, p := range c.passages {
			if p == one.passage {
				file.Passages[id] = one.next
			}
		}
		if one.fresh.Seconds > 0 {
			file.Add(one.fresh)
		}
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	return c.writeMeter(file)
}

// awaitSaves reports that one has failed, so that what was saved ahead must be taken back. It gives up mu meanwhile.
func (c *Viewing) awaitSaves(batch []*counting) (failed bool) {
	c.mu.Unlock()
	defer c.mu.Lock()
	for _, one := range batch {
		if one.err != nil {
			continue
		}
		for _, saved := range one.saves {
			one.err = cmp.Or(one.err, saved())
		}
		failed = failed || one.err != nil
	}
	return failed
}
