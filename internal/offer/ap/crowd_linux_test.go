package ap

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// A crowd arrives within gathering, and is measured for measuredTime after settling.
	gathering, settling, measuredTime = 2 * time.Second, 8 * time.Second, 24 * time.Second
)

// A load is a crowd of tablets. Each asks for a chunk every 4 s, due in 1 s to latest, gives a tablet's signs of
// life, and joins anew every 5 to 40 s.
type load struct {
	viewers int
	latest  float32
	// relayShare of the requests are for chunks that the access point lacks.
	relayShare float64
	// plain, if set, is the address of a web server that stands in for the access point, and takes no hellos.
	plain string

	record *placement.Record
	mu     sync.Mutex
	seen   tallies
}

// tallies count what a crowd has seen. The first two are bytes.
type tallies struct {
	received, inTime                         float64
	dials, joins, relayed, withdrawn, failed float64
	verdicts                                 []time.Duration
}

// An outcome is that of a load's measured time.
type outcome struct {
	tallies
	mbps, inTimeMbps, requests float64
	// verdictP99 is in milliseconds. A request that never had a verdict counts for as long as it waited.
	verdictP99 float64
	// The server's processor time, as cores and for each megabyte.
	cores, msPerMB float64
}

// shapeRadio holds a server to the radio's rate, with Linux's usual congestion control, and frames bunched as Wi-Fi does.
func shapeRadio(b *testing.B, address string) (undo func()) {
	undo = shapeLoopback(b, address, radioBytes/scenario.Payload)
	shell(b, "ip link set lo gso_max_segs 16; ip route replace local 127.0.0.1 dev lo table local congctl cubic")
	return undo
}

// run calls meanwhile with a context that ends with the measured time.
func (l *load) run(b *testing.B, c *city, server *exec.Cmd, meanwhile func(context.Context)) outcome {
	l.record = c.record
	present, leave := context.WithCancel(b.Context())
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer leave()
	for id := range l.viewers {
		crowd.Go(func() {
			pause.For(present, gathering*time.Duration(id)/time.Duration(l.viewers))
			random := rand.New(rand.NewPCG(uint64(id), 1))
			apapi.Visit(present, l.dialling(c), func(client *apapi.Client) { l.contact(present, c, client, bidding.Tablet(id+1), random) })
		})
	}
	time.Sleep(settling)
	l.take()
	before := cpuSeconds(b, server)
	measured, cancel := context.WithTimeout(present, measuredTime)
	defer cancel()
	crowd.Go(func() { meanwhile(measured) })
	<-measured.Done()
	return summed(l.take(), cpuSeconds(b, server)-before)
}

func summed(seen tallies, cpu float64) outcome {
	const toMbps = 8e-6
	span := measuredTime.Seconds()
	o := outcome{tallies: seen, mbps: seen.received * toMbps / span, inTimeMbps: seen.inTime * toMbps / span}
	o.cores, o.msPerMB = cpu/span, cpu*1e9/max(seen.received, 1)
	o.requests = float64(len(seen.verdicts))
	slices.Sort(seen.verdicts)
	if len(seen.verdicts) > 0 {
		o.verdictP99 = seen.verdicts[len(seen.verdicts)*99/100].Seconds() * 1000
	}
	return o
}

// take gives what was seen since the last call.
func (l *load) take() (seen tallies) {
	l.note(func(t *tallies) { seen, *t = *t, tallies{} })
	return seen
}

func (l *load) note(change func(*tallies)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.seen)
}

func (l *load) dialling(c *city) apapi.Config {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		l.note(func(t *tallies) { t.dials++ })
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return apapi.Config{Address: cmp.Or(l.plain, c.address), Trust: c.origin.authority.Bundle, Dial: dial}
}

func (l *load) contact(present context.Context, c *city, client *apapi.Client, tablet bidding.Tablet, random *rand.Rand) {
	l.note(func(t *tallies) { t.joins++ })
	leave := time.Now().Add(seconds(5 + 35*random.Float64()))
	inRange, lose := context.WithDeadline(present, leave)
	defer lose()
	// A look at any track makes the access point fetch its hashes, as in a real crowd. Only a few have chunks of full size.
	looked, played := c.tracks[random.IntN(len(c.tracks))], c.full[random.IntN(len(c.full))].Track
	var calls sync.WaitGroup
	greet := func(pass []byte, looks ...bidding.Look) {
		calls.Go(func() {
			_, err := client.Hello(inRange, apapi.Hello{Tablet: tablet, Record: l.record, Looks: looks, Pass: pass})
			if err != nil {
				lose()
			}
		})
	}
	if l.plain == "" {
		greet(c.origin.pass(time.Now(), looked, played), bidding.Look{Track: looked, Stay: 20})
		calls.Go(func() {
			client.Attend(inRange, func() { greet(nil) })
			lose()
		})
	}
	for wait := seconds(4 * random.Float64()); pause.For(inRange, wait) && client.Err() == nil; wait = 4 * time.Second {
		ask := apapi.Ask{Tablet: tablet, Record: l.record, Request: l.request(c, played, random, leave), Size: fullChunk}
		calls.Go(func() { l.get(inRange, client, ask) })
	}
	lose()
	calls.Wait()
	if time.Now().Before(leave) {
		l.note(func(t *tallies) { t.failed++ })
	}
}

func (l *load) request(c *city, track chunk.TrackID, random *rand.Rand, leave time.Time) bidding.Request {
	held := slices.DeleteFunc(slices.Clone(c.full), func(id chunk.ID) bool { return id.Track != track })
	r := bidding.Request{Chunk: held[random.IntN(len(held))], Stay: float32(time.Until(leave).Seconds())}
	r.Within, r.Worth = 1+(l.latest-1)*random.Float32(), random.Float32()
	if l.relayShare > 0 && random.Float64() < l.relayShare {
		r.Chunk.Index = random.Int32N(cityBands * bandChunks)
		r.Relay = true
	}
	return r
}

// sink takes every tablet's bytes, in reads as large as a tablet's. Nobody looks at them.
var sink = make([]byte, fullChunk)

func (l *load) get(ctx context.Context, client *apapi.Client, ask apapi.Ask) {
	asked := time.Now()
	delivery, err := client.Chunk(ctx, ask)
	l.note(func(t *tallies) { t.verdicts = append(t.verdicts, time.Since(asked)) })
	if err != nil {
		return
	}
	defer delivery.Close()
	size := 0
	for err == nil {
		var n int
		n, err = delivery.Read(sink)
		size += n
		l.note(func(t *tallies) { t.received += float64(n) })
	}
	_, withdrawn := apapi.Refused(err)
	whole := err == io.EOF //nolint:errorlint // A reader gives it as it is.
	l.note(func(t *tallies) {
		if withdrawn {
			t.withdrawn++
		}
		if whole && ask.Request.Relay {
			t.relayed++
		}
		if whole && time.Since(asked) <= seconds(float64(ask.Request.Within)) {
			t.inTime += float64(size)
		}
	})
}
