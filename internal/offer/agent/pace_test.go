package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/guide"
)

func TestAnAgentSendsNoMoreQuestionsThanItsNodeWouldAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := &guidingNode{share: 1}, time.Now()
		a := n.agent(t)
		for range 5 * guide.WorkBurst {
			_, _ = a.Guide(t.Context(), &guide.Ask{Seed: 2})
		}
		require.GreaterOrEqual(t, int(n.questions.Load()), guide.WorkBurst)
		require.LessOrEqual(t, float64(n.questions.Load()), guide.WorkBurst+guide.WorkPerSecond*time.Since(began).Seconds())
	})
}

func TestAnAgentSendsNoMoreBeatsThanItsNodeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := &guidingNode{share: 1}, time.Now()
		a := n.agent(t)
		for n.beats.Load() < 3*fleetapi.BeatsPerSecond && pause.For(t.Context(), time.Millisecond) {
			a.Changed()
		}
		require.GreaterOrEqual(t, time.Since(began), 2*time.Second)
	})
}
