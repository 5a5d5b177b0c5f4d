package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/importer"
)

// BenchmarkTraces imports a million fixes: 1,000 vehicles that wander for nearly three hours.
func BenchmarkTraces(b *testing.B) {
	var text strings.Builder
	text.WriteString("vehicle,time,lon,lat\n")
	r := rand.New(rand.NewPCG(1, 1))
	for vehicle := range 1000 {
		lon, lat := -8.7+0.2*r.Float64(), 41+0.2*r.Float64()
		for step := range 1000 {
			lon += 0.002 * (r.Float64() - 0.5)
			lat += 0.002 * (r.Float64() - 0.5)
			fmt.Fprintf(&text, "v%d,%s,%.6f,%.6f\n", vehicle, clockAt(0, 10*step).Format(time.DateTime), lon, lat)
		}
	}
	c := importer.Default()
	c.GPS, c.Sites = []string{write(b, "gps.csv", text.String())}, 200
	for b.Loop() {
		_, _, _, err := importer.Import(c)
		require.NoError(b, err)
	}
}
