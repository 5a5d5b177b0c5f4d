package ap

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/tablet"
)

const momentTries = 21

var onAir = delayline.Conditions{Rate: 60e6 / 8, RoundTrip: 10 * time.Millisecond, Queue: 100 * time.Millisecond}

// twoSites have one shared channel each, and a film at both.
type twoSites struct {
	b       *testing.B
	origin  *testOrigin
	film    film
	sites   [2]*site
	records [2]*placement.Record
	lines   uint8
}

// A mast is one tablet's way to one site.
type mast struct {
	line    *delayline.Line
	address string
}

// BenchmarkRouterMoments times the beginnings and ends of contacts, over radios with a round trip of 10 ms.
func BenchmarkRouterMoments(b *testing.B) {
	enterNamespace(b)
	o := newOrigin(b)
	s := &twoSites{b: b, origin: o, film: o.publish("a", 1, 1, fullChunk)}
	for i := range s.sites {
		s.sites[i] = o.site(i, func(c *Config) {
			c.Links.RadioRate, c.Links.LinkRate, c.Links.RadioRTT = onAir.Rate, onAir.Rate, onAir.RoundTrip.Seconds()
		})
		s.sites[i].stop()
		s.sites[i].startAt(listenEverywhere(b))
		s.records[i] = o.place(i, 1, o.part(duty.Origin, s.film))
	}
	b.ReportMetric(0, "ns/op")
	reportTimes(b, "gap_first_byte", s.arrivals(2*time.Second))
	reportTimes(b, "roam_first_byte", s.arrivals(0))
	reportTimes(b, "departure_idle", s.departures())
}

func listenEverywhere(b *testing.B) net.Listener {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp4", ":0")
	require.NoError(b, err)
	return listener
}

func reportTimes(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"_ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"_worst_ms")
}

// mast is out of range at first.
func (s *twoSites) mast(site int) *mast {
	s.lines++
	line, err := delayline.Open(s.b.Context(), s.lines, delayline.Conditions{})
	require.NoError(s.b, err)
	s.b.Cleanup(func() { _ = line.Close() })
	return &mast{line, line.Across(s.sites[site].config.Address)}
}

// ride fetches the film's chunk again and again from the mast that it is at, with a tablet's gateway and signs of
// life. It tells which site has sent bytes, unless nobody is listening.
func (s *twoSites) ride(ctx context.Context, id bidding.Tablet, at *atomic.Pointer[mast], received chan<- int32) {
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, at.Load().address)
	}
	gateway := tablet.Gateway{Address: "gateway:7410", Link: tablet.Link{Dial: dial}}
	gateway.Locate(ctx, func(ctx context.Context, c tablet.Contact) {
		dialling := apapi.Config{Address: c.Address, Trust: s.origin.authority.Bundle, Dial: c.Link.Dial}
		apapi.Visit(ctx, dialling, func(client *apapi.Client) { s.stay(ctx, id, client, received) })
	})
}

func (s *twoSites) stay(ctx context.Context, id bidding.Tablet, client *apapi.Client, received chan<- int32) {
	go client.Attend(ctx, func() {})
	hello := apapi.Hello{Tablet: id, Looks: []bidding.Look{{Track: s.film.id, Stay: 20}}, Pass: s.origin.pass(time.Now(), s.film.id)}
	welcome, err := client.Hello(ctx, hello)
	for err == nil {
		var delivery *apapi.Delivery
		delivery, err = client.Chunk(ctx, apapi.Ask{Tablet: id, Record: s.records[welcome.AP], Request: request(s.film.chunk(0), false)})
		if err != nil {
			return
		}
		_, err = io.Copy(teller{welcome.AP, received}, delivery)
		_ = delivery.Close()
	}
}

type teller struct {
	site     int32
	received chan<- int32
}

func (t teller) Write(p []byte) (int, error) {
	select {
	case t.received <- t.site:
	default:
	}
	return len(p), nil
}

// arrivals gives the times from joining a mast to its first byte, when the last was left some time before.
func (s *twoSites) arrivals(gap time.Duration) (times []time.Duration) {
	ctx, cancel := context.WithCancel(s.b.Context())
	defer cancel()
	masts, received := []*mast{s.mast(0), s.mast(1)}, make(chan int32, 1)
	var at atomic.Pointer[mast]
	at.Store(masts[0])
	go s.ride(ctx, 1, &at, received)
	for try := range int32(momentTries + 1) {
		at.Load().line.Set(delayline.Conditions{})
		time.Sleep(gap + rand.N(gap/2+1))
		at.Store(masts[try%2])
		masts[try%2].line.Set(onAir)
		joined := time.Now()
		for <-received != try%2 {
		}
		times = append(times, time.Since(joined))
		time.Sleep(500*time.Millisecond + rand.N(500*time.Millisecond))
	}
	return times[1:]
}

// departures gives the times from one tablet's leaving in mid-send until another, which was waiting, gets bytes.
func (s *twoSites) departures() (times []time.Duration) {
	ctx, cancel := context.WithCancel(s.b.Context())
	defer cancel()
	var leaver, stayer atomic.Pointer[mast]
	leaver.Store(s.mast(0))
	stayer.Store(s.mast(0))
	toLeaver, toStayer := make(chan int32), make(chan int32)
	stayer.Load().line.Set(onAir)
	go s.ride(ctx, 2, &leaver, toLeaver)
	go s.ride(ctx, 3, &stayer, toStayer)
	for range momentTries {
		leaver.Load().line.Set(onAir)
		for quiet := false; !quiet; { // The leaver has the radio once the other has had nothing for a while.
			<-toLeaver
			select {
			case <-toStayer:
			case <-time.After(100 * time.Millisecond):
				quiet = true
			}
		}
		leaver.Load().line.Set(delayline.Conditions{})
		left := time.Now()
		<-toStayer
		times = append(times, time.Since(left))
		time.Sleep(time.Second)
	}
	return times
}
