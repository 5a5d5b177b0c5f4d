package origin

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// examineAgain is the wait before a title that could not be examined is tried again, since that reads all of it.
	examineAgain = time.Minute
	// examineGap takes a run of publishes together, since each round sorts the catalogue.
	examineGap = time.Second
)

// examiner reads the manifests of titles whose entries lack something, and amends those.
type examiner struct {
	catalogue *catalogue.Catalogue
	config    *Config
	group     peer.Group
	outlines  *outline.Cache
	titles    *replica.Shelf
}

// examineTitles finds the ladders of the titles whose manifests have no findings, as an earlier release's
// don't. Until then their renditions are not mixed. It also parts the ladders that such a release has mixed wrongly.
// Each node takes its share, the most wanted first.
func (x *examiner) examineTitles(ctx context.Context) {
	done := map[title.Hash]bool{}
	for running := true; running; running = pause.For(ctx, examineGap) {
		maps.DeleteFunc(done, func(manifest title.Hash, _ bool) bool { return !x.catalogue.Library.HasManifest(manifest) })
		titles, changed := x.catalogue.Library.Titles()
		slices.SortStableFunc(titles, func(a, b originapi.Title) int { return cmp.Compare(b.Forecast, a.Forecast) })
		var again <-chan time.Time
		for _, entry := range titles {
			if done[entry.Manifest] || !x.examines(entry) {
				continue
			}
			err := x.examine(ctx, entry)
			switch {
			case ctx.Err() != nil:
				return
			case err != nil:
				x.config.Log.Warn("can't find a title's ladders yet", "title", entry.Name, "error", err)
				changed, again = nil, time.After(examineAgain)
			default:
				done[entry.Manifest] = true
			}
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// examines reports whether a title is in this node's share, and has tracks enough for a ladder.
func (x *examiner) examines(entry originapi.Title) bool {
	turn := crc32.ChecksumIEEE([]byte(entry.Name)) % uint32(len(x.group.All))
	return x.group.All[turn] == x.group.Self && len(x.catalogue.Library.Tracks(entry)) > 1
}

func (x *examiner) examine(ctx context.Context, entry originapi.Title) error {
	known, err := x.outlines.Outline(ctx, entry.Manifest)
	if err != nil || !known.Unexamined && known.SetsFollowed {
		return err
	}
	encoded, err := x.titles.Read(ctx, entry.Manifest)
	if err != nil {
		return err
	}
	m, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	if !known.Unexamined && !mix.MayGarble(m) {
		x.outlines.NoteSetsFollowed(ctx, entry.Manifest, known)
		return nil
	}
	examiner := mix.ExamineAgain(m)
	for _, track := range examiner.Tracks() {
		for index, c := range m.Tracks[track].Chunks {
			b, err := x.titles.Read(ctx, c.Hash)
			if err != nil {
				return err
			}
			examiner.Read(track, index, b)
		}
	}
	if !examiner.Amend(m) {
		x.outlines.NoteSetsFollowed(ctx, entry.Manifest, known)
		return nil
	}
	encoded, err = m.Encode()
	if err != nil {
		return err
	}
	err = x.amend(ctx, entry, title.NewObject(encoded))
	if err == nil {
		x.config.Log.Info("examined a title's renditions", "title", entry.Name, "ladders", m.Ladders())
	}
	return err
}

// amend keeps the version, and so its track IDs and its copies in the city. It leaves alone a title
// that has been replaced meanwhile.
func (x *examiner) amend(ctx context.Context, entry originapi.Title, manifest title.Object) error {
	return x.catalogue.Update(ctx, func() error {
		current := x.catalogue.Library.Title(entry.Name)
		if current.Manifest != entry.Manifest {
			return nil
		}
		edit, err := x.catalogue.Library.Edit(originapi.Change{Name: entry.Name, Changes: current.Changes})
		if err != nil {
			return err
		}
		fence := x.catalogue.Shelves.Fence(catalogue.Titles)
		err = secure(ctx, x.titles, fence, manifest)
		if err != nil {
			return err
		}
		return edit.Amend(ctx, fence, manifest.Hash)
	})
}
