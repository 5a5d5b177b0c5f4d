package apapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/multiplex"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/guide"
)

// Config says how to reach an access point.
type Config struct {
	// Address is a host and port. Any access point of the cluster may answer there.
	Address string
	Trust   trust.Dialer
	// Revoked, if set, names access points that are shown no credential, since it would tell them who
	// is passing. See Client.Shunned.
	Revoked func(trust.Identity) bool
	// Dial and WrapTransport may be nil.
	Dial          wire.DialFunc
	WrapTransport func(http.RoundTripper) http.RoundTripper
}

// Client is one contact: a single connection, so it never drifts to another access point.
// Its methods may be called concurrently. If the access point falls silent while it owes an
// answer, all calls and bodies fail with ErrSilent. After that, or any loss of the connection,
// dial again.
type Client struct {
	config Config
	// trip is the time that its handshake took.
	trip time.Duration
	// successor is a connection to the next access point.
	successor    atomic.Pointer[Client]
	identity     trust.Identity
	shunned      bool
	transport    http.RoundTripper
	watch        watch
	silent       atomic.Bool
	socket       atomic.Pointer[watchedConn]
	carrier      atomic.Pointer[carrier]
	pulse        atomic.Int64 // as a time.Duration
	verdictsOwed atomic.Int32
	refusals     refusals
	// life ends with the connection.
	life context.Context //nolint:containedctx // No call owns it.
	end  context.CancelFunc
}

// Dial connects, within Patience of silence. ctx covers only the dialling.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &Client{config: cfg}
	c.life, c.end = context.WithCancel(context.WithoutCancel(ctx))
	c.watch.probe = c.probe
	c.watch.unheard = func() time.Duration {
		if socket := c.socket.Load(); socket != nil {
			return socket.QuietOnLanes()
		}
		return math.MaxInt64
	}
	c.watch.giveUp = func() {
		c.silent.Store(true)
		cancel()
		c.Close()
	}
	c.watch.begin()
	defer c.watch.end()
	carrier, err := c.connect(ctx, cfg)
	if err != nil {
		c.Close()
		return nil, c.explainDial(err)
	}
	c.carrier.Store(&carrier)
	c.transport = carrier
	if cfg.WrapTransport != nil {
		c.transport = cfg.WrapTransport(carrier)
	}
	return c, nil
}

func (c *Client) connect(ctx context.Context, cfg Config) (carrier, error) {
	dial := cfg.Dial
	if dial == nil {
		dial = wire.Dialer(new(net.Dialer))
	}
	lanes, err := link.Dialer(gathering(dial, &c.verdictsOwed))(ctx, "tcp", cfg.Address)
	if err != nil {
		return nil, err
	}
	socket := &watchedConn{lanes.(*link.Conn), &c.watch, c.end} //nolint:forcetypeassert // The dialler makes no other.
	c.socket.Store(socket)
	c.watch.hear()
	connected := time.Now()
	config := cfg.Trust.APTLS("")
	config.NextProtos = []string{multiplex.Protocol, "h2"}
	c.identifyBy(config, cfg.Revoked)
	secure := tls.Client(socket, link.Offer(config))
	err = secure.HandshakeContext(ctx)
	if err != nil {
		return nil, err
	}
	c.trip = time.Since(connected)
	if secure.ConnectionState().NegotiatedProtocol == multiplex.Protocol {
		calls := multiplex.NewClient(secure)
		socket.OnAside(calls.UseAside)
		return calls, nil
	}
	return overHTTP2(ctx, secure, cfg.Address)
}

// identifyBy has a handshake note who the access point is, and show no credential to a revoked one.
func (c *Client) identifyBy(config *tls.Config, revoked func(trust.Identity) bool) {
	verify, certificateFor := config.VerifyConnection, config.GetClientCertificate
	config.VerifyConnection = func(state tls.ConnectionState) error {
		c.identity = trust.Server(&state)
		c.shunned = revoked != nil && revoked(c.identity)
		return verify(state)
	}
	config.GetClientCertificate = func(server *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if c.shunned {
			return new(tls.Certificate), nil
		}
		return certificateFor(server)
	}
}

