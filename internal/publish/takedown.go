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
	var how string
	switch {
	case !item.IsListed || isAsked || entry.Held == originapi.HeldReplaced:
		return nil
	case entry.State == originapi.Withdrawn, entry.TakenDown:
		how = "withdrawn"
	case entry.State == originapi.Unknown && entry.Version > 0:
		how = "purged"
	default:
		return nil
	}
	return fmt.Errorf("it has been %s, and %w. Take it off the list, or give its name to --bring-back", how, ErrTakenDown)
}
