package withhold

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// cityEntries are those of 8,000 titles with dates, 10,000 more that are purged, a horizon, and some tablets that have been enrolled again.
func cityEntries(tablets int) (entries []withheld.Entry) {
	random, now := rand.New(rand.NewPCG(1, 0)), withheld.Stamp{Era: 1, Count: 3}
	var kept []chunk.TrackID
	for i := range 18_000 {
		first := chunk.TrackID(random.Uint64())
		t := withheld.Title{ID: chunk.TrackID(random.Uint64())}
		t = t.Published(withheld.Edition{First: first}, withheld.Date{Unix: 1_800_000_000}, withheld.Date{Unix: 1_900_000_000}, false, now)
		if i < 8000 {
			kept = append(kept, first)
		} else {
			t, entries = t.Withdrew(now).Purged(false, now), append(entries, withheld.Purged(first, withheld.Forever))
		}
		entries = append(entries, t.Entries()...)
	}
	entries = append(entries, withheld.HorizonOf(withheld.Version{Era: 1, Revision: 1}, 1_700_000_000, 0, kept))
	for i := range tablets {
		key := withheld.Key{Kind: withheld.Credential, Subject: fmt.Sprint("tablet/bus-", i)}
		entries = append(entries, withheld.Entry{Key: key, Since: withheld.Stamp{Era: 1, Count: int64(i)}, Serial: fmt.Sprintf("%040x", random.Uint64())})
	}
	for i := range entries {
		entries[i].Revision = int64(i + 1)
	}
	return entries
}

// BenchmarkACitysList gives the figures of journal/withheld-list.md.
func BenchmarkACitysList(b *testing.B) {
	authority, err := trust.NewAuthority()
	require.NoError(b, err)
	for _, tablets := range []int{0, 60_000} {
		entries := cityEntries(tablets)
		dated := entries[0].Track
		version := withheld.Version{Cluster: 1, Era: 1, Revision: int64(len(entries))}
		whole, h := Sign(authority, 0, version, nil, entries), new(Holder)
		b.Run(fmt.Sprint("take whole, tablets=", tablets), func(b *testing.B) {
			before := liveBytes()
			for b.Loop() {
				h = Open(Config{Bundle: authority.Bundle})
				require.NoError(b, h.Take(whole))
			}
			b.ReportMetric(float64(whole.Bytes()), "wire-B")
			b.ReportMetric(liveBytes()-before, "held-B")
		})
		b.Run(fmt.Sprint("verdict, tablets=", tablets), func(b *testing.B) {
			for b.Loop() {
				h.Ends(withheld.Grant{Title: 5, First: 7, Given: version, At: 1_850_000_000})
			}
		})
		b.Run(fmt.Sprint("new view, tablets=", tablets), func(b *testing.B) {
			for b.Loop() {
				h.Bars(withheld.Grant{Title: 5, First: dated, Given: version, At: 1_850_000_000}, 1_850_000_000)
			}
		})
	}
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
