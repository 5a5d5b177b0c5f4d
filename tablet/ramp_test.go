package tablet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhereARampEnds(t *testing.T) {
	const ms, size = time.Millisecond, 900
	for name, c := range map[string]struct {
		// first is when the first 100 bytes come, and each the time for every further 100.
		first, each, lasted time.Duration
		bytes               int64
	}{
		"a slow link":  {first: 190 * ms, each: 150 * ms, lasted: 390 * ms, bytes: 200},
		"a fast link":  {first: 70 * ms, each: 10 * ms, lasted: 90 * ms, bytes: 300},
		"a late start": {first: 2000 * ms, each: 10 * ms, lasted: 600 * ms},
	} {
		var r ramp
		lasted, _ := r.soFar(50 * ms)
		require.Equal(t, 50*ms, lasted, "all time counts until a byte comes")
		for n := range int64(9) {
			r.note(c.first+time.Duration(n)*c.each, 100*(n+1), size)
		}
		lasted, bytes := r.soFar(time.Minute)
		require.Equal(t, c.lasted, lasted, name)
		require.Equal(t, c.bytes, bytes, name)
	}
}
