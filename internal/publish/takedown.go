package publish

import (
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// ErrTakenDown is the refusal of a listed title that has been withdrawn or purged.
var ErrTakenDown = errors.New("a list leaves it down")

// checkTakedown takes the entry over which the item would be committed. A later takedown makes that commit fail.
func (p Publisher) checkTakedown(item Item, entry originapi.Title) error {
	isAsked := slices.ContainsFunc(p.BringBack, func(name string) bool { return title.Spelling(name) == title.Spelling(item.Name) })
	if !item.IsListed || isAsked || entry.State == originapi.Live || entry.Version == 0 || entry.Held == originapi.HeldReplaced {
		return nil
	}
	how := "withdrawn"
	if entry.State == originapi.Unknown {
		how = "purged"
	}
	return fmt.Errorf("it has been %s, and %w. Take it off the list, or give its name to --bring-back", how, ErrTakenDown)
}
