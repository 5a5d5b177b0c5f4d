package publish

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/media/dash"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// stamp sums up all that publishing an item depends on: what is asked, and the states of its files.
func (p Publisher) stamp(item Item, files *witness) title.Hash {
	sum := sha256.New()
	fmt.Fprintf(sum, "%q %s %#v %v %v %s %q\n",
		item.Name, given(item.Forecast), item.Shares, item.Licence.From, item.Licence.Until, given(p.AddRungs), cut.Recipe)
	fmt.Fprint(sum, p.Cut.Pauses+item.Length.text)
	if p.LastResort != nil {
		fmt.Fprint(sum, "last resort ", *p.LastResort)
	}
	if p.NewVersion {
		fmt.Fprint(sum, "anew by ", version.Current())
	}
	if item.Details != (Details{}) {
		fmt.Fprintf(sum, "%q", item.Details)
	}
	if item.Details.hasPoster() {
		_ = files.look(item.Details.Poster) // Reading it reports any trouble.
	}
	states := files.states()
	for _, path := range slices.Sorted(maps.Keys(states)) {
		fmt.Fprintf(sum, "%q %v\n", filepath.Clean(path), states[path])
	}
	return title.Hash(sum.Sum(nil))
}

func given[T any](value *T) string {
	if value == nil {
		return "as before"
	}
	return fmt.Sprint(*value)
}

// stampOf gives the stamp that an item would be published under now, without decoding its picture or sound.
func (p Publisher) stampOf(ctx context.Context, item Item) (title.Hash, error) {
	files := newWitness()
	if isDASH(item.Source) {
		err := p.withDASH(item.Source, files, func(dir folder) error {
			_, err := readContents(dir, dash.Entry)
			return err
		})
		_, isToBeCut := errors.AsType[needsCutting](err)
		if !isToBeCut {
			return p.stamp(item, files), err
		}
	}
	if isVideo(item.Source) {
		_, err := p.videoFiles(ctx, item.Source, files)
		return p.stamp(item, files), err
	}
	root, entry, err := locate(item.Source, files)
	if err == nil {
		_, err = readContents(root, entry)
	}
	return p.stamp(item, files), err
}
