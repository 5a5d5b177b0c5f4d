package originapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNewNodesTakeAnEvenShareAndMoveNobodyElse(t *testing.T) {
	const numbers = 5000
	c := &Client{URLs: []string{"https://o1:7400", "https://o2:7400", "https://o3:7400"}}
	c.Learn([]string{"s1"})
	var before []string
	for number := range numbers {
		before = append(before, c.homeOf(uint64(number)))
	}
	c.Learn([]string{"o1", "s1", "s2"})
	shares := map[string]int{}
	for number, was := range before {
		home := c.homeOf(uint64(number))
		shares[home]++
		require.Contains(t, []string{was, "https://s2:7400"}, home)
	}
	require.Len(t, shares, 5)
	for node, share := range shares {
		require.InEpsilon(t, numbers/5, share, 0.1, node)
	}
	c.Learn(nil)
	require.Equal(t, c.URLs, c.All())
}

// A town has clients that each call once a second, and nodes that count the calls.
type town struct {
	t       *testing.T
	clients []*Client

	mu sync.Mutex
	// down is silent. sick says that it is ready, and fails each call.
	down, sick string
	calls      map[string]int
}

var townNodes = []string{"o1:7400", "o2:7400", "o3:7400", "s1:7400"}

func withTown(t *testing.T, clients int, test func(*town)) {
	synctest.Test(t, func(t *testing.T) {
		w := &town{t: t}
		for number := range uint64(clients) {
			c := &Client{URLs: []string{"https://o1:7400", "https://o2:7400", "https://o3:7400"}, HTTP: &http.Client{Transport: w}}
			c.Number(number)
			c.Learn(townNodes[3:])
			w.clients = append(w.clients, c)
		}
		test(w)
		time.Sleep(time.Minute)
	})
}

func (w *town) RoundTrip(r *http.Request) (*http.Response, error) {
	w.mu.Lock()
	isCall, isDown, isSick := r.URL.Path == "/", r.URL.Host == w.down, r.URL.Host == w.sick
	if isCall {
		w.calls[r.URL.Host]++
	}
	w.mu.Unlock()
	if isDown {
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	} else if isSick && isCall {
		return nil, errors.New("sick")
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// live gives the calls that each node has had in so many seconds.
func (w *town) live(seconds int, down, sick string) map[string]int {
	w.mu.Lock()
	w.down, w.sick, w.calls = down, sick, map[string]int{}
	w.mu.Unlock()
	var all sync.WaitGroup
	for _, c := range w.clients {
		all.Go(func() {
			for range seconds {
				_, err := c.read(w.t.Context(), Request{Method: http.MethodGet, Path: "/"}, 10, nil)
				assert.NoError(w.t, err)
				time.Sleep(time.Second)
			}
		})
	}
	all.Wait()
	return w.calls
}

func TestEachNodeHasItsShareAgainSoonAfterARollingRestart(t *testing.T) {
	const clients = 600
	withTown(t, clients, func(w *town) {
		for _, node := range townNodes {
			w.live(8, node, "")
		}
		w.live(45, "", "")
		calls := w.live(1, "", "")
		for _, node := range townNodes {
			require.InEpsilon(t, clients/4, calls[node], 0.2, node)
		}
	})
}

func TestAFailedNodesCallersSpreadOverAllOthersAndNeverWaitForItAgain(t *testing.T) {
	const clients, seconds = 600, 60
	withTown(t, clients, func(w *town) {
		w.live(1, townNodes[0], "")
		calls := w.live(seconds, townNodes[0], "")
		require.Zero(t, calls[townNodes[0]])
		for _, node := range townNodes[1:] {
			require.InEpsilon(t, clients*seconds/3, calls[node], 0.15, node)
		}
	})
}

func TestAHomeThatIsReadyAndStillFailsIsSeldomTried(t *testing.T) {
	withTown(t, 1, func(w *town) {
		home := HostPort(w.clients[0].Home())
		require.InDelta(t, 20, w.live(600, "", home)[home], 5)
		w.live(45, "", "")
		require.Equal(t, map[string]int{home: 1}, w.live(1, "", ""))
	})
}

func TestAClientOfALoneVoterLeavesASilentServingNodeAsSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &town{t: t}
		for number := range uint64(20) {
			c := &Client{URLs: []string{"https://o1:7400"}, HTTP: &http.Client{Transport: w}}
			c.Number(number)
			c.Learn(townNodes[3:])
			w.clients = append(w.clients, c)
		}
		require.Positive(t, w.live(30, "", "")["s1:7400"])
		began := time.Now()
		w.live(1, "s1:7400", "")
		require.Less(t, time.Since(began), 5*time.Second)
		time.Sleep(time.Minute)
	})
}
