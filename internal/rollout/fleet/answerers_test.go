package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

func TestALateQuestionIsRefusedOnlyWhileOthersWait(t *testing.T) {
	a := quietAnswerers(func() guide.City { return guide.City{} })
	answers := make(chan []byte, 2)
	for range 2 {
		a.queue <- &question{
			ask:  guide.Ask{Tracks: []chunk.TrackID{1}, Count: 10, AP: flow.None},
			at:   time.Now().Add(-2 * guideTurnWait),
			done: func(answer []byte) { answers <- answer },
		}
	}
	go a.work(t.Context())
	require.Nil(t, <-answers)
	require.NotNil(t, <-answers)
}
