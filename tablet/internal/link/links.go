// Package link has a tablet's two ways to the origin: the access point in range, and cellular. It dials them, races a call
// over both, and remembers which has refused the tablet.
package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/task"
)

const (
	// OpenTimeout is under the 8 s after which the first player times out, so that each is told the cause.
	OpenTimeout = 7500 * time.Millisecond
	// DownloadRetry is the pause after a failed download of the atlas or the list of what is withheld.
	DownloadRetry = 5 * time.Second
	// AnswerWithin bounds a wait on an access point that shows signs of life but never answers.
	AnswerWithin = 3 * time.Second
)

// ErrNoAccessPoint means that the tablet is out of range.
var ErrNoAccessPoint = errors.New("no access point is in range")

// A Cap counts the bytes over cellular, and may end its use.
type Cap interface {
	// Around meters a dialer's connections. UnderOwnCap does so for what the central cap must not stop.
	Around(wire.DialFunc) wire.DialFunc
	UnderOwnCap(wire.DialFunc) wire.DialFunc
	// Refusal says why cellular may not be used, if so.
	Refusal() error
	// ReadCount goes up whenever bytes come.
	ReadCount() int64
}

// Config is what links need.
type Config struct {
	Bundle *trust.Bundle
	Tasks  *task.Group
	// Cluster gives the tablet's, or 0.
	Cluster func() withheld.Cluster
	// Origins is empty without cellular. Dial and Wrap lead to them, and may be nil.
	Origins []string
	Dial    wire.DialFunc
	Wrap    func(http.RoundTripper) http.RoundTripper
	Cap     Cap
	// Ban gives the refusal of a tablet that knows itself to be revoked, or nil. It must not wait.
	Ban func() error
	// OnForbidden is given each 403 over cellular, and OnDate the origin's clock in each answer.
	OnForbidden func(error)
	OnDate      func(time.Time)
}

// Links are a tablet's two ways to the origin. Their lock is taken after the engine's and the lease's.
type Links struct {
	// Origin is nil without cellular. KeySource is beyond the central cap: without its keys, no word could lift that.
	Origin, KeySource *originapi.Client
	// Need says how keenly the next access point is looked for.
	Need apapi.Need

	cfg Config
	// capped follows the cap, within a second.
	capped atomic.Bool
	// connections counts those that Origin has made, and overCellular is the path of its look-ups.
	connections  atomic.Int64
	overCellular path
	// vainRedials counts those in a row that found the origin only slow.
	vainRedials atomic.Int32

	mu   sync.Mutex
	site *Site // nil out of range
	// joined is closed, and replaced, at each new site.
	joined   chan struct{}
	refusals Refusals
}

// A Site is the connection to the access point in range.
type Site struct {
	Client *apapi.Client
	Ctx    context.Context //nolint:containedctx // the connection's life, which ends all its calls
	// Failed is told of each call in a race that has. Its caller holds no lock.
	Failed func(error)

	lookUps path
	// welcomed is set once the access point has answered a hello.
	welcomed atomic.Bool
	cluster  atomic.Uint64
}

// SetCluster takes the one that a welcome names.
func (s *Site) SetCluster(named withheld.Cluster) { s.cluster.Store(uint64(named)) }

// Cluster is 0 until the access point has named one.
func (s *Site) Cluster() withheld.Cluster { return withheld.Cluster(s.cluster.Load()) }

// New connects to nothing yet.
func New(cfg Config) *Links {
	l := &Links{cfg: cfg, joined: make(chan struct{})}
	if len(cfg.Origins) == 0 {
		return l
	}
	options := originapi.Options{Dial: cfg.Cap.Around(l.countConnections(OrDefault(cfg.Dial))), WrapTransport: l.redialIfDead, Cellular: true, OnForbidden: l.ForbiddenByOrigin}
	l.Origin = originapi.New(cfg.Origins, cfg.Bundle, options)
	l.Origin.HTTP.Transport = dateReader{l.Origin.HTTP.Transport, cfg.OnDate}
	l.KeySource = l.OriginUnderOwnCap(nil)
	if cfg.Wrap != nil {
		l.Origin.HTTP.Transport = cfg.Wrap(l.Origin.HTTP.Transport)
	}
	return l
}

func (l *Links) countConnections(dial wire.DialFunc) wire.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err == nil {
			l.connections.Add(1)
		}
		return conn, err
	}
}

// watchForOrigin gives a test of whether a node has taken a connection, or sent a byte, since the call.
func (l *Links) watchForOrigin() (reached func() bool) {
	signs := func() int64 { return l.connections.Load() + l.cfg.Cap.ReadCount() }
	before := signs()
	return func() bool { return signs() != before }
}

// OriginUnderOwnCap gives a new client over cellular, which the central cap does not stop. Keys is as in originapi.Options.
func (l *Links) OriginUnderOwnCap(keys *trust.Bundle) *originapi.Client {
	options := originapi.Options{Dial: l.cfg.Cap.UnderOwnCap(OrDefault(l.cfg.Dial)), WrapTransport: l.cfg.Wrap, Cellular: true, Keys: keys}
	options.OnForbidden = l.ForbiddenByOrigin
	return originapi.New(l.cfg.Origins, l.cfg.Bundle, options)
}

// HangUp leaves the kept connections over cellular.
func (l *Links) HangUp() {
	if l.Origin != nil {
		l.Origin.Close()
		l.KeySource.Close()
	}
}

// Join makes a site the one in range.
func (l *Links) Join(s *Site) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.site = s
	close(l.joined)
	l.joined = make(chan struct{})
}

// Leave puts the tablet out of range.
func (l *Links) Leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.site = nil
}

// InRange gives nil if no site is.
func (l *Links) InRange() *Site {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.site
}

// nextJoin gives a channel that is closed once another site has been joined.
func (l *Links) nextJoin() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.joined
}

// pathTo gives that of the look-ups at a site. One that has been left needs none, since its calls fail at once.
func (l *Links) pathTo(client *apapi.Client) *path {
	if s := l.InRange(); s != nil && s.Client == client {
		return &s.lookUps
	}
	return new(path)
}

// awaitSite gives nil if ctx ends before one is in range.
func (l *Links) awaitSite(ctx context.Context) *Site {
	for {
		l.mu.Lock()
		s, joined := l.site, l.joined
		l.mu.Unlock()
		if s != nil {
			return s
		}
		select {
		case <-joined:
		case <-ctx.Done():
			return nil
		}
	}
}

// SetCapped follows the cap, and reports whether that is news.
func (l *Links) SetCapped(capped bool) (isNews bool) { return l.capped.Swap(capped) != capped }

// IsCapped reports that the month's cellular is spent.
func (l *Links) IsCapped() bool { return l.capped.Load() }

// HasCellular reports cellular that may be used now.
func (l *Links) HasCellular() bool { return l.Origin != nil && !l.IsCapped() }

// Stranded gives an error while the cap is reached and no access point is in range.
func (l *Links) Stranded() error {
	if !l.IsCapped() || l.InRange() != nil {
		return nil
	}
	refusal := l.cfg.Cap.Refusal()
	if refusal == nil {
		return nil
	}
	return fmt.Errorf("%w, and %w", refusal, ErrNoAccessPoint)
}

// dateReader hears the origin's clock in each of its answers.
type dateReader struct {
	http.RoundTripper
	hear func(time.Time)
}

// RoundTrip implements http.RoundTripper.
func (d dateReader) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := d.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	date, err := http.ParseTime(answer.Header.Get("Date"))
	if err == nil {
		d.hear(date)
	}
	return answer, nil
}
