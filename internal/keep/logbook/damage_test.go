package logbook

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

func TestNoFlippedBitMakesASmallFileTakeMuchMemory(t *testing.T) {
	batch := NewBatch(newYear)
	spend(batch, "bus", 1)
	batch.End(newYear.Add(time.Minute))
	name, data, err := batch.encode()
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for bit := 8 * bytes.Index(data, []byte("PK\x01\x02")); bit < 8*len(data); bit++ {
		data[bit/8] ^= 1 << (bit % 8)
		_, err := verified(name, data)
		require.Error(t, err)
		data[bit/8] ^= 1 << (bit % 8)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<30))
}

// flip damages a byte of a file, counted from its start, or from its end if negative.
func flip(t *testing.T, path string, at int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[(at+len(data))%len(data)] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestTheOldestFileIsNamedAsMissingWhenItIsDamaged(t *testing.T) {
	for part, at := range map[string]int{"a table": 100, "its directory": -22} {
		g, batch := newGroup(t, 1), NewBatch(newYear.Add(time.Hour))
		lost := batch.From().Add(time.Second)
		batch.AddOutage(&fleetapi.Outage{Period: fleetapi.Period{From: lost, To: lost}, Site: "Quay", Fault: "down"})
		batch = g.write(0, batch, time.Minute)
		v := g.voters[0]
		flip(t, filepath.Join(v.config.Dir, v.folder.all()[0].name), at)
		g.write(0, batch, time.Minute)
		g.start(0, v.config.Dir)
		for range 2 {
			found, err := v.Outages(t.Context(), g.since(time.Time{}))
			require.NoError(t, err)
			require.Empty(t, found.Rows, part)
			require.Len(t, found.Missing, 1, part)
			require.WithinRange(t, lost, found.Missing[0].From, found.Missing[0].To, part)
		}
	}
}

func TestSoundFilesAreNotDeletedForADamagedMergeOfThem(t *testing.T) {
	g, batch := newGroup(t, 1), NewBatch(newYear)
	for range 2 {
		spend(batch, "bus", 1)
		batch = g.write(0, batch, time.Minute)
	}
	v := g.voters[0]
	require.NoError(t, v.folder.merge(t.Context(), v.folder.all()))
	merged, _ := v.folder.chosen()
	flip(t, filepath.Join(v.config.Dir, merged[0].name), 100)
	require.NoError(t, v.prune(t.Context()))
	found, err := v.Sites(t.Context(), g.since(newYear))
	require.NoError(t, err)
	require.Empty(t, found.Missing)
	require.EqualValues(t, 6, found.Rows[0].PlayedSeconds)
}

func TestFilesFromAClockThatWasYearsAheadExpireToo(t *testing.T) {
	g := newGroup(t, 2)
	for _, v := range g.voters {
		v.config.Keep, v.leads = 3*day, false
	}
	g.write(0, NewBatch(newYear.AddDate(10, 0, 0)), time.Hour)
	g.keepUp(1)
	batch := NewBatch(newYear)
	for n, files := range []int{2, 3, 3, 3} {
		batch = g.write(0, batch, day)
		g.keepUp(2)
		for _, v := range g.voters {
			require.Len(t, v.folder.all(), files, "after day %d", n+1)
		}
	}
	g.now = time.Unix(0, 0)
	g.write(0, NewBatch(g.now), time.Hour)
	g.keepUp(1)
	require.Len(t, g.voters[0].folder.all(), 4, "a clock that is behind costs nothing")
}
