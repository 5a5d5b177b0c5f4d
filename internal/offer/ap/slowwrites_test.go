package ap

import (
	"io"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/offer/disk"
)

func TestRelaysReachTheirTabletsFromTheMomentThatWritesHang(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const chunks, size = 12, 100_000
		card := &freezer{FS: &disk.Model{}, thawed: make(chan struct{})}
		// The spare room is full by the time of the hang.
		s := o.site(0, func(c *Config) { c.Disk, c.Quota = card, 4*size })
		f := o.publish("a", 1, chunks, size)
		s.knows(f)
		t.Cleanup(func() { close(card.thawed) })
		relay := func(v *visitor, index int32) {
			b, _, err := v.get(request(f.chunk(index), true))
			assert.NoError(t, err, "chunk %d", index)
			assert.True(t, string(f.chunks[index]) == string(b), "chunk %d", index)
		}
		// With a second viewer, the track's chunks go to the disk.
		viewers := []*visitor{s.visit(1, nil), s.visit(2, nil)}
		for index := range int32(chunks / 2) {
			relay(viewers[index%2], index)
		}

		card.frozen.Store(true)
		var watching sync.WaitGroup
		for i, v := range viewers {
			watching.Go(func() {
				for index := int32(chunks/2 + i); index < chunks && !t.Failed(); index += 2 {
					relay(v, index)
				}
			})
		}
		watching.Wait()
		require.True(t, card.stuck.Load())
	})
}

func TestOnlyTheTimeBetweenReadsCountsAsLagAndItAddsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowSource, w := io.Pipe()
		go func() {
			time.Sleep(time.Minute)
			_, _ = io.Copy(w, strings.NewReader("abcd"))
		}()
		lagged := make(chan struct{})
		body := newLagTimer(iotest.OneByteReader(slowSource), time.Second, func() { close(lagged) })
		for range 4 {
			_, err := body.Read(make([]byte, 1))
			require.NoError(t, err)
			require.False(t, body.expired)
			time.Sleep(300 * time.Millisecond)
		}
		body.pause()
		require.True(t, body.expired)
		<-lagged
	})
}