// Close ends the contact and all its calls. It does not wait for the access point.
func (c *Client) Close() {
	c.end()
	if socket := c.socket.Load(); socket != nil {
		_ = socket.Close()
	}
}

// Err is nil for as long as the connection can be used.
func (c *Client) Err() error {
	if c.silent.Load() {
		return ErrSilent
	}
	return (*c.carrier.Load()).Err()
}

// Identity gives the credential that the access point has shown.
func (c *Client) Identity() trust.Identity { return c.identity }

// Shunned reports whether the access point looked revoked, and was shown no credential.
func (c *Client) Shunned() bool { return c.shunned }

// Hello learns who the access point is and what it offers, in one round trip.
func (c *Client) Hello(ctx context.Context, h Hello) (w Welcome, err error) {
	if err = c.post(ctx, PathHello, h, &w, maxAnswerBytes); err == nil && len(w.Offers) != len(h.Looks) {
		err = fmt.Errorf("got %d offers for %d looks", len(w.Offers), len(h.Looks))
	}
	if err == nil {
		c.pulse.Store(int64(time.Duration(w.PulseMs) * time.Millisecond))
	}
	return w, err
}

// Stage sends a staging request through this access point to the one that it names.
func (c *Client) Stage(ctx context.Context, s Stage) (staged bidding.Staged, err error) {
	err = c.post(ctx, PathStage, s, &staged, maxAnswerBytes)
	return staged, err
}

// Manifest answers a Welcome that wants one.
func (c *Client) Manifest(ctx context.Context, m SignedManifest) error {
	body, err := wire.CBOR.Marshal(m)
	if err != nil {
		return err
	}
	if len(body) > MaxManifestBytes {
		return wire.ErrTooLarge
	}
	_, err = c.read(ctx, http.MethodPost, PathManifest, body, MaxRequestBytes)
	return err
}

// Delivery is an admitted chunk on its way. Reading gives its bytes from the offset asked for,
// and a Refusal if the access point withdraws it. It must be closed.
type Delivery struct {
	Answer
	io.ReadCloser
	// Length is the bytes that are to come.
	Length int64
}

// Chunk returns as soon as the verdict is in. A refusal is an error of type Refusal.
func (c *Client) Chunk(ctx context.Context, ask Ask) (*Delivery, error) {
	// If the request or its verdict was lost, a ping or its answer shows TCP so, long before its own timer would.
	c.verdictsOwed.Add(1)
	defer c.verdictsOwed.Add(-1)
	overdue := time.AfterFunc(doubtAfter+c.trip, c.probe)
	resp, err := c.open(ctx, chunkPath(PathChunks, ask.Request.Chunk), http.Header{headerAsk: {encodeHeader(ask)}}, ask.Request.From)
	overdue.Stop()
	if err != nil {
		c.refusals.note(ctx, ask.Request.Idle)
		return nil, err
	}
	d := &Delivery{ReadCloser: chunkBody{resp.Body, ctx, ask.Request.Idle, &c.refusals}, Length: resp.ContentLength}
	if err := decodeHeader(resp.Header.Get(headerAnswer), &d.Answer); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", headerAnswer, err), d.Close())
	}
	return d, nil
}

// Guide asks the origin, through this access point, about the road ahead.
func (c *Client) Guide(ctx context.Context, ask *guide.Ask) (*guide.Answer, error) {
	var answer guide.Answer
	err := c.post(ctx, PathGuide, ask, &answer, ask.MaxAnswerBytes())
	if err != nil {
		return nil, err
	}
	return &answer, nil
}

