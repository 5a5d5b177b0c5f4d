package tally

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBytesAreNotSpreadOverATimeWithoutAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got Tally
		start := time.Now()
		got.Count(100)
		time.Sleep(time.Second)
		got.Count(200)
		time.Sleep(time.Minute)
		got.Count(0)
		got.Count(5)
		require.Equal(t, Tally{{start, start.Add(time.Second), 300}, {time.Now(), time.Now(), 5}}, got)
	})
}
