package tablet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"flag"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/publish"
)

const (
	chunkBytes = 20_000
	longEnough = time.Minute
)

// TestMain runs many tests at once, however few the cores: they mostly wait for timers.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "12"); err != nil {
		panic(err)
	}
	m.Run()
}

// A world is an origin and access points, which are either real or made up.
type world struct {
	*testing.T
	authority *trust.Authority
	origin    string
	// dial and player reach the world's servers, on whichever network it has.
	dial   wire.DialFunc
	player *http.Client

	// One of these is nil.
	town *town
	*fakeOrigin
}

// A fakeOrigin speaks the real protocols over TLS, and misbehaves on request.
type fakeOrigin struct {
	mu      sync.Mutex
	current map[string]originapi.Lookup
	blobs   map[title.Hash][]byte
	tracks  map[chunk.TrackID]*title.Track
	// settings go with each look-up and lease.
	settings atomic.Pointer[trust.Signed]
	// withheld is the origin's list.
	withheld atomic.Pointer[withholdtest.Origin]
	// revoked has it refuse all look-ups, with no proof.
	revoked atomic.Bool
	// tamper, if set, may answer a request to the origin in its place.
	tamper func(http.ResponseWriter, *http.Request) bool
}

// inVirtualTime is for a test that waits or has limits on time. Those of browsers, ffmpeg, sockets, hung files and leases
// need the real clock: a lease runs by the kernel's.
var inVirtualTime = origintest.InVirtualTime

func emptyWorld(t *testing.T, authority *trust.Authority) *world {
	w := &world{T: t, authority: authority, dial: wire.Dialer(new(net.Dialer))}
	w.player = &http.Client{Transport: &http.Transport{DialContext: w.dial}}
	t.Cleanup(w.player.CloseIdleConnections)
	return w
}

// newWorld gives one that is made up. See newTown for a real one.
func newWorld(t *testing.T) *world {
	if wire.Substituted() == nil {
		t.Parallel()
	}
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	w := emptyWorld(t, authority)
	w.fakeOrigin = &fakeOrigin{current: map[string]originapi.Lookup{}, blobs: map[title.Hash][]byte{}, tracks: map[chunk.TrackID]*title.Track{}}
	w.withheld.Store(withholdtest.New(authority, "first"))
	mux := http.NewServeMux()
	routeList(mux, func() listServer { return w.withheld.Load() })
	mux.HandleFunc(originapi.PathLookup, w.lookup)
	mux.HandleFunc(originapi.PathBlobs+"{hash}", w.blob)
	mux.HandleFunc(originapi.PathChunks+"{hash}", func(rw http.ResponseWriter, r *http.Request) {
		if w.tamper == nil || !w.tamper(rw, r) {
			w.blob(rw, r)
		}
	})
	w.origin = w.serve(w.credential(trust.RoleOrigin), mux)
	return w
}

func (w *world) credential(role trust.Role) *tls.Config {
	credential, err := w.authority.Issue(role, "node")
	require.NoError(w, err)
	return credential.ServerTLS()
}

func (w *world) serve(config *tls.Config, handler http.Handler) string {
	listener, err := wire.Listen(w.Context(), "127.0.0.1:0")
	require.NoError(w, err)
	w.background(func(ctx context.Context) error { return wire.Serve(ctx, listener, config, handler) })
	return listener.Addr().String()
}

// webServer gives the URL of a plain server, which has none of our daemons' limits.
func (w *world) webServer(handler http.HandlerFunc) string {
	listener, err := wire.Listen(w.Context(), "127.0.0.1:0")
	require.NoError(w, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	w.Cleanup(server.Close)
	return server.URL
}

func (w *world) background(run func(context.Context) error) {
	done := make(chan error)
	go func() { done <- run(w.Context()) }()
	w.Cleanup(func() { require.NoError(w, <-done) })
}

func (w *world) lookup(rw http.ResponseWriter, r *http.Request) {
	if w.revoked.Load() {
		wire.WriteError(rw, r, wire.Errorf(http.StatusForbidden, "it was revoked"))
		return
	}
	w.mu.Lock()
	answer, ok := w.current[r.FormValue("name")]
	w.mu.Unlock()
	if answer.Name, answer.Nonce = r.FormValue("name"), r.FormValue("nonce"); !ok {
		answer.State = originapi.Unknown
	}
	answer.Settings, answer.List = w.settings.Load(), w.withheld.Load().Version()
	answer.Era = cmp.Or(answer.Era, answer.List.Era)
	signed, _ := answer.Sign(w.authority)
	_, _ = rw.Write(signed)
}

func (w *world) bytesOf(hash title.Hash) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.blobs[hash]
}

