package ap

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
)

const (
	// A tablet asks once for each track that it plays: on joining, after a seek, and twice a minute.
	// The burst lets the largest question through beside a passenger's browsing.
	guideWorkPerSecond, guideWorkBurst = 1, 2 * guide.MaxWork
	// A tablet with several seats has that much for each, up to allowedSeats, which is enough for a full bus.
	allowedSeats = 8
	// However many it names, it has only forwardsPerTablet of the access point's mostForwards.
	forwardsPerTablet = 8
)

// A forwardAllowance is what one connection may ask of the backhaul, in guides and licences.
type forwardAllowance struct {
	// work counts in parts, so that more seats make each call cheaper, and naming them again gains nothing.
	work  *rate.Limiter
	seats atomic.Int32
	open  *semaphore.Weighted
}

func newForwardAllowance() *forwardAllowance {
	return &forwardAllowance{work: rate.NewLimiter(guideWorkPerSecond*allowedSeats, guideWorkBurst*allowedSeats), open: semaphore.NewWeighted(forwardsPerTablet)}
}

func (a *forwardAllowance) allow(work int) bool {
	seats := min(max(int(a.seats.Load()), 1), allowedSeats)
	return a.work.AllowN(time.Now(), (work*allowedSeats+seats-1)/seats)
}

// begin reports whether a forwarded call may go, once it has a place. If so, end must follow.
func (a *forwardAllowance) begin(ctx context.Context, work int) bool {
	return a.allow(work) && a.open.Acquire(ctx, 1) == nil
}

func (a *forwardAllowance) end() { a.open.Release(1) }

// guide passes a tablet's question to the origin. It is encoded afresh, so nothing else that the tablet
// sent goes with it. A failure says nothing of the backhaul, since an origin may shed guides alone.
func (e *forwarder) guide(w http.ResponseWriter, r *http.Request) error {
	var ask guide.Ask
	err := wire.CBOR.Read(r, guide.MaxAskBytes, &ask)
	if err != nil {
		return err
	}
	err = ask.Check()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	c, open := e.contacts.of(r)
	if !open || !c.forwarder.begin(r.Context(), ask.Work()) {
		return wire.Errorf(http.StatusTooManyRequests, "a tablet may ask for about one guide a second")
	}
	defer c.forwarder.end()
	answer, err := e.askOrigin(r.Context(), &ask)
	if err != nil {
		return passedOn(err)
	}
	wire.CBOR.WriteEncoded(w, answer)
	return nil
}

func (e *forwarder) askOrigin(ctx context.Context, ask *guide.Ask) ([]byte, error) {
	if !e.upstream.backhaul.up() {
		return nil, errNoBackhaul
	}
	ctx, cancel := context.WithTimeout(ctx, originapi.GuideWait)
	defer cancel()
	err := e.guides.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer e.guides.Leave()
	if control := e.upstream.agent.Load(); control != nil {
		return control.Guide(ctx, ask)
	}
	return e.upstream.origin.Guide(ctx, ask)
}
