package shape

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

const small Scale = 12000

func TestSharersOfAPipeGetItsRateTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, start := NewPipe(small, 10000), time.Now()
		var all sync.WaitGroup
		for range 5 {
			all.Go(func() {
				pipes := []*Pipe{NewPipe(small, 6000), shared}
				for range 80 {
					chargeControl(pipes, small.piece())
					_ = passChunk(t.Context(), pipes, float64(small.piece())*(1-small.control()))
				}
			})
		}
		all.Wait()
		require.InDelta(t, 60/scenario.Payload, time.Since(start).Seconds(), 0.2)
	})
}

func TestControlBytesAreChargedAtTheScaleAndPassQueuedChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipe := NewPipe(small, 10000)
		pipe.chunks.take(50000)
		require.Less(t, chargeControl([]*Pipe{pipe}, 4000), 2*time.Millisecond)
		require.InDelta(t, 4/scenario.Payload, chargeControl([]*Pipe{pipe}, 10e6).Seconds(), 0.2, "10 MB at 20 Mbps")
	})
}

// serve answers every request with one chunk, and returns a client that reaches it over link.
func serve(t *testing.T, link *Link, sender ...*Pipe) (get func(context.Context) (io.ReadCloser, error), addr string) {
	t.Helper()
	chunk := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(int(small)))
		_, _ = w.Write(make([]byte, small))
	})
	server := httptest.NewServer(Handler(chunk, func(*http.Request) []*Pipe { return sender }))
	t.Cleanup(server.Close)
	t.Cleanup(link.Cut)
	client := http.Client{Transport: link.Transport(&http.Transport{DialContext: link.Dial}, func(*http.Request) bool { return true })}
	return func(ctx context.Context) (io.ReadCloser, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		resp, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		return resp.Body, nil
	}, strings.TrimPrefix(server.URL, "http://")
}

func TestAChunkIsNoFasterThanEitherEndAllows(t *testing.T) {
	for name, rates := range map[string][2]float64{"sender": {60000, Unlimited}, "receiver": {Unlimited, 60000}} {
		t.Run(name, func(t *testing.T) {
			link := NewLink(t.Context(), Config{Scale: small, RTT: 50 * time.Millisecond, Down: []*Pipe{NewPipe(small, rates[1])}})
			get, _ := serve(t, link, NewPipe(small, rates[0]))
			start := time.Now()
			body, err := get(t.Context())
			require.NoError(t, err)
			defer body.Close()
			n, err := io.Copy(io.Discard, body)
			require.NoError(t, err)
			require.EqualValues(t, small, n)
			require.GreaterOrEqual(t, time.Since(start), 250*time.Millisecond, "two round trips and three quarters of the chunk")
		})
	}
}

func TestALastResortBurstsOnlyAQuarterOfItself(t *testing.T) {
	const full, rate = 32 * small, 100_000
	link := NewLink(t.Context(), Config{Scale: full, LastResort: int64(small), Down: []*Pipe{NewPipe(full, rate)}})
	get, _ := serve(t, link)
	body, err := get(t.Context())
	require.NoError(t, err)
	defer body.Close()
	time.Sleep(200 * time.Millisecond) // The pipe saves up more than the whole body.
	start := time.Now()
	first, err := body.Read(make([]byte, small))
	require.NoError(t, err)
	require.LessOrEqual(t, first, int(small/8))
	_, err = io.Copy(io.Discard, body)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start).Seconds(), 0.75*float64(small)/rate)
}

func TestACutLosesBytesThatAreAlreadyBuffered(t *testing.T) {
	link := NewLink(t.Context(), Config{Scale: small, Down: []*Pipe{NewPipe(small, 100)}})
	get, _ := serve(t, link)
	body, err := get(t.Context())
	require.NoError(t, err)
	defer body.Close()
	link.Cut()
	n, err := io.Copy(io.Discard, body)
	require.Error(t, err)
	require.Zero(t, n)
	_, err = get(t.Context())
	require.Error(t, err)
}

func TestSilenceHoldsTrafficWithoutAnError(t *testing.T) {
	link := NewLink(t.Context(), Config{Scale: small})
	get, addr := serve(t, link)
	link.Silence(addr, true)
	impatient, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := get(impatient)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	time.AfterFunc(50*time.Millisecond, func() { link.Silence(addr, false) })
	body, err := get(t.Context())
	require.NoError(t, err)
	require.NoError(t, body.Close())
}