func (w *world) blob(rw http.ResponseWriter, r *http.Request) {
	hash, _ := title.ParseHash(r.PathValue("hash"))
	if b := w.bytesOf(hash); b != nil {
		http.ServeContent(rw, r, "", time.Time{}, bytes.NewReader(b))
	} else {
		wire.WriteError(rw, r, wire.Errorf(http.StatusNotFound, "it was purged"))
	}
}

func (w *world) publish(p *publish.Package) *publish.Package {
	if w.town != nil {
		return w.publishInTown(p)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	m := p.Manifest
	m.SetVersion(w.current[m.Name].Version + 1)
	encoded, err := m.Encode()
	require.NoError(w, err)
	w.blobs[title.Sum(encoded)] = encoded
	w.current[m.Name] = originapi.Lookup{State: originapi.Live, Version: m.Version, Manifest: title.Sum(encoded)}
	for i := range m.Tracks {
		w.tracks[m.Tracks[i].ID] = &m.Tracks[i]
		for index, c := range m.Tracks[i].Chunks {
			w.blobs[c.Hash], err = p.Chunk(i, index)
			require.NoError(w, err)
		}
	}
	return p
}

func (w *world) filmsVersion() uint64 {
	if w.town != nil {
		return w.town.versions["film"]
	}
	return w.current["film"].Version
}

// film publishes a new version of the title "film".
func (w *world) film(chunks int, seconds float64) *publish.Package {
	p, err := publish.Synthetic("film", w.filmsVersion(), chunks, chunkBytes, seconds)
	require.NoError(w, err)
	return w.publish(p)
}

func (w *world) record(serial uint64) *placement.Record {
	r := &placement.Record{Number: placement.Number{Era: 1, Serial: serial}}
	r.Signature = w.authority.Sign(trust.DomainPlacement, r.Message()).Signature
	return r
}

// fakeAP offers every chunk as a placed copy. Its fields make it misbehave.
type fakeAP struct {
	index  int32
	record *placement.Record
	// send, lookup and blob replace the honest answers. Send gets the bytes that were asked for.
	send         func(w http.ResponseWriter, r *http.Request, ask apapi.Ask, rest []byte)
	lookup, blob http.HandlerFunc
	// guide answers questions about the road ahead. Without it, the access point is one that has no such route.
	guide func(*http.Request, guide.Ask) (guide.Answer, error)
	atlas atomic.Pointer[title.Hash]
	// manifest, if set, takes the signed manifest that each welcome then asks for.
	manifest func(*http.Request, apapi.SignedManifest) (bool, error)
	// unasked, if set, has no welcome ask for it, and all chunks refused for as long as it is true.
	unasked *atomic.Bool
	// settings, if set, come with each welcome.
	settings *trust.Signed
	// cutOff has each welcome say that it does not hear the origin.
	cutOff bool

	// lacks, if set, names the chunks that it neither offers nor relays.
	lacks func(track *title.Track, index int32) bool

	// list, if set, replaces the origin's list of what is withheld.
	list   listServer
	routes map[string]http.Handler
	// refusal, if set, answers each hello.
	refusal atomic.Pointer[wire.Error]

	// claim, if set, answers claims of viewing time.
	claim func(*http.Request, viewing.Claim) (viewing.Receipt, error)

	address string
	// frozen stops it from answering anything, as a paused process does.
	frozen  atomic.Bool
	carried atomic.Pointer[placement.Record]
	proof   atomic.Pointer[placement.Proof]
}

func (w *world) ap(a *fakeAP) *fakeAP {
	require.Nil(w, w.town, "a town has real ones")
	if a.record == nil {
		a.record = w.record(1)
	}
	if a.lookup == nil {
		a.lookup = w.lookup
	}
	if a.blob == nil {
		a.blob = w.blob
	}
	standing := apapi.Standing{Number: a.record.Number, Record: a.record}
	trackOf := func(id chunk.TrackID) *title.Track {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.tracks[id]
	}
	mux := http.NewServeMux()
	list := func() listServer { return cmp.Or[listServer](a.list, w.withheld.Load()) }
	if a.routes[originapi.PathWithheld] == nil {
		routeList(mux, list)
	}
	mux.HandleFunc(apapi.PathAlive, func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(apapi.PathLookup, a.lookup)
	mux.Handle(apapi.PathAtlas, wire.Query(wire.CBOR, func(*http.Request) (*title.Hash, error) { return a.atlas.Load(), nil }))
	mux.HandleFunc(apapi.PathBlobs+"{hash}", a.blob)
	if a.manifest != nil {
		mux.Handle(apapi.PathManifest, wire.Endpoint(wire.CBOR, apapi.MaxManifestBytes, a.manifest))
	}
	for route, handler := range a.routes {
		mux.Handle(route, handler)
	}
	if a.claim != nil {
		mux.Handle(viewing.Path, wire.Endpoint(wire.CBOR, viewing.MaxClaimBytes, a.claim))
	}
	if a.guide != nil {
		mux.Handle(apapi.PathGuide, wire.Endpoint(wire.CBOR, guide.MaxAskBytes, a.guide))
	}
	mux.Handle(apapi.PathHello, wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, func(_ *http.Request, h apapi.Hello) (apapi.Welcome, error) {
		if refusal := a.refusal.Load(); refusal != nil {
			return apapi.Welcome{}, refusal
		}
		a.carried.Store(h.Record)
		a.proof.Store(&h.Proof)
		welcome := apapi.Welcome{AP: a.index, Standing: standing, List: list().Version(), CutOff: a.cutOff, WantsManifest: a.manifest != nil && a.unasked == nil}
		welcome.Leases, welcome.Settings = a.routes[originapi.PathGrant] != nil, a.settings
		for _, look := range h.Looks {
			n := int32(len(trackOf(look.Track).Chunks))
			all := chunk.NewSet(n)
			for i := range n {
				if a.lacks == nil || !a.lacks(trackOf(look.Track), i) {
					all.Add(i)
				}
			}
			welcome.Offers = append(welcome.Offers, bidding.Offer{Placed: all})
		}
		return welcome, nil
	}))
	mux.Handle(apapi.PathChunks+apapi.ChunkPattern, wire.Handler(func(rw http.ResponseWriter, r *http.Request) error {
		c, err := apapi.ReadChunkRequest(r)
		if err != nil {
			return err
		}
		isLacked := a.lacks != nil && a.lacks(trackOf(c.Request.Chunk.Track), c.Request.Chunk.Index)
		if isLacked || a.unasked != nil && a.unasked.Load() {
			apapi.Refuse(rw, bidding.NoBackhaul)
			return nil
		}
		b := w.bytesOf(trackOf(c.Request.Chunk.Track).Chunks[c.Request.Chunk.Index].Hash)
		c.Admit(rw, apapi.Answer{Standing: standing, Placed: true}, int64(len(b)))
		if a.send != nil {
			a.send(rw, r, c.Ask, slices.Clone(b[c.Request.From:]))
		} else {
			_, _ = rw.Write(b[c.Request.From:])
		}
		return nil
	}))
	listener, err := wire.Listen(w.Context(), "127.0.0.1:0")
	require.NoError(w, err)
	config := w.credential(trust.RoleAP)
	limits := wire.ServerLimits()
	limits.Alive = func() {}
	w.background(func(ctx context.Context) error { return limits.Serve(ctx, freezable{listener, &a.frozen}, config, mux) })
	a.address = listener.Addr().String()
	return a
}

// contact is nil for no access point.
func (a *fakeAP) contact() *Contact {
	if a == nil {
		return nil
	}
	return &Contact{Address: a.address, AP: a.index}
}

type freezable struct {
	net.Listener
	frozen *atomic.Bool
}

func (l freezable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return freezableConn{conn, l.frozen}, err
}

type freezableConn struct {
	net.Conn
	frozen *atomic.Bool
}

func (c freezableConn) Write(b []byte) (int, error) {
	if c.frozen.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// sendThenHang sends the first bytes of each answer, and nothing more.
func sendThenHang(n int, damage bool) func(http.ResponseWriter, *http.Request, apapi.Ask, []byte) {
	return func(w http.ResponseWriter, r *http.Request, _ apapi.Ask, rest []byte) {
		if damage {
			rest[0]++
		}
		_, _ = w.Write(rest[:min(n, len(rest))])
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}
}
