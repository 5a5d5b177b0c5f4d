package fleet

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// maxBeatBytes leaves room for a straggler's list of what it has verified.
	maxBeatBytes   = 1 << 20
	maxAddress     = 255
	beatsPerSecond = fleetapi.BeatsPerSecond
	// streamWait is how long a stream may stand still. The desk has long since noticed by then.
	streamWait = 30 * time.Second
	// slowestLink is in bytes a second.
	slowestLink = 2000
	// resendAfter gives an access point the time to save an order.
	resendAfter = 3 * time.Second
)

// stream is the node's end of one agent's connection.
type stream struct {
	hub     *hub
	ap      int32
	caller  trust.Identity
	address string
	// host is where it calls from, as this node sees that.
	host      string
	woken     chan struct{}
	end       context.CancelFunc
	questions *questions
	// want is the table that the last beat asked for.
	want    atomic.Pointer[tableRequest]
	access  accessLine
	reports reportLine

	// The reader's memory.
	loadDue  float64
	toldFill float32
	version  string
	list     listedLine
	checkIns streamCheckIns
	// The writer's memory of what it has sent.
	sentSeq      duty.Seq
	table        tableLine
	sentSettings sentSettings
	sentAtlas    placement.Digest
	sentPages    []uint32
	sentHot      *[]demand.Hot
	sentServers  *[]string
	resendDue    time.Time
}

func (o *hub) serveStream(w http.ResponseWriter, r *http.Request) error {
	ap, err := o.identifyOr(r, fleetapi.StatusNotRegistered)
	if err != nil {
		return err
	}
	err = cmp.Or(o.old.refusal(ap), o.refuseForeign(r))
	if err != nil {
		return err
	}
	address, err := peerAddress(r)
	if err != nil {
		return err
	}
	link := http.NewResponseController(w)
	if err := link.EnableFullDuplex(); err != nil {
		return err
	}
	ctx, end := context.WithCancel(r.Context())
	defer end()
	s := &stream{hub: o, ap: ap, address: address, woken: make(chan struct{}, 1), end: end, questions: newQuestions(o.node.guides, ap)}
	s.host = wire.HostOf(r.RemoteAddr)
	s.caller, _ = trust.Peer(r.TLS) // identify has checked it
	if err := o.attach(s); err != nil {
		return err
	}
	defer o.detach(s)
	o.node.metrics.connections.Inc()
	w.Header().Set("Content-Type", wire.TypeBytes)
	// Frames carry their own lengths. As an HTTP chunk, a guide would take three writes and as many packets.
	w.Header().Set("Transfer-Encoding", "identity")
	if link.Flush() != nil {
		return nil //nolint:nilerr // The agent is gone.
	}
	var reading sync.WaitGroup
	reading.Go(func() {
		defer end()
		s.read(ctx, r, link)
	})
	s.write(ctx, w, link)
	end()
	_ = link.SetReadDeadline(time.Now()) // This ends the read in progress, unless the connection has.
	reading.Wait()
	return nil
}

// peerAddress gives the address that an access point announces, with the host that it calls from
// in place of an unspecified one.
func peerAddress(r *http.Request) (string, error) {
	address := r.URL.Query().Get("address")
	host, port, err := net.SplitHostPort(address)
	if err != nil || len(address) > maxAddress || trust.CheckName(address) != nil {
		return "", wire.Errorf(http.StatusBadRequest, "the address %.80q is not a host:port", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(r.RemoteAddr) // A TCP connection has one.
	}
	return net.JoinHostPort(host, port), nil
}

func (s *stream) read(ctx context.Context, r *http.Request, link *http.ResponseController) {
	limit := rate.NewLimiter(beatsPerSecond, beatsPerSecond)
	// The deadline is set before ctx is looked at, so it can't undo the one that ends the stream.
	for link.SetReadDeadline(time.Now().Add(streamWait)) == nil && ctx.Err() == nil {
		var beat fleetapi.Beat
		frame, err := fleetapi.ReadFrameBytes(r.Body, maxBeatBytes)
		if err != nil || wire.CBOR.Unmarshal(frame, &beat) != nil || s.hub.node.host.Guard.Revocations.Revoked(s.caller) {
			return
		}
		if s.hub.old.note(s.ap, &beat, frame) {
			s.hub.node.host.Log.Warn("an access point "+version.TooOld, "name", s.caller.Name)
			return
		}
		if beat.Question != nil {
			s.questions.take(beat.Question)
		} else if limit.Wait(ctx) == nil {
			s.take(&beat)
		}
	}
}

func (s *stream) take(beat *fleetapi.Beat) {
	s.access.hear(beat)
	s.hub.hear(s, beat)
	if beat.Want == (placement.Digest{}) {
		s.want.Store(nil)
	} else {
		s.want.Store(requestIn(beat))
	}
	s.wake()
}

// wake has the next News sent. It never blocks.
func (s *stream) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

func (s *stream) write(ctx context.Context, w http.ResponseWriter, link *http.ResponseController) {
	for {
		var news *fleetapi.News
		select {
		case <-ctx.Done():
			return
		case <-s.woken:
			news = s.news(ctx)
		case packed := <-s.table.due:
			news = &fleetapi.News{Table: packed}
			s.table.due, s.resendDue = nil, time.Now().Add(resendAfter)
		case reply := <-s.questions.replies:
			news = &fleetapi.News{Reply: reply}
		}
		news.GuideShare = s.questions.shareNews()
		wait := streamWait + time.Duration(bulkOf(news))*time.Second/slowestLink
		if link.SetWriteDeadline(time.Now().Add(wait)) != nil || fleetapi.WriteFrame(w, news) != nil || link.Flush() != nil {
			return
		}
	}
}

// bulkOf gives about the bytes of what may be large in some news.
func bulkOf(news *fleetapi.News) int {
	const entryBytes, purgeBytes = 100, 16
	bulk := len(news.Table) + news.Withheld.Bytes() + purgeBytes*len(news.Purges)
	if news.Revocations == nil {
		return bulk
	}
	return bulk + entryBytes*len(news.Revocations.Only)
}

// news gives what the agent has yet to be told.
func (s *stream) news(ctx context.Context) *fleetapi.News {
	at, records, want := time.Now(), s.hub.node.mirror.records(), s.want.Load()
	order, err := s.hub.order(ctx, s.ap, func(seq duty.Seq) bool {
		return seq == s.sentSeq && (want != nil || at.Before(s.resendDue))
	})
	news := &fleetapi.News{Order: order}
	s.reports.tell(news)
	if err != nil {
		s.wake()
		return news
	}
	s.table.follow(ctx, want, s.hub)
	if news.Order != nil {
		if want == nil {
			s.table.taken = tableRequest{} // A table is sent once for each order.
		}
		s.sentSeq, s.resendDue = news.Order.Seq, at.Add(resendAfter)
		s.hub.node.metrics.orders.Inc()
	}
	if atlas := placement.Digest(records.settings.Atlas); atlas != s.sentAtlas {
		news.Atlas, s.sentAtlas = atlas, atlas
	}
	if pages := records.roster.versions; !slices.Equal(pages, s.sentPages) {
		news.Pages, s.sentPages = pages, pages
	}
	news.Settings = s.sentSettings.news(s.hub.node.host, records, s.ap)
	news.Servers = s.serversNews()
	news.Hot = s.hotNews()
	if s.access.tell(s.hub.node.host, news) {
		s.wake()
	}
	return news
}