// AtlasDigest names the blob of the city's atlas.
func (c *Client) AtlasDigest(ctx context.Context) (digest title.Hash, err error) {
	body, err := c.read(ctx, http.MethodGet, PathAtlas, nil, MaxRequestBytes)
	if err != nil {
		return digest, err
	}
	err = wire.CBOR.Unmarshal(body, &digest)
	return digest, err
}

// Blob gives a manifest or an atlas, checked against the hash that names it.
func (c *Client) Blob(ctx context.Context, hash title.Hash) ([]byte, error) {
	body, err := c.OpenBlob(ctx, hash, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	b, err := wire.ReadAll(body, -1, MaxBlobBytes)
	if err == nil && title.Sum(b) != hash {
		return nil, fmt.Errorf("blob %s: %w", hash, title.ErrWrongBytes)
	}
	return b, err
}

// OpenBlob streams a blob from an offset to its end. The caller checks the hash of the whole.
func (c *Client) OpenBlob(ctx context.Context, hash title.Hash, from int64) (io.ReadCloser, error) {
	resp, err := c.open(ctx, PathBlobs+hash.String(), http.Header{}, from)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// Lookup passes a title look-up to the origin, and gives its answer for originapi.OpenLookup.
func (c *Client) Lookup(ctx context.Context, name, nonce string) ([]byte, error) {
	query := url.Values{"name": {name}, "nonce": {nonce}}
	return c.read(ctx, http.MethodGet, PathLookup+"?"+query.Encode(), nil, MaxRequestBytes)
}

func (c *Client) open(ctx context.Context, path string, header http.Header, from int64) (*http.Response, error) {
	if from > 0 {
		header.Set("Range", "bytes="+strconv.FormatInt(from, 10)+"-")
	}
	resp, err := c.do(ctx, http.MethodGet, path, header, nil)
	if err != nil {
		return nil, err
	}
	return resp, checkChunk(resp, from)
}

func (c *Client) post(ctx context.Context, path string, in, out any, limit int64) error {
	body, err := wire.CBOR.Marshal(in)
	if err == nil {
		body, err = c.read(ctx, http.MethodPost, path, body, limit)
	}
	if err != nil {
		return err
	}
	return wire.CBOR.Unmarshal(body, out)
}

func (c *Client) read(ctx context.Context, method, path string, body []byte, limit int64) ([]byte, error) {
	resp, err := c.do(ctx, method, path, http.Header{}, body)
	if err == nil {
		err = wire.Check(resp)
	}
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return wire.ReadAll(resp.Body, resp.ContentLength, limit)
}

// do sends a request, which is watched until its answer has been read or closed.
func (c *Client) do(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, wire.URLOf(c.config.Address)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header = header
	c.watch.begin()
	resp, err := c.transport.RoundTrip(r)
	if err != nil {
		c.watch.end()
		return nil, c.explain(err)
	}
	c.hearKeyStep(resp.Header)
	resp.Body = &watchedBody{ReadCloser: resp.Body, client: c, resp: resp, done: sync.OnceFunc(c.watch.end)}
	return resp, nil
}

// probe makes the access point say something. The watch hears it, so the answer is of no interest.
func (c *Client) probe() {
	carrier := c.carrier.Load()
	if carrier != nil {
		_ = (*carrier).Ping()
	}
}

func (c *Client) explainDial(err error) error {
	if c.socket.Load() == nil {
		return c.explain(err)
	}
	return fmt.Errorf("%w: %w", errNotLetIn, c.explain(err))
}

func (c *Client) explain(err error) error {
	if c.silent.Load() {
		return ErrSilent
	}
	return err
}

type watchedBody struct {
	io.ReadCloser
	client *Client
	resp   *http.Response
	done   func()
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.done()
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = cmp.Or(refusalIn(b.resp.Trailer), b.client.explain(err))
	}
	return n, err
}

func (b *watchedBody) Close() error {
	b.done()
	return b.ReadCloser.Close()
}
