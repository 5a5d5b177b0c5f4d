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
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// examineAgain is the wait before a title that could not be examined is tried again, since that reads all of it.
	examineAgain = time.Minute
	// examineGap takes a run of publishes together, since each round sorts the catalogue.
	examineGap = time.Second
)

// examineTitles finds the ladders of the titles whose manifests have no findings, as an earlier release's
// don't. Until then their renditions are not mixed. Each node takes its share, the most wanted first.
func (s *service) examineTitles(ctx context.Context) {
	done := map[title.Hash]bool{}
	for running := true; running; running = pause.For(ctx, examineGap) {
		maps.DeleteFunc(done, func(manifest title.Hash, _ bool) bool { return !s.catalogue.HasManifest(manifest) })
		titles, changed := s.catalogue.Titles()
		slices.SortStableFunc(titles, func(a, b originapi.Title) int { return cmp.Compare(b.Forecast, a.Forecast) })
		var again <-chan time.Time
		for _, entry := range titles {
			if done[entry.Manifest] || !s.examines(entry) {
				continue
			}
			err := s.examine(ctx, entry)
			switch {
			case ctx.Err() != nil:
				return
			case err != nil:
				s.config.Log.Warn("can't find a title's ladders yet", "title", entry.Name, "error", err)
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
func (s *service) examines(entry originapi.Title) bool {
	turn := crc32.ChecksumIEEE([]byte(entry.Name)) % uint32(len(s.group.All))
	return s.group.All[turn] == s.group.Self && len(s.catalogue.Tracks(entry)) > 1
}

func (s *service) examine(ctx context.Context, entry originapi.Title) error {
	known, err := s.outlines.Outline(ctx, entry.Manifest)
	if err != nil || !known.Unexamined {
		return err
	}
	encoded, err := s.titles.Read(ctx, entry.Manifest)
	if err != nil {
		return err
	}
	m, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	examiner := mix.Examine(m)
	for _, track := range examiner.Tracks() {
		for index, c := range m.Tracks[track].Chunks {
			b, err := s.titles.Read(ctx, c.Hash)
			if err != nil {
				return err
			}
			examiner.Read(track, index, b)
		}
	}
	m.Findings = examiner.Findings()
	if len(m.Findings) == 0 {
		return nil
	}
	encoded, err = m.Encode()
	if err != nil {
		return err
	}
	err = s.amend(ctx, entry, title.NewObject(encoded))
	if err == nil {
		s.config.Log.Info("examined a title's renditions", "title", entry.Name, "ladders", m.Ladders())
	}
	return err
}

// amend keeps the version, and so its track IDs and its copies in the city. It leaves alone a title
// that has been replaced meanwhile.
func (s *service) amend(ctx context.Context, entry originapi.Title, manifest title.Object) error {
	return s.catalogue.Update(ctx, func() error {
		current := s.catalogue.Title(entry.Name)
		if current.Manifest != entry.Manifest {
			return nil
		}
		edit, err := s.catalogue.Edit(originapi.Change{Name: entry.Name, Changes: current.Changes})
		if err != nil {
			return err
		}
		fence := s.catalogue.Fence(catalogue.Titles)
		err = secure(ctx, s.titles, fence, manifest)
		if err != nil {
			return err
		}
		return edit.Amend(ctx, fence, manifest.Hash)
	})
}
