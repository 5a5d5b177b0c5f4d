package agent

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
)

// guidingNode answers a question with itself. It refuses one with a seed of 0, and lets one of 1 go unanswered.
type guidingNode struct {
	share                              float32
	requests, beats, questions, echoes atomic.Int32
}

func (n *guidingNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.requests.Add(1)
	link := http.NewResponseController(w)
	for link.EnableFullDuplex() == nil && link.Flush() == nil {
		var beat fleetapi.Beat
		if fleetapi.ReadFrame(r.Body, 1<<20, &beat) != nil || fleetapi.WriteFrame(w, n.news(beat.Question)) != nil {
			return
		}
	}
}

func (n *guidingNode) news(question *fleetapi.Question) fleetapi.News {
	if question == nil {
		n.beats.Add(1)
		return fleetapi.News{GuideShare: n.share}
	}
	var ask guide.Ask
	if wire.CBOR.Unmarshal(question.Ask, &ask) != nil {
		n.echoes.Add(1)
		return fleetapi.News{}
	}
	n.questions.Add(1)
	switch ask.Seed {
	case 0:
		return fleetapi.News{Reply: &fleetapi.Reply{ID: question.ID, Echo: true}}
	case 1:
		return fleetapi.News{}
	}
	return fleetapi.News{Reply: &fleetapi.Reply{ID: question.ID, Answer: question.Ask}}
}

func (n *guidingNode) agent(t *testing.T) *Agent {
	a := New(Config{Origin: clientOf(t, n), Station: &station{}})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { a.Run(t.Context()) })
	require.Eventually(t, a.Connected, patience, poll)
	return a
}

func TestGuidesTakeNoRequestBesideTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &guidingNode{share: 1}
		a := n.agent(t)
		_, err := a.Guide(t.Context(), &guide.Ask{Seed: 0})
		require.True(t, wire.Overloaded(err))
		require.Eventually(t, func() bool { return n.echoes.Load() == 1 }, patience, poll)

		impatient, cancel := context.WithTimeout(t.Context(), poll)
		defer cancel()
		_, err = a.Guide(impatient, &guide.Ask{Seed: 1})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		var asking sync.WaitGroup
		answers := make([][]byte, 20)
		for i := range answers {
			asking.Go(func() { answers[i], _ = a.Guide(t.Context(), &guide.Ask{Seed: uint64(2 + i)}) })
		}
		asking.Wait()
		for i, answer := range answers {
			var echoed guide.Ask
			require.NoError(t, wire.CBOR.Unmarshal(answer, &echoed))
			require.EqualValues(t, 2+i, echoed.Seed)
		}
		require.EqualValues(t, 1, n.requests.Load())
		require.Empty(t, a.guides.awaited)
	})
}

func TestAnAgentPassesOnOnlyTheShareThatItsNodeWants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &guidingNode{share: 0.25}
		a := n.agent(t)
		const asks = 1000
		for range asks {
			_, err := a.Guide(t.Context(), &guide.Ask{Seed: 2})
			require.True(t, err == nil || wire.Overloaded(err))
		}
		require.InDelta(t, asks/4, n.questions.Load(), 100) // That is seven standard deviations.
	})
}

func TestNoGuideIsPostedForAMinuteAfterAStreamIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var posts atomic.Int32
		node := clientOf(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { posts.Add(1) }))
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		origin := originapi.New(nil, authority.Bundle, originapi.Options{})
		origin.URLs, origin.HTTP = node.URLs, node.HTTP
		a := New(Config{Origin: origin})
		_, err = a.Guide(t.Context(), &guide.Ask{})
		require.NoError(t, err)
		require.EqualValues(t, 1, posts.Load(), "it has had no stream yet")

		a.guides.hear(&fleetapi.News{GuideShare: 1})
		a.guides.lose()
		a.guides.lostAt = a.guides.lostAt.Add(-50 * time.Second)
		_, err = a.Guide(t.Context(), &guide.Ask{})
		require.True(t, wire.Overloaded(err))
		require.EqualValues(t, 1, posts.Load())

		a.guides.lostAt = a.guides.lostAt.Add(-10 * time.Second)
		_, err = a.Guide(t.Context(), &guide.Ask{})
		require.NoError(t, err)
		require.EqualValues(t, 2, posts.Load(), "a node without a majority still guides")
	})
}
