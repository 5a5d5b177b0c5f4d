package catalogue

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// A receipt stops a command that has been carried out. One that has not may come long after its author has given it
// up, or has given another. So a late command is refused if the audit log has a change since then that it could undo.

// lateAfter is the time for which commands count as given at once, so that either may come first. Without it,
// whoever kept getting tokens for a name could fend off its revocation.
const lateAfter = 2 * time.Second

// writesBack is the kind of command that gets no such time. It writes whole sites, with all that its author read and
// did not mean to change, so it can't count as coming after a change that it did not see.
const writesBack = "aps"

// undoes gives, for each kind of command, the kinds of entry that it could undo. Both are named as in the log.
var undoes = map[string][]string{
	"hold":       {"hold"},
	"replan":     {"hold", "replan", "rollback"},
	"rollback":   {"hold", "replan", "rollback"},
	"allowance":  {"allowance"},
	"lines":      {"lines"},
	"lease":      {"lease"},
	"forecasts":  {"forecasts", "city"},
	"aps":        {"aps", "aps/retire", "city"},
	"aps/retire": {"aps", "city"},
	"city":       {"aps", "forecasts", "city"},
	"token":      {"token", "revoke"},
	"revoke":     {"token", "enrol"},

	"settings":      {"settings"},
	"events":        {"events", "events/cancel"},
	"events/cancel": {"events"},

	"allowance/correct": {"allowance/correct"},
}

// Mark marks the audit log as it is now. Call Sync first.
func (c *AuditLog) Mark() originapi.Mark {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	last := c.audit.archived
	if n := len(c.audit.entries); n > 0 {
		last = c.audit.entries[n-1].id
	}
	return originapi.NewMark(max(last, startOf(c.mirror.now().Era)), time.Now())
}

// startOf sorts between the IDs of an era's entries and those of all earlier ones.
func startOf(era uint32) string {
	if era <= trust.FirstEra {
		return ""
	}
	return fmt.Sprintf("%08x", era)
}

// checkGivenIn gives a 412 if the command was given before the restore that began an era. Its author spoke of another.
func (m *Command) checkGivenIn(era uint32) error {
	if m == nil {
		return nil
	}
	if last, _, err := m.order.Seen.Read(); err == nil && last < startOf(era) {
		return wire.Errorf(http.StatusPreconditionFailed, "this command was given before the origin's last restore: give it again if it is still wanted")
	}
	return nil
}

// CheckCurrent gives a 412 if the command is late, and could undo a change that its author did not see. Once checks
// that before the first step.
func (m *Command) CheckCurrent(ctx context.Context) error { return m.checkRest(ctx, 0) }

// checkRest is CheckCurrent for the intent's objects from some place on. A step that reads its conditions first, and
// then calls this, undoes no change however long its write takes: the log has that change, or a condition fails.
func (m *Command) checkRest(ctx context.Context, place int) error {
	if m == nil || m.order.Seen == "" || undoes[m.order.Intent.What] == nil {
		return nil
	}
	after, _, err := m.order.Seen.Read()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%s is not a mark from %s", originapi.HeaderSeen, originapi.PathMark)
	}
	if !m.isLate() {
		return nil
	}
	m.checkedThrough, err = m.checkAfter(ctx, max(after, m.checkedThrough), place, func(originapi.Action) bool { return true })
	return err
}

// isLate is false for a command with no mark.
func (m *Command) isLate() bool {
	if m == nil {
		return false
	}
	_, at, err := m.order.Seen.Read()
	return err == nil && (m.order.Intent.What == writesBack || time.Since(at).Abs() >= lateAfter)
}

// CheckUnchanged gives a 412 if a command of some kind has come since this one's first step. The log has that one
// after this, so however close the two are, a further step must not undo it.
func (m *Command) CheckUnchanged(ctx context.Context, kind string) error {
	own := m.receipt.value.Entry
	if own == nil {
		return nil
	}
	begun := false
	// The receipt has the entry's key, which sorts no later than its ID, but for the letters.
	_, err := m.checkAfter(ctx, own.ID[:strings.LastIndex(own.ID, "-")], 0, func(later originapi.Action) bool {
		begun = begun || lettersOf(later.ID) == lettersOf(own.ID)
		return begun && later.What == kind
	})
	return err
}

// checkAfter gives a 412 if the command, with its objects from some place on, could undo one of the entries after an
// ID that count. It asks about each in order, and gives the ID up to which it has found none.
func (m *Command) checkAfter(ctx context.Context, after string, place int, counts func(originapi.Action) bool) (through string, err error) {
	for {
		page, err := m.catalogue.log.Actions(ctx, m.order.Archive, after, time.Time{})
		if err != nil || len(page) == 0 {
			return after, err
		}
		for _, later := range page {
			if counts(later) && m.couldUndo(later, place) {
				return after, wire.Errorf(http.StatusPreconditionFailed, "this command came late, and would undo the %q of %s at %s: give it again if it is still wanted",
					later.What, later.Who, later.Time.Format(time.RFC3339))
			}
		}
		after = page[len(page)-1].ID
	}
}

// namesFrom reports whether the intent has an object at some place or later.
func (m *Command) namesFrom(place int, object string) bool {
	if m.places == nil {
		m.places = map[string]int{}
		for i, named := range m.order.Intent.Objects {
			m.places[named] = i
		}
	}
	last, named := m.places[object]
	return named && last >= place
}

func (m *Command) couldUndo(later originapi.Action, place int) bool {
	intent, own := m.order.Intent, m.receipt.value.Entry
	happened := later.Problem == "" || later.Problem == originapi.Unsettled
	isOwn := own != nil && lettersOf(own.ID) == lettersOf(later.ID)
	// Only a detail that is a whole body tells that two commands ask for the same.
	agrees := later.What == intent.What && later.Detail == intent.Detail && json.Valid([]byte(intent.Detail))
	overlaps := len(intent.Objects) == 0 || len(later.Objects) == 0 || slices.ContainsFunc(later.Objects, func(o string) bool { return m.namesFrom(place, o) })
	return slices.Contains(undoes[intent.What], later.What) && happened && !isOwn && !agrees && overlaps
}

func lettersOf(id string) string {
	return strings.TrimSuffix(id[strings.LastIndex(id, "-")+1:], unplaced)
}
