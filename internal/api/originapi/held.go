package originapi

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/withheld"
)

// PathLetBack takes an operator's POST of a LetBack, and answers with the Title. Bodies are JSON.
const PathLetBack = "/v1/title/let-back"

// Held says what became of a restored title's film after the backup, as far as the origin has been told.
type Held string

// The kinds of held title.
const (
	// HeldReplaced has been taken down by nobody.
	HeldReplaced Held = "replaced"
	// HeldTakenDown was withdrawn, and may have been purged too.
	HeldTakenDown Held = "taken down"
	// HeldRecalled was replaced while the title was closed, or by a version with a stricter rating.
	HeldRecalled Held = "recalled"
	// HeldForgotten was purged so long ago that the list no longer says why.
	HeldForgotten Held = "forgotten"
)

// HeldKinds lists them.
var HeldKinds = []Held{HeldReplaced, HeldTakenDown, HeldRecalled, HeldForgotten}

// HeldFor gives the gravest of a hold's reasons, or nothing for none.
func HeldFor(hold withheld.Hold) Held {
	switch {
	case hold.Has(withheld.HoldWithdrawn):
		return HeldTakenDown
	case hold.Has(withheld.HoldForgotten):
		return HeldForgotten
	case hold.Has(withheld.HoldRecalled):
		return HeldRecalled
	case hold != 0:
		return HeldReplaced
	}
	return ""
}

// LetBack makes a held title's film live again, as a new version.
type LetBack struct {
	Change
	Licence
	// Age is its rating. With none, it keeps its own, unless the restore may have lost a stricter one. It is then unrated.
	Age *int `json:"age,omitempty"`
}

// LetBackTitle is a title that has been let back.
type LetBackTitle struct {
	Title
	// IsUnrated says that it has lost its rating.
	IsUnrated bool `json:"unrated,omitempty"`
}

// LetBack fails with a 412 if the title has changed since it was read, as it has if more has been handed back.
func (c *Client) LetBack(ctx context.Context, request LetBack) (entry LetBackTitle, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodPost, PathLetBack, request, &entry)
	return entry, err
}

// PurgeHeld deletes a held title for good, if it is as it was read.
func (c *Client) PurgeHeld(ctx context.Context, change Change) error {
	return c.Call(ctx, wire.JSON, http.MethodPost, PathPurge, PurgeRequest{Change: change, Held: true}, new(Title))
}
