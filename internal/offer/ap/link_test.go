package ap

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
)

func TestValvePacesAndFollowsItsGrant(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var v valve
		start := time.Now()
		time.AfterFunc(time.Second, func() { v.set(1000) })
		time.AfterFunc(3*time.Second, func() { v.set(0) })
		time.AfterFunc(5*time.Second, func() { v.set(4000) })
		for range 100 {
			require.NoError(t, v.wait(t.Context()))
			v.pay(100)
		}
		require.InDelta(t, 7, time.Since(start).Seconds(), 0.1)
	})
}

// slowLink delivers at its rate into a receive window.
type slowLink struct {
	rate, buffered float64
	at             time.Time
}

func (l *slowLink) Read(p []byte) (int, error) {
	l.buffered = min(l.buffered+time.Since(l.at).Seconds()*l.rate, 64<<10)
	if short := float64(len(p)) - l.buffered; short > 0 {
		time.Sleep(seconds(short / l.rate))
		l.buffered += short
	}
	l.buffered, l.at = l.buffered-float64(len(p)), time.Now()
	return len(p), nil
}

// moveFor reads from a link for some seconds, at the pace that the daemon would set.
func moveFor(t *testing.T, b *backhaul, in *intake, seconds int, pace func() float64) {
	for range seconds {
		start := time.Now()
		for time.Since(start) < time.Second {
			in.budget.grant(grant{rate: pace()})
			_, err := in.Read(make([]byte, usualPiece))
			require.NoError(t, err)
		}
		b.gauge.Age(time.Since(start).Seconds())
	}
}

// takeIn opens a download from the origin.
func takeIn(t *testing.T, within *budget, body io.Reader, took func(int)) *intake {
	in := &intake{ctx: t.Context(), budget: within, stands: alwaysRunning, took: took}
	in.begin(body, duty.Origin, configured)
	return in
}

const configured = 2.5e6

func TestBackhaulEstimateFollowsTheRealRateDownAndUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, link := newBackhaul(configured), &slowLink{at: time.Now()}
		in := takeIn(t, b.pulls, link, func(int) { b.pulled(duty.Origin) })
		pull := func(seconds int) { moveFor(t, b, in, seconds, func() float64 { return configured }) }
		for _, phase := range []struct {
			rate   float64
			settle int
		}{{configured, 0}, {configured / 4, 3}, {configured / 10, 3}, {configured, 4}} {
			link.rate = phase.rate
			pull(phase.settle)
			in.tally = nil
			for range 60 {
				pull(1)
				o := b.outlook()
				require.InEpsilon(t, phase.rate, o.Rate, 0.2, "real rate %v", phase.rate)
				require.LessOrEqual(t, o.Rate*(1-o.Doubt), phase.rate, "what is promised is there")
			}
			var came int64
			for _, part := range in.tally {
				came += part.Bytes
			}
			require.Greater(t, float64(came), 0.9*60*phase.rate)
			require.Less(t, b.outlook().Doubt, 0.1)
		}
	})
}

func TestFillsAloneFindASlowLinkAndAnIdleOneIsForgotten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, link := newBackhaul(configured), &slowLink{rate: configured / 4, at: time.Now()}
		require.Greater(t, b.outlook().Doubt, 0.5, "half the configured rate is not taken for granted")
		in := takeIn(t, b.fills, link, func(int) { b.filled() })
		moveFor(t, b, in, 20, b.rate)
		require.InEpsilon(t, link.rate, b.rate(), 0.35)
		for range 300 {
			b.gauge.Age((time.Second).Seconds())
		}
		require.InEpsilon(t, configured, b.rate(), 0.02)
		require.Greater(t, b.outlook().Doubt, 0.5)
	})
}

func TestBatcherHoldsNothingBackAndEndsAStuckConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		b := newBatcher(near)
		var want []byte
		got := make(chan []byte)
		sizes := []int{10, fullRecord, 5, fullRecord, fullRecord, fullRecord, fullRecord, fullRecord, fullRecord, fullRecord}
		go func() {
			all, _ := io.ReadAll(io.LimitReader(far, 15+8*fullRecord))
			got <- all
		}()
		for i, size := range sizes {
			record := bytes.Repeat([]byte{byte(i)}, size)
			_, err := b.Write(record)
			require.NoError(t, err)
			want = append(want, record...)
		}
		require.Equal(t, want, <-got)
		_, err := b.Write([]byte("nobody reads"))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}

func TestTabletThatStopsReadingLosesItsAirtime(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	s := o.site(0, func(c *Config) { c.Links.RadioRate, c.Quota = c.Links.LinkRate, 1e8 })
	f := o.publish("a", 1, 1, 12e6) // More than HTTP/2's window.
	record := o.place(0, 1, o.part(-1, f))
	patient := request(f.chunk(0), false)
	patient.Within = 3000
	stuck, err := s.visit(1, record).ask(patient)
	require.NoError(t, err)
	defer stuck.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	other := s.visit(2, record)
	context.AfterFunc(ctx, other.Close)
	b, _, err := other.get(patient)
	require.NoError(t, err)
	require.Len(t, b, 12e6)
}
