package ap

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// peerWait is how long a peer may take to begin its answer, and readWait how long any source may
	// take to go on with a fill.
	peerWait = 2 * time.Second
	readWait = 10 * time.Second
	// A peer may take slowPeer times as long over a chunk as our own link would. Sharing its uplink with
	// other uploads accounts for a third of that. Beyond it, another source is quicker even from the start.
	slowPeer = 10
	// pullWait is a little over TCP's shortest timeout. A new connection is quicker than the next one.
	pullWait = 250 * time.Millisecond
	// mostResumes is how often a chunk from the origin is asked for again, from where it broke off.
	mostResumes = 4
)

var errSilentSource = errors.New("the source fell silent")

// A source is the bytes of a download. If an origin node fails in the middle, another carries on,
// so that the requests which were admitted for the chunk are still served.
type source struct {
	downloader *downloader
	ctx        context.Context //nolint:containedctx // Read takes none.
	*download
	intake *intake
	// came is the bytes that have come.
	came int64
	// most is the bytes a second that the source can give.
	most float64

	body     io.ReadCloser
	watchdog *sourceWatch
	hangUp   context.CancelCauseFunc
	silent   func() bool
	attempts int64
	// waited is the time spent in reads, which leaves out our own pacing.
	waited time.Duration
}

// open passes over origin nodes that keep a pull waiting.
func (s *source) open() error {
	for {
		err := s.try()
		if err == nil || s.kind != store.Spare || s.from != duty.Origin || !s.silent() || s.attempts > mostResumes {
			return err
		}
	}
}

func (s *source) try() (err error) {
	d := s.downloader
	ctx, cancel := context.WithCancelCause(s.ctx)
	s.hangUp, s.silent = cancel, func() bool { return errors.Is(context.Cause(ctx), errSilentSource) }
	s.watchdog = &sourceWatch{quiet: s.intake.quiet, bark: func() {
		d.backhaul.packets.doubted.Store(true)
		cancel(errSilentSource)
	}}
	s.watchdog.Reset(readWait)
	defer s.watchdog.Stop()
	s.attempts++
	ctx = s.intake.follow(ctx)
	s.most = math.Inf(1)
	if s.from == duty.Origin {
		if s.kind == store.Spare && len(d.upstream.origin.URLs) > 1 {
			s.watchdog.Reset(d.backhaul.nodePatience() * time.Duration(s.attempts))
		}
		grounds := originapi.Grounds{Track: s.chunk.ID.Track, KeepsEmbargoes: true}
		answered := d.backhaul.expect()
		s.body, err = d.upstream.origin.OpenChunk(ctx, title.Chunk{Hash: s.chunk.Digest, Size: s.chunk.Size}, s.offset, grounds)
		answered(err)
		return err
	}
	s.watchdog.Reset(d.backhaul.path.allowTrips(peerWait))
	address, ok := d.neighbours.peerAddress(ctx, s.from)
	if !ok {
		return errSilentSource
	}
	if s.kind == store.Spare {
		s.watchdog.Reset(d.patience())
		relayed, err := d.neighbours.relays.Relay(ctx, address, s.chunk.ID, relay.Asked(s.least), s.offset, int64(s.chunk.Size))
		if err == nil {
			s.body, s.most = relayed, cmp.Or(relayed.Rate, serve.UsualUplink)
		}
		return err
	}
	if s.body, err = d.neighbours.peers.Chunk(ctx, address, s.chunk.ID); err != nil {
		d.neighbours.peerFailed(s.from, err)
	}
	return err
}

func (s *source) Read(p []byte) (int, error) {
	if s.kind == store.Spare {
		s.watchdog.awaitPackets(s.patience(), readWait)
	} else {
		s.watchdog.Reset(s.patience())
	}
	began := time.Now()
	n, err := s.body.Read(p)
	s.watchdog.Stop()
	s.waited += time.Since(began)
	s.offset += int64(n)
	s.came += int64(n)
	if n > 0 && s.came > fleetapi.MaxEchoBytes/2 {
		s.downloader.backhaul.packets.came.Store(true)
	}
	if err == nil || s.offset == int64(s.chunk.Size) || s.ctx.Err() != nil {
		return n, err
	}
	if s.from != duty.Origin {
		if s.silent() && s.kind != store.Spare {
			s.downloader.shun(s.from, relay.Slow)
		}
		return n, err
	}
	if s.attempts > mostResumes {
		return n, err
	}
	s.close()
	return n, s.open()
}

// patience is how long one read may take. Tablets wait for a pull, so it gets little more than a
// TLS record needs. All reads of a fill from a peer have one limit together.
func (s *source) patience() time.Duration {
	if s.from != duty.Origin && s.kind != store.Spare {
		// A backhaul that is taken to be down has no rate, and no fill lasts an hour.
		alone := min(float64(s.chunk.Size)/s.downloader.backhaul.rate(), time.Hour.Seconds())
		return min(peerWait+seconds(slowPeer*alone)-s.waited, readWait)
	}
	if s.kind != store.Spare {
		return readWait
	}
	b := s.downloader.backhaul
	return min(b.path.allowTrips(pullWait)+seconds(float64(min(3*fullRecord, s.chunk.Size))/min(b.rate(), s.most)), readWait)
}

func (s *source) close() {
	if s.body != nil {
		_ = s.body.Close()
	}
	s.body = nil
	s.hangUp(nil)
}
