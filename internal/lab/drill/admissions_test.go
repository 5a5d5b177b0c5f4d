package drill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
)

func TestBrokenAdmissionsAreCountedAndTimedFromTheirFault(t *testing.T) {
	const zero = 1000
	request := func(kind history.Kind, ap int32, at, took float64) history.Event {
		return history.Event{At: zero + at, Kind: kind, AP: ap, Request: history.Request{Admitted: 0.01, Deadline: 20, Ended: took}}
	}
	var admitted admissions
	for _, e := range []history.Event{
		request(history.Served, 3, 25, 1),
		request(history.Served, 3, 33, 21),
		request(history.Refused, 3, 34, 15),
		request(history.Refused, 3, 40, 1),
		request(history.GaveUp, 4, 41, 2),
		{At: zero + 42, Kind: history.Refused, AP: 3, Request: history.Request{Deadline: 20, Ended: 0.01}},
	} {
		admitted.see(e)
	}
	notices := admitted.notices([]scenario.Event{{At: 30, Kind: scenario.Backhaul, Target: 3, Value: 1}}, zero)
	require.InDelta(t, 0.8, admitted.brokenShare(), 1e-9)
	require.Len(t, notices, 1)
	require.Equal(t, 2, notices[0].Requests)
	require.InDelta(t, 4, notices[0].LongestS, 1e-9)
}
