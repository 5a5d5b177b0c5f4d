package peer

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// deliverTo hands each request to a handler, and gives no answer.
type deliverTo struct{ http.Handler }

func (d deliverTo) RoundTrip(r *http.Request) (*http.Response, error) {
	d.ServeHTTP(httptest.NewRecorder(), r)
	return nil, io.EOF
}

func TestOnlyANodeWithNoVoteMayKnowAVoterByAnotherName(t *testing.T) {
	for _, votes := range []bool{false, true} {
		wasLetIn := false
		voter := NewGroup([]string{"127.0.0.1:1"}, 1, nil)
		door := voter.OwnOnly(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { wasLetIn = true }))
		caller := NewGroup([]string{"localhost:1", "localhost:2"}, 2, &http.Client{Transport: deliverTo{door}})
		if !votes {
			caller.Self = Peer{Name: "server"}
		}
		_, err := Call[int](t.Context(), caller, caller.All[0], "/", nil)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, !votes, wasLetIn)
	}
}
