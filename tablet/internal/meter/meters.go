// Package meter counts what a tablet uses and shows: cellular bytes against the monthly cap, viewing time by title, and
// what passengers get. It saves the counts, and claims them at the origin.
package meter

import (
	"time"

	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

// Meters are those of one tablet. Each has its own lock, which is taken after the engine's. A lock for saving comes
// before the engine's, since a save may have that give a chunk up.
type Meters struct {
	clock     *clock
	Allowance *Allowance
	Spending  *Spending
	Viewing   *Viewing
	Reporter  *Reporter
}

// New takes the tablet's own cap on cellular, which is 0 for none. Nothing counts before restore.
func New(tasks *task.Group, store *spool.Store, ownCap int64) *Meters {
	m := &Meters{clock: new(clock), Allowance: newAllowance(store, ownCap), Reporter: newReporter(tasks.Now)}
	m.Spending = &Spending{spool: store, allowance: m.Allowance, reporter: m.Reporter}
	m.Viewing = &Viewing{tasks: tasks, spool: store, clock: m.clock, reporter: m.Reporter}
	return m
}

// Restore takes up the counts of earlier runs. views says when each saved view was last written, by its ID.
func (m *Meters) Restore(views map[string]time.Time) {
	m.Viewing.recall(views)
	m.Spending.recall()
	m.Reporter.recall(m.Spending.spool)
	m.Allowance.recall(m.Spending.spool, m.Spending.caughtUp)
}

// Start keeps the counts saved and claimed. isIdle reports that no view is being played.
func (m *Meters) Start(way Uplink, isIdle func() bool) {
	tasks := m.Viewing.tasks
	tasks.Spawn(func() { m.Viewing.keepClaiming(way, isIdle) })
	tasks.Spawn(func() { m.Spending.keepClaiming(tasks.Life, way) })
	tasks.Spawn(func() { m.Spending.keepSaving(tasks.Life) })
	tasks.Spawn(func() { holdRoom(tasks.Life, m.Spending.spool) })
}

// Close saves the counts for the last time, and the reports that the leader has not confirmed.
func (m *Meters) Close(s Situation) {
	_ = m.Viewing.Save() // A write that ended late may have a chunk that no player has had.
	m.Spending.save()
	m.Allowance.close()
	m.Reporter.save(m.Spending.spool, s)
}

// NoteOriginsClock takes the time of an answer that has just come.
func (m *Meters) NoteOriginsClock(read time.Time) {
	m.clock.hear(read)
	m.Allowance.TurnMonth(time.Now(), read)
}

// NotePassed takes a time that the origin's clock is known to have passed.
func (m *Meters) NotePassed(at time.Time) { m.clock.notePassed(at) }

// CheckCap brings the month and the count of cellular up to date, and says why cellular may not be used, if so.
func (m *Meters) CheckCap() error {
	m.Allowance.TurnMonth(time.Now(), m.clock.origins())
	refusal := m.Allowance.Refusal()
	m.Spending.CountCellular()
	return refusal
}
