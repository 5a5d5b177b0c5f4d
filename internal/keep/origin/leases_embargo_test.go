package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/model/lease"
)

func TestAMarkFromTheFutureDoesNotShowWhenAnEmbargoEnds(t *testing.T) {
	t.Parallel()
	l, firstDay := startLessor(t, 1), time.Now().AddDate(1, 0, 0)
	l.requireAtOnce(l.publish("open", 1, undated), l.publish("film", 2, originapi.Licence{From: &firstDay}), l.setTerm(time.Hour))
	held := l.grant().Mark
	changesSince := func(at time.Time) []byte {
		grant, err := l.ap.Grant(t.Context(), originapi.LeaseAsk{Has: lease.Mark{Era: held.Era, Revision: held.Revision, At: at.Unix()}})
		require.NoError(t, err)
		return grant.Changes
	}
	require.Equal(t, changesSince(firstDay.Add(-time.Hour)), changesSince(firstDay.Add(time.Hour)))
}
