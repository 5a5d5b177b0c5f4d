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

// cityEntries are those of 8,000 titles with dates, 30,000 purges, and some tablets that have been enrolled again.
func cityEntries(tablets int) (entries []withheld.Entry) {
	random := rand.New(rand.NewPCG(1, 0))
	for i := range 38_000 + tablets {
		e, since := withheld.Purged(chunk.TrackID(random.Uint64()), withheld.Forever), withheld.Stamp{Era: 1, Count: int64(i)}
		switch {
		case i < 8000:
			e.Kind, e.Since, e.From, e.Until = withheld.Terms, since, 1_800_000_000, 1_900_000_000
		case i >= 38_000:
			key := withheld.Key{Kind: withheld.Credential, Subject: fmt.Sprint("tablet/bus-", i)}
			e = withheld.Entry{Key: key, Since: since, Serial: fmt.Sprintf("%040x", random.Uint64())}
		}
		e.Revision = int64(i + 1)
		entries = append(entries, e)
	}
	return entries
}

// BenchmarkACitysList gives the figures of journal/withheld-list.md.
func BenchmarkACitysList(b *testing.B) {
	authority, err := trust.NewAuthority()
	require.NoError(b, err)
	for _, tablets := range []int{0, 60_000} {
		entries := cityEntries(tablets)
		version := withheld.Version{Cluster: 1, Era: 1, Revision: int64(len(entries))}
		whole, h := Sign(authority, 0, version, entries), new(Holder)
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
				h.Ends(withheld.Grant{Title: 5, First: 7, Given: version})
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