func TestHangingUpEndsABodyThatSilenceHoldsBack(t *testing.T) {
	link := NewLink(t.Context(), Config{Scale: small})
	get, addr := serve(t, link)
	body, err := get(t.Context())
	require.NoError(t, err)
	defer body.Close()
	other, err := link.Dial(t.Context(), "tcp", addr)
	require.NoError(t, err)

	link.Silence(addr, true)
	time.AfterFunc(50*time.Millisecond, func() { _ = other.Close() })
	n, err := io.Copy(io.Discard, body)
	require.Error(t, err)
	require.Zero(t, n)
}

func TestAnOutageBeginsAndEndsByTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, start := NewLink(t.Context(), Config{Scale: small, Down: []*Pipe{NewPipe(small, 10000)}}), time.Now()
		link.SetOutages(map[string][]Outage{"peer": {{From: start.Add(time.Second / 2), Until: start.Add(time.Minute)}}})
		chunk := bodyFrom(t, link, "peer")
		var times []time.Duration
		for _, err := chunk.Read(make([]byte, small)); err == nil; _, err = chunk.Read(make([]byte, small)) {
			times = append(times, time.Since(start))
			require.False(t, time.Since(start) > time.Second/2 && time.Since(start) < time.Minute, "%v", times)
		}
		require.Len(t, times, 8)
		require.Contains(t, times, time.Minute)
	})
}

// bodyFrom gives a chunk that is whole in the receiver's buffers.
func bodyFrom(t *testing.T, link *Link, addr string) *body {
	return &body{ReadCloser: io.NopCloser(bytes.NewReader(make([]byte, small))), link: link, addr: addr, ctx: t.Context()}
}

func TestASlowedSenderSlowsBytesThatAreAlreadyBuffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, start := NewLink(t.Context(), Config{Scale: small, Down: []*Pipe{NewPipe(small, 10000)}}), time.Now()
		link.SetOutages(map[string][]Outage{"peer": {{From: start.Add(-time.Second), Until: start.Add(time.Hour), Rate: 1000}}})
		chunk, last := bodyFrom(t, link, "peer"), start
		for _, err := chunk.Read(make([]byte, small)); err == nil; _, err = chunk.Read(make([]byte, small)) {
			require.Less(t, time.Since(last), 200*time.Millisecond, "a slow link is not a silent one")
			last = time.Now()
		}
		require.InDelta(t, 12/scenario.Payload, time.Since(start).Seconds(), 0.2)
	})
}

func TestARadioIsSharedByTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, seconds = 30000, 20
		radio := NewRadio(small, rate)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var all sync.WaitGroup
		for _, share := range []float64{1, 0.1, 0} {
			all.Go(func() {
				pipes, got := []*Pipe{radio.At(func() float64 { return share })}, 0
				for piece := pieceFor(small, pipes); passChunk(ctx, pipes, float64(piece)) == nil; {
					got += piece
				}
				want := share * rate * scenario.Payload * seconds / 2
				assert.InDelta(t, want, got, want/50, "at a signal of %v", share)
			})
		}
		all.Wait()
	})
}

func TestControlBytesAreSummedWithoutTheChunks(t *testing.T) {
	const full Scale = realChunkBytes
	sums := make(chan Control, 1)
	link := NewLink(t.Context(), Config{Scale: full, OnControl: func(c Control) { sums <- c }})
	get, addr := serve(t, link)
	body, err := get(t.Context())
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, body)
	require.NoError(t, errors.Join(err, body.Close()))
	link.Cut()
	sum := <-sums
	require.Equal(t, addr, sum.From)
	require.InDelta(t, 150, sum.Bytes, 100, "the answer's headers")
}

type answering []byte

func (a answering) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(a)), Body: io.NopCloser(bytes.NewReader(a))}, nil
}

func TestALastResortGetsItsTurnOfAFullPipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const full, others = 32 * small, 9
		shared := NewPipe(full, float64(full))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range others {
			go func() {
				for passChunk(ctx, []*Pipe{shared}, float64(full.piece())) == nil {
					continue
				}
			}()
		}
		synctest.Wait()
		link := NewLink(ctx, Config{Scale: full, LastResort: int64(small), Down: []*Pipe{shared}})
		shaped := &transport{link: link, next: make(answering, small), isChunk: func(*http.Request) bool { return true }}
		resp, err := shaped.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		require.NoError(t, err)
		defer resp.Body.Close()
		start := time.Now()
		_, err = io.Copy(io.Discard, resp.Body)
		require.NoError(t, err)
		require.InEpsilon(t, (others+0.25)/8/scenario.Payload, time.Since(start).Seconds(), 0.1, "one piece of each other's, and itself")
	})
}
