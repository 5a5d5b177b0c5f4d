package originapi

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// DefaultPort is an origin node's port, unless its address names another.
const DefaultPort = "7400"

const (
	// quickWait is how long a node may take to begin an answer that needs no work.
	quickWait = 2 * time.Second
	// slowWait is the same for an answer that waits for disks and peers.
	slowWait = 20 * time.Second
	// stallWait is how long an answer may go without a byte once it has begun.
	stallWait = 15 * time.Second

	roundPause     = 100 * time.Millisecond
	maxAnswerBytes = 1 << 30
)

var errSilent = errors.New("no answer in time")

// Options are a Client's optional settings.
type Options struct {
	// Dial opens connections. Nil uses the network as it is.
	Dial wire.DialFunc
	// WrapTransport, if set, sees every request and answer. Drills count bytes with it.
	WrapTransport func(http.RoundTripper) http.RoundTripper
	// Patience is how long a call keeps going round the nodes. With none, it tries each once.
	Patience time.Duration
	// Cellular makes the wait for a GET's answer follow the link's round trip.
	Cellular bool
	// IdleConnections, if set, is how many it keeps open to each node.
	IdleConnections int
	// Keys, if set, is the client's own bundle, and catches up when a call fails because of a rotation.
	// A daemon has a trust.Follower instead.
	Keys *trust.Bundle
	// Batch, if set, has changes answered before they are acknowledged. The caller must wait for it.
	Batch *Batch
	// OnForbidden, if set, is given each 403, before the call returns.
	OnForbidden func(error)
}

// Client calls an origin. It keeps to its home node, moves to another when that one fails, is
// silent or is not ready, and goes back once it is ready again. It is safe for concurrent use.
type Client struct {
	// URLs has one https://host:port for each node. Do not change it.
	URLs []string
	// HTTP reaches any of them.
	HTTP *http.Client

	transport *http.Transport
	late      *lateAnswers
	lag       *lag
	restraint restraint
	patience  time.Duration
	keys      *trust.Bundle
	batch     *Batch
	forbidden func(error)
	preferred atomic.Int32
	uploads   spread
	roster    roster
}

// New makes a client for the nodes at the given addresses, each host, host:port or an https URL.
// Who is a *trust.Bundle for a tablet or for enrolling, and otherwise a *trust.Credential.
func New(addresses []string, who trust.Dialer, options Options) *Client {
	transport := wire.NewTransport(who.OriginTLS(), options.Dial)
	transport.MaxIdleConnsPerHost = cmp.Or(options.IdleConnections, transport.MaxIdleConnsPerHost)
	c := &Client{HTTP: &http.Client{Transport: transport}, transport: transport, patience: options.Patience, keys: options.Keys, batch: options.Batch}
	c.forbidden = options.OnForbidden
	if options.Cellular {
		c.lag = new(lag)
	}
	if options.WrapTransport != nil {
		c.HTTP.Transport = options.WrapTransport(transport)
	}
	c.late = newLateAnswers(c.HTTP.Transport)
	c.HTTP.Transport = c.late
	for _, address := range addresses {
		c.URLs = append(c.URLs, wire.URLOf(HostPort(address)))
	}
	c.Number(rand.Uint64())
	return c
}

// HostPort puts a node's address, in any form that New takes, as host:port.
func HostPort(address string) string {
	address = strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(address), "https://"), "/")
	if _, _, err := net.SplitHostPort(address); err != nil {
		return net.JoinHostPort(strings.Trim(address, "[]"), DefaultPort)
	}
	return address
}

// Close drops the connections that no caller is using. The client can still be used.
func (c *Client) Close() {
	c.late.abandon()
	c.transport.CloseIdleConnections()
}

// HeaderCommand has a random name that all copies of one request share. The origin carries out only one of
// them, and gives its answer to all.
const HeaderCommand = "Idempotency-Key"

// Request is a call, which may be repeated: a node that seems to have failed may have acted on it.
type Request struct {
	Method string
	Path   string // with its query
	Header http.Header
	Body   net.Buffers
	// Wait is how long a node may take to begin its answer before the next is tried. The default
	// is 2 s for a GET and 20 s otherwise. It grows with each round, and a lone node gets 20 s or more.
	Wait time.Duration

	// Lengthy asks the node to say that it is at work, and Wait is then counted from each such word.
	Lengthy bool

	// optional requests are not worth a second node's time once one has shed them.
	optional bool
}

// named gives a request that may change something its HeaderCommand, and any HeaderSeen.
func (r Request) named(ctx context.Context) Request {
	if r.Method == http.MethodGet || r.optional {
		return r
	}
	header := http.Header{HeaderCommand: {cryptorand.Text()}}
	mark, _ := ctx.Value(markKey{}).(Mark)
	if mark != "" {
		header.Set(HeaderSeen, string(mark))
	}
	maps.Copy(header, r.Header)
	r.Header = header
	return r
}

// Do returns the first 2xx answer, whose body the caller must close. A node's refusal is a *wire.Error.
func (c *Client) Do(ctx context.Context, request Request) (*http.Response, error) {
	var answer *http.Response
	err := c.each(ctx, request, func(resp *http.Response) error {
		answer = resp
		return nil
	})
	return answer, err
}

// Call sends in, unless it is nil, and decodes the answer into out, unless that is nil.
func (c *Client) Call(ctx context.Context, codec wire.Codec, method, path string, in, out any) error {
	return c.call(ctx, codec, Request{Method: method, Path: path}, in, out)
}

