package guide_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/scenario"
)

var cityFolder = flag.String("city", "", "a scenario to answer from, in place of a generated town")

func benchTown() (town, error) {
	if *cityFolder == "" {
		return generated()
	}
	files, err := scenario.LoadCity(*cityFolder)
	if err != nil {
		return town{}, err
	}
	return planned(files)
}

// BenchmarkAnswer decodes, answers and encodes the questions of many rides, on one core.
func BenchmarkAnswer(b *testing.B) {
	c, err := benchTown()
	require.NoError(b, err)
	c.Densities = new(guide.Densities)
	var asks [][]byte
	c.rides(2000, func(ask *guide.Ask, _ *guide.Answer) {
		encoded, err := wire.CBOR.Marshal(ask)
		require.NoError(b, err)
		asks = append(asks, encoded)
	})
	for _, name := range []string{"steady", "new placement"} {
		b.Run(name, func(b *testing.B) {
			var asked, answered int
			var answer guide.Answer
			for n := 0; b.Loop(); n++ {
				var ask guide.Ask
				body := asks[n*7919%len(asks)] // A prime stride keeps one ride's access points out of the caches.
				require.NoError(b, wire.CBOR.Unmarshal(body, &ask))
				c.Answer(&ask, &answer)
				asked += len(body)
				answered += encodedSize(b, &answer)
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "answers/s")
			b.ReportMetric(float64(asked)/float64(b.N), "B/ask")
			b.ReportMetric(float64(answered)/float64(b.N), "B/answer")
		})
		c.Number = c.Number.Next()
	}
}
