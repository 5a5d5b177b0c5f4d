package catalogue

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/wire"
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
	"lines":      {"lines"},
	"forecasts":  {"forecasts", "city"},
	"aps":        {"aps", "aps/retire", "city"},
	"aps/retire": {"aps", "city"},
	"city":       {"aps", "forecasts", "city"},
	"token":      {"token", "revoke"},
	"revoke":     {"token", "enrol"},
}

// Mark marks the audit log as it is now. Call Sync first.
func (c *Catalogue) Mark() originapi.Mark {
	c.mu.RLock()
	defer c.mu.RUnlock()
	last := c.audit.archived
	if n := len(c.audit.entries); n > 0 {
		last = c.audit.entries[n-1].id
	}
	return originapi.NewMark(last, time.Now())
}

// CheckCurrent gives a 412 if the command is late, and could undo a change that its author did not see. Once checks
// that before the first step.
func (m *Command) CheckCurrent(ctx context.Context) error {
	intent := m.order.Intent
	if m.order.Seen == "" || undoes[intent.What] == nil {
		return nil
	}
	after, at, err := m.order.Seen.Read()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%s is not a mark from %s", originapi.HeaderSeen, originapi.PathMark)
	}
	if intent.What != writesBack && time.Since(at).Abs() < lateAfter {
		return nil
	}
	return m.checkAfter(ctx, after, func(originapi.Action) bool { return true })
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
	return m.checkAfter(ctx, own.ID[:strings.LastIndex(own.ID, "-")], func(later originapi.Action) bool {
		begun = begun || lettersOf(later.ID) == lettersOf(own.ID)
		return begun && later.What == kind
	})
}

// checkAfter gives a 412 if the command could undo one of the entries after an ID that count. It asks about each in order.
func (m *Command) checkAfter(ctx context.Context, after string, counts func(originapi.Action) bool) error {
	objects := map[string]bool{}
	for _, object := range m.order.Intent.Objects {
		objects[object] = true
	}
	for {
		page, err := m.catalogue.Actions(ctx, m.order.Archive, after, time.Time{})
		if err != nil || len(page) == 0 {
			return err
		}
		for _, later := range page {
			if counts(later) && m.couldUndo(later, objects) {
				return wire.Errorf(http.StatusPreconditionFailed, "this command came late, and would undo the %q of %s at %s: give it again if it is still wanted",
					later.What, later.Who, later.Time.Format(time.RFC3339))
			}
		}
		after = page[len(page)-1].ID
	}
}

func (m *Command) couldUndo(later originapi.Action, objects map[string]bool) bool {
	intent, own := m.order.Intent, m.receipt.value.Entry
	happened := later.Problem == "" || later.Problem == originapi.Unsettled
	isOwn := own != nil && lettersOf(own.ID) == lettersOf(later.ID)
	// Only a detail that is a whole body tells that two commands ask for the same.
	agrees := later.What == intent.What && later.Detail == intent.Detail && json.Valid([]byte(intent.Detail))
	overlaps := len(objects) == 0 || len(later.Objects) == 0 || slices.ContainsFunc(later.Objects, func(o string) bool { return objects[o] })
	return slices.Contains(undoes[intent.What], later.What) && happened && !isOwn && !agrees && overlaps
}

func lettersOf(id string) string {
	return strings.TrimSuffix(id[strings.LastIndex(id, "-")+1:], unplaced)
}