// Ask is Call for a POST that only reads, so that a silent node is passed over as soon as for a GET. If none answers
// that soon, the link may be slow, and each gets the usual time.
func (c *Client) Ask(ctx context.Context, codec wire.Codec, path string, in, out any) error {
	err := c.call(ctx, codec, Request{Method: http.MethodPost, Path: path, Wait: c.lag.quickWait()}, in, out)
	if errors.Is(err, errSilent) {
		return c.Call(ctx, codec, http.MethodPost, path, in, out)
	}
	return err
}

func (c *Client) call(ctx context.Context, codec wire.Codec, request Request, in, out any) error {
	if in != nil {
		body, err := codec.Marshal(in)
		if err != nil {
			return err
		}
		request.Body, request.Header = net.Buffers{body}, http.Header{"Content-Type": {codec.Type}}
	}
	return c.each(ctx, request, func(resp *http.Response) error { return codec.Decode(resp, maxAnswerBytes, out) })
}

// read returns the first whole answer that passes check, which may be nil.
func (c *Client) read(ctx context.Context, request Request, limit int64, check func([]byte) error) (body []byte, err error) {
	err = c.each(ctx, request, func(resp *http.Response) (err error) {
		defer resp.Body.Close()
		if body, err = wire.ReadAll(resp.Body, resp.ContentLength, limit); err != nil || check == nil {
			return err
		}
		return check(body)
	})
	if err != nil {
		return nil, err
	}
	return body, nil
}

// rounds tries the nodes in turn until use accepts an answer, or a node refuses for good.
func (c *Client) rounds(ctx context.Context, request Request, use func(*http.Response) error) error {
	if len(c.URLs) == 0 {
		return errors.New("no origin address is set")
	}
	c.lookHomeward() //nolint:contextcheck // It outlasts the call.
	patience := newPatience(c.patience)
	for round := 1; ; round++ {
		var failures []error
		hopeless, silent := true, false
		wait := c.wait(request) * time.Duration(min(round, 4))
		for _, node := range c.from(int(c.preferred.Load())) {
			began := time.Now()
			err := c.try(patience.watch(ctx), node, request, wait, use)
			shed := request.optional && wire.Overloaded(err)
			if err == nil || final(err) || shed || ctx.Err() != nil {
				return err
			}
			patience.noteFailure(err, began, wait)
			c.passOver(node)
			failures, hopeless = append(failures, err), hopeless && lasting(err)
			silent = silent || errors.Is(err, errSilent)
		}
		if silent && request.quick() {
			c.lag.unanswered(wait)
		}
		if hopeless || patience.hasEnded() {
			return summarise(failures)
		}
		if !pause.For(ctx, roundPause*time.Duration(min(round, 5))+rand.N(roundPause)) {
			return errors.Join(ctx.Err(), summarise(failures))
		}
	}
}

func (c *Client) wait(request Request) time.Duration {
	switch {
	case len(c.All()) == 1:
		return max(request.Wait, slowWait)
	case request.Wait > 0:
		return request.Wait
	case request.quick():
		return c.lag.quickWait()
	}
	return slowWait
}

func (c *Client) try(ctx context.Context, node int, request Request, wait time.Duration, use func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(wait, func() { cancel(errSilent) })
	began, urls := time.Now(), c.All()
	resp, err := c.send(ctx, urls[node%len(urls)], request, func() { watchdog.Reset(wait) })
	watchdog.Stop()
	if err == nil && request.quick() {
		c.lag.answered(time.Since(began))
	}
	if err == nil {
		err = wire.Check(resp)
	}
	if wire.Status(err) == http.StatusUnauthorized {
		c.startAfresh()
	}
	if c.forbidden != nil && wire.Status(err) == http.StatusForbidden {
		c.forbidden(err)
	}
	if err == nil {
		err = c.batch.note(resp)
	}
	// A node that keeps a caller waiting until it gives up, for the answer or within it, should not get the next call too.
	failed := func() {
		if ctx.Err() != nil && !errors.Is(context.Cause(ctx), context.Canceled) {
			c.passOver(node)
		}
	}
	if err != nil {
		failed()
		cancel(nil)
		return err
	}
	c.learnFrom(resp.Header)
	resp.Body = &watchedBody{ReadCloser: resp.Body, watchdog: watchdog, cancel: cancel, failed: failed}
	return use(resp)
}

// send calls progress each time that some of the body has been taken, or the node says that it is at work. So
// neither a slow link nor a long plan is taken for a silent node.
func (c *Client) send(ctx context.Context, base string, request Request, progress func()) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, request.Method, base+request.Path, nil)
	if err != nil {
		return nil, err
	}
	// Even with no value, which is not sent, it lets net/http repeat the request if a kept connection turns out to be dead.
	req.Header[HeaderCommand] = nil
	maps.Copy(req.Header, request.Header)
	if c.batch != nil && request.Method != http.MethodGet {
		req.Header.Set("Prefer", PreferAsync)
	}
	wire.SetBody(req, request.Body, func(parts *net.Buffers) io.Reader { return sentBody{parts, progress} })
	if request.long() {
		req = wire.AskForProgress(req, progress)
	}
	return c.HTTP.Do(req)
}

// quick reports whether a request's answer needs no work.
func (r Request) quick() bool { return r.Method == http.MethodGet && r.Wait <= 0 }

// long reports whether a request's work grows with a title or the catalogue, or waits for leases, and so may outlast any wait.
func (r Request) long() bool {
	return r.Lengthy || slices.Contains([]string{PathMissing, PathUpload, PathCommit, PathLetBack, PathBackup, PathWithdraw, PathPurge, PathClaim, PathRevoke, PathLease}, r.Path)
}
