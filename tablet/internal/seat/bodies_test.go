package seat

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/playback"
)

type trackFeed struct {
	playback.Feed
	track int
}

func (f trackFeed) Tracks() []int { return []int{f.track} }
func (trackFeed) Len() int        { return 1 }

func TestChunksThatBeginDuringASaveShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tracks, save = 4, time.Second
		var mu sync.Mutex
		var onDisk []savedBodies
		view := &View{bodies: &bodies{save: func(feeds []savedBodies) error {
			time.Sleep(save)
			mu.Lock()
			defer mu.Unlock()
			onDisk = feeds
			return nil
		}}}
		began := time.Now()
		var answers sync.WaitGroup
		for track := range tracks {
			answers.Go(func() {
				saved, err := view.Body(trackFeed{track: track}, 0, nil).Begin(0, nil)
				assert.NoError(t, err)
				assert.NoError(t, saved())
				mu.Lock()
				defer mu.Unlock()
				assert.True(t, slices.ContainsFunc(onDisk, func(s savedBodies) bool { return s.Tracks[0] == track && s.Begun[0] == 1 }))
			})
			time.Sleep(save / 10)
		}
		answers.Wait()
		require.Equal(t, 2*save, time.Since(began))
	})
}
