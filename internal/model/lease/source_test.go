package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

func liveRows(n int) (rows []Row) {
	random := rand.New(rand.NewPCG(1, 0))
	for i := range n {
		entry := Entry{Name: fmt.Sprint("a-film-of-the-year-", i), Version: 1, Manifest: title.Sum(fmt.Append(nil, i))}
		for range 4 {
			entry.Tracks = append(entry.Tracks, chunk.TrackID(random.Uint64()))
		}
		rows = append(rows, Row{Entry: entry, Live: true})
	}
	return rows
}

func TestChangesLeadFromAnyNodesCatalogueToAnothers(t *testing.T) {
	random, rows, now := rand.New(rand.NewPCG(1, 0)), liveRows(30), time.Unix(1e9, 0)
	near := func() time.Time { return now.Add(time.Duration(random.Int64N(int64(time.Minute))) - 30*time.Second) }
	held, mark := NewCatalogue(nil), Mark{}
	for revision := int64(1); revision < 2000; revision++ {
		now = now.Add(time.Second)
		row := &rows[random.IntN(len(rows))]
		row.Entry.Version, row.Live, row.Revision = uint64(revision), random.IntN(5) > 0, revision
		row.From, row.Until = []time.Time{{}, near()}[random.IntN(2)], []time.Time{{}, near()}[random.IntN(2)]
		if random.IntN(3) > 0 {
			continue
		}
		clock := near()
		source := NewSource(slices.Clone(rows), 1, revision, clock)
		changes := source.Since(mark)
		require.Equal(t, mark == Mark{}, changes.Whole)
		held, mark = held.With(changes), source.MarkAt(clock)
		require.Equal(t, mark.Root, held.Root())
		for _, row := range rows {
			extract, found := held.Find(row.Entry.Name)
			isClosed := !row.Live || row.From.After(clock) || !row.Until.IsZero() && row.Until.Before(clock)
			require.Equal(t, !isClosed, found && extract.IsOf(mark))
		}
	}
}

func TestAnEditedExtractIsOfNoCatalogue(t *testing.T) {
	source := NewSource(liveRows(5), 1, 1, time.Now())
	for what, edit := range map[string]func(*Entry){
		"name": func(e *Entry) { e.Name += "x" }, "version": func(e *Entry) { e.Version++ }, "manifest": func(e *Entry) { e.Manifest[0]++ },
		"tracks": func(e *Entry) { e.Tracks = []chunk.TrackID{1, 2, 3, 4} }, "until": func(e *Entry) { e.Until++ },
	} {
		extract, _ := source.Find("a-film-of-the-year-3")
		edit(&extract.Entry)
		require.False(t, extract.IsOf(source.MarkAt(time.Now())), what)
	}
}

func TestChangesDoNotNameAnEmbargoedTitle(t *testing.T) {
	rows, now := liveRows(1), time.Now()
	rows[0].From, rows[0].Revision = now.Add(time.Hour), 2
	source := NewSource(rows, 1, 2, now)
	changes, guess := source.Since(Mark{Era: 1, Revision: 1}), Entry{Name: rows[0].Entry.Name}
	require.Empty(t, NewCatalogue([]Entry{rows[0].Entry}).With(changes).Entries(), "a holder that had it drops it")
	require.Equal(t, []Entry{guess}, NewCatalogue([]Entry{guess}).With(changes).Entries(), "a guess at its name is not confirmed")
	require.Empty(t, source.Whole().Open)
	require.False(t, source.HoldsAt(rows[0].From))
}

// BenchmarkACitysCatalogue gives what one change of 8,000 titles costs an origin node, or a tablet.
func BenchmarkACitysCatalogue(b *testing.B) {
	rows, now := liveRows(8000), time.Now()
	rows[0].Revision = 2
	source, has := NewSource(rows, 1, 2, now), Mark{Era: 1, Revision: 1, At: now.Unix()}
	for name, work := range map[string]func() Changes{
		"make":  func() Changes { return NewSource(rows, 1, 2, now).Whole() },
		"since": func() Changes { return source.Since(has) },
		"apply": func() Changes { source.With(source.Since(has)); return Changes{} },
	} {
		b.Run(name, func(b *testing.B) {
			var changes Changes
			for b.Loop() {
				changes = work()
			}
			encoded, err := cbor.Marshal(changes)
			require.NoError(b, err)
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
	}
}
