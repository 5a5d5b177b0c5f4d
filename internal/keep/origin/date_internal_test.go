package origin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/peer"
)

func TestAnAnswersDateIsTheMajoritysTimeOrNone(t *testing.T) {
	const behind = 240 * time.Hour
	for name, c := range map[string]struct {
		// others is how far each other voter's clock is ahead of this node's.
		others []time.Duration
		isSent bool
		lead   time.Duration
	}{
		"this node is behind":   {[]time.Duration{behind, behind}, true, behind},
		"another is behind":     {[]time.Duration{0, -behind}, true, 0},
		"the only two disagree": {others: []time.Duration{behind}},
		"no other is known yet": {},
	} {
		clock, now := newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 1, nil)), time.Now()
		for i, lead := range c.others {
			clock.readings[clock.group.Others()[i]] = clockReading{theirs: now.Add(lead), taken: now}
		}
		server := httptest.NewServer(clock.dating(http.NotFoundHandler()))
		t.Cleanup(server.Close)
		answer, err := server.Client().Get(server.URL)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		date, err := http.ParseTime(answer.Header.Get("Date"))
		require.Equal(t, c.isSent, err == nil, name)
		if c.isSent {
			require.WithinDuration(t, now.Add(c.lead), date, time.Hour, name)
		}
	}
}
