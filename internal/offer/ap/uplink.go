package ap

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/offer/relay"
)

// An upload's own delay and rate say little of the uplink: its bytes also wait in the asker's downlink, and its acknowledgements in
// ours. So the uplink is measured by a burst to the origin, which is no bottleneck. See journal/neighbours-on-real-links.md.
const (
	// A burst lasts burstTime, or burstTrips on a long path. It is no larger than that takes of mostBurst bytes a second.
	burstTime, burstTrips = 500 * time.Millisecond, 12
	mostBurst             = 1.5 * neighbour.UsualUplink
	// A link that carries less than leastBurst in that time is too slow to be timed so, and keeps its configured rate.
	leastBurst = 64 << 10
	burstWait  = 20 * time.Second
	// The rest between bursts grows fourfold while they agree: to usedRest if there are uploads, and to idleRest if not.
	firstRest, usedRest, idleRest = 15 * time.Second, 10 * time.Minute, time.Hour
	// Uploads that have been held up for mostHeldUp cut a rest short, to leastCalm. Their readers may be the cause, so that grows
	// eightfold while the bursts agree, up to mostCalm.
	mostHeldUp, leastCalm, mostCalm = time.Second, 2 * time.Second, 2 * time.Minute
	// connectionPoll is how often work that needs the origin looks whether it is there.
	connectionPoll = 250 * time.Millisecond
)

// uplink holds all uploads together to what the link carries, so that no queue keeps the site's own requests waiting.
type uplink struct {
	valve
	// reconfigured asks for a new measurement, and doubted says that uploads have been held up.
	reconfigured, doubted signal

	mu     sync.Mutex
	pace   relay.Uplink
	heldUp time.Duration
}

func newUplink(configured float64) *uplink {
	u := &uplink{reconfigured: newSignal(), doubted: newSignal()}
	u.change(func(pace *relay.Uplink) { *pace = relay.NewUplink(configured) })
	return u
}

func (u *uplink) configure(rate float64) {
	u.change(func(pace *relay.Uplink) { *pace = relay.NewUplink(rate) })
	u.reconfigured.raise()
}

func (u *uplink) change(change func(*relay.Uplink)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	change(&u.pace)
	u.set(u.pace.Rate())
}

// wrote takes the time for which an upload's bytes waited to be sent.
func (u *uplink) wrote(bytes int, waited time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.heldUp = max(u.heldUp+waited-seconds(float64(bytes)/u.pace.Rate()), 0)
	if u.heldUp >= mostHeldUp {
		u.heldUp = 0
		u.doubted.raise()
	}
}

func (u *uplink) known() relay.Uplink {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.pace
}

// An uplinkMeter measures the uplink at the start, now and then, and when uploads are held up.
type uplinkMeter struct {
	*env
	upstream *upstream
	uplink   *uplink
	// measured hears of each new rate.
	measured func(rate float64)
}

func (m *uplinkMeter) run(ctx context.Context) {
	var uploaded float64
	for rest, calm := firstRest, leastCalm; ctx.Err() == nil; {
		for !m.upstream.connected() && pause.For(ctx, pause.Chore(connectionPoll)) {
		}
		used, _ := m.uplink.usage()
		longest := idleRest
		if used.Moved > uploaded {
			longest = usedRest
		}
		uploaded, rest = used.Moved, min(4*rest, longest)
		if m.measure(ctx) {
			rest, calm = firstRest, leastCalm
		}
		select { // The burst has held them up too.
		case <-m.uplink.doubted:
		default:
		}
		over := time.After(rest/2 + rand.N(rest))
		for calmOver, doubted := time.After(calm), signal(nil); over != nil; {
			select {
			case <-calmOver:
				doubted = m.uplink.doubted
			case <-doubted:
				over, calm = nil, min(8*calm, mostCalm)
			case <-over:
				if over = nil; doubted != nil {
					calm = leastCalm
				}
			case <-m.uplink.reconfigured:
				over, rest = nil, firstRest
			case <-ctx.Done():
				return
			}
		}
	}
}

// measure reports whether the result is in doubt, and should soon be checked.
func (m *uplinkMeter) measure(ctx context.Context) (inDoubt bool) {
	configured := m.uplink.known().Configured()
	lasts := max(burstTime, burstTrips*seconds(m.upstream.backhaul.path.trip()))
	size := min(min(configured, mostBurst)*lasts.Seconds(), fleetapi.MaxBurstBytes)
	if size < leastBurst {
		return false
	}
	rate, err := m.burst(ctx, int64(size), lasts)
	if err != nil {
		m.log.Debug("the uplink was not measured", "error", err) // An origin of aa21c153 times no bursts.
		return false
	}
	m.uplink.change(func(pace *relay.Uplink) {
		if pace.Configured() == configured {
			inDoubt = pace.Measured(rate)
		}
	})
	m.measured(m.uplink.known().Rate())
	return inDoubt
}

// burst gives the bytes a second that went up, with those of the uploads meanwhile. Its connection is its own, so that it holds up no other request.
func (m *uplinkMeter) burst(ctx context.Context, size int64, lasts time.Duration) (rate float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, burstWait)
	defer cancel()
	transport := wire.NewTransport(m.cfg.Credential.OriginTLS(), m.cfg.Dial)
	defer transport.CloseIdleConnections()
	nodes := m.upstream.origin.URLs
	body := io.LimitReader(&zeros{lasts: lasts}, size)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, nodes[rand.IntN(len(nodes))]+fleetapi.PathUplink, body)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	before, _ := m.uplink.usage()
	response, err := transport.RoundTrip(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return 0, err
	}
	var timed fleetapi.Burst
	if err = wire.CBOR.Decode(response, fleetapi.MaxEchoBytes, &timed); err != nil || timed.Seconds <= 0 {
		return math.Inf(1), err
	}
	after, _ := m.uplink.usage()
	return timed.Bytes/timed.Seconds + (after.Moved-before.Moved)/time.Since(began).Seconds(), nil
}

// zeros gives those, from its first read until it has lasted so long.
type zeros struct {
	lasts time.Duration
	began time.Time
}

func (z *zeros) Read(p []byte) (int, error) {
	if z.began.IsZero() {
		z.began = time.Now()
	}
	if time.Since(z.began) > z.lasts {
		return 0, io.EOF
	}
	clear(p)
	return len(p), nil
}
