package ap

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/model/withheld"
)

// patience is how long a test waits for something that should happen.
const patience = 30 * time.Second

// testOrigin stands in for the origin, so that a test gives the orders and picks the faults.
// An access point's name is its index.
type testOrigin struct {
	// calm has it send news only as often as a real origin does.
	calm atomic.Bool
	// listsLinks has it put what sites find of their links in the directory, as no origin of aa21c153 does.
	listsLinks atomic.Bool
	t          testing.TB
	network    network
	authority  *trust.Authority
	address    string
	// chunkGets counts requests for chunks, and silent leaves all requests unanswered.
	chunkGets atomic.Int64
	silent    atomic.Bool
	// lag is the time.Duration that a short answer takes on its way.
	lag atomic.Int64
	// refusal, unless it is 0, is the status of all answers but that for health.
	refusal atomic.Int32
	// beforeObject, if set, may hold up the answer for a track, blob or chunk.
	beforeObject atomic.Pointer[func(*http.Request)]
	// closed has the IDs of the tracks that are not open.
	closed sync.Map
	// live is the one title that a real tablet can look up, if any.
	live atomic.Pointer[originapi.Lookup]

	mu      sync.Mutex
	objects map[string][]byte       // by path
	tracks  map[string]*title.Track // by ID
	fault   func(w http.ResponseWriter, r *http.Request, chunk []byte)
	// opensBy is the list that its word on a track names.
	opensBy  atomic.Value
	bursts   atomic.Int32
	orders   map[int]*duty.Order
	reports  map[int]duty.Report
	wants    map[int]placement.Digest
	tables   map[placement.Digest][]byte
	contacts []fleetapi.Contact
	peers    fleetapi.Page
	seq      uint64
	// holders is the placement that maps are made from, if any.
	holders *placement.Index
	// withheld is its list, and listed has the version that each access point has reported.
	withheld *withholdtest.Origin
	listed   map[int]withheld.Version
	// isBehind has its streams tell of no change to that.
	isBehind atomic.Bool
	terms    atomic.Pointer[originapi.PassTerms]
}

func newOrigin(t testing.TB) *testOrigin { return newOriginOn(t, network{listen: listen}) }

func newOriginOn(t testing.TB, on network) *testOrigin {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	authority.Bundle, err = authority.TabletBundle("test")
	require.NoError(t, err)
	o := &testOrigin{
		t: t, network: on, authority: authority, objects: map[string][]byte{}, orders: map[int]*duty.Order{}, reports: map[int]duty.Report{},
		wants: map[int]placement.Digest{}, tables: map[placement.Digest][]byte{}, tracks: map[string]*title.Track{},
		withheld: withholdtest.New(authority, "test"), listed: map[int]withheld.Version{},
		peers: fleetapi.Page{Version: 1, Peers: []fleetapi.Peer{{Name: "0"}, {Name: "1"}, {Name: "2"}, {Name: "3"}}, Links: make([]neighbour.Link, 4)},
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", o.object)
	mux.Handle(originapi.PathTracks+"{id}/{index}", wire.Query(wire.CBOR, o.describe))
	mux.Handle(originapi.PathOpen+"{id}", wire.Handler(o.open))
	mux.HandleFunc(fleetapi.PathStream, o.stream)
	mux.Handle(fleetapi.PathEcho, fleetapi.Echo())
	mux.Handle(fleetapi.PathUplink, wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		o.bursts.Add(1)
		return fleetapi.TimeBurst(w, r)
	}))
	mux.Handle(fleetapi.PathSelf, wire.Query(wire.CBOR, func(r *http.Request) (int, error) { return caller(r), nil }))
	mux.Handle(fleetapi.PathDirectory, wire.Query(wire.CBOR, func(*http.Request) (page fleetapi.Page, _ error) {
		o.with(func() {
			page = fleetapi.Page{Version: o.peers.Version, Peers: slices.Clone(o.peers.Peers), Links: slices.Clone(o.peers.Links)}
		})
		return page, nil
	}))
	mux.HandleFunc(fleetapi.PathHolders, func(w http.ResponseWriter, r *http.Request) {
		sample := whereabouts.Sample{AP: int32(caller(r))}
		o.with(func() { sample.Index = o.holders })
		if sample.Index == nil {
			http.NotFound(w, r)
		} else {
			_, _ = w.Write(sample.Encode())
		}
	})
	mux.Handle(originapi.PathRenew, wire.Handler(func(http.ResponseWriter, *http.Request) error {
		return &wire.Error{Status: http.StatusForbidden, Message: "it is revoked", Proof: o.withholds().Revoke("tablet/test", "")[0]}
	}))
	mux.Handle(originapi.PathWithheld, wire.Endpoint(wire.CBOR, 1<<20, func(_ *http.Request, has withheld.Version) (originapi.Parts, error) {
		return o.withholds().After(has), nil
	}))
	mux.Handle(originapi.PathReturn, wire.Endpoint(wire.CBOR, 1<<20, func(r *http.Request, returned originapi.Return) (struct{}, error) {
		return struct{}{}, o.withholds().Return(r.Context(), returned)
	}))
	mux.HandleFunc(originapi.PathLookup, o.lookUp)
	mux.HandleFunc(originapi.PathGuide, func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }) // an echo
	wire.Health(mux, func(context.Context) error { return nil })
	o.address = o.serve(trust.RoleOrigin, "origin", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if o.silent.Load() {
			<-r.Context().Done()
			panic(http.ErrAbortHandler)
		}
		if status := int(o.refusal.Load()); status != 0 && r.URL.Path != wire.PathHealth {
			http.Error(w, "refused", status)
			return
		}
		mux.ServeHTTP(w, r)
		pause.For(r.Context(), time.Duration(o.lag.Load()))
	}))
	return o
}

func (o *testOrigin) with(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
}

func (o *testOrigin) withholds() (list *withholdtest.Origin) {
	o.with(func() { list = o.withheld })
	return list
}

// access is the answer of a node that has a list.
func (o *testOrigin) access(list *withholdtest.Origin) fleetapi.News {
	return fleetapi.News{Passes: &originapi.PassTerms{Now: time.Now().Unix()}, List: new(list.Version()), Withheld: list.After(withheld.Version{})}
}

func (o *testOrigin) issue(role trust.Role, name string) *trust.Credential {
	credential, err := o.authority.Issue(role, name)
	require.NoError(o.t, err)
	return credential
}

func listen(t testing.TB) net.Listener {
	listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// serve runs a handler under a new credential until the test ends.
func (o *testOrigin) serve(role trust.Role, name string, handler http.Handler) (address string) {
	listener := o.network.listen(o.t)
	server := &http.Server{Handler: handler, TLSConfig: o.issue(role, name).ServerTLS(), ReadHeaderTimeout: patience, ErrorLog: quietLog}
	life, end := context.WithCancel(context.Background()) // Closing doesn't end a request whose body is unread.
	server.BaseContext = func(net.Listener) context.Context { return life }
	o.t.Cleanup(end)
	go func() { _ = server.ServeTLS(link.Listen(listener, link.Options{}), "", "") }()
	o.t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

func caller(r *http.Request) int {
	id, _ := trust.Peer(r.TLS)
	index, _ := strconv.Atoi(id.Name)
	return index
}

func (o *testOrigin) object(w http.ResponseWriter, r *http.Request) {
	if before := o.beforeObject.Load(); before != nil {
		(*before)(r)
	}
	o.mu.Lock()
	content, ok := o.objects[r.URL.Path]
	fault := o.fault
	o.mu.Unlock()
	isChunk := ok && r.URL.Path[:len(originapi.PathChunks)] == originapi.PathChunks
	if isChunk {
		o.chunkGets.Add(1)
	}
	switch {
	case !ok:
		http.NotFound(w, r)
	case isChunk && fault != nil:
		w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		fault(w, r, content)
	default:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}
}

// lookUp echoes the question, unless a title is live.
func (o *testOrigin) lookUp(w http.ResponseWriter, r *http.Request) {
	answer := []byte(r.URL.RawQuery)
	if live := o.live.Load(); live != nil {
		lookup := *live
		lookup.Nonce, lookup.At = r.FormValue("nonce"), time.Now().Unix()
		answer, _ = lookup.Sign(o.authority)
	}
	_, _ = w.Write(answer)
}

func (o *testOrigin) stream(w http.ResponseWriter, r *http.Request) {
	control, index := http.NewResponseController(w), caller(r)
	_ = control.EnableFullDuplex()
	_ = control.Flush()
	go func() {
		for beat := new(fleetapi.Beat); fleetapi.ReadFrame(r.Body, 1<<20, beat) == nil; beat = new(fleetapi.Beat) {
			o.with(func() {
				o.reports[index], o.wants[index], o.contacts = beat.Report, beat.Want, append(o.contacts, beat.Contacts...)
				if o.listsLinks.Load() && o.peers.Links[index].After(beat.Service.Link) != o.peers.Links[index] {
					o.peers.Version, o.peers.Links[index] = o.peers.Version+1, o.peers.Links[index].After(beat.Service.Link)
				}
				if beat.List != nil {
					o.listed[index] = *beat.List
				}
			})
		}
	}()
	var sentList withheld.Version
	var sentTerms *originapi.PassTerms
	var sentTable placement.Digest
	var sent time.Time
	for pause.For(r.Context(), 20*time.Millisecond) && !o.silent.Load() && o.refusal.Load() == 0 {
		var news fleetapi.News
		if terms := o.terms.Load(); terms != sentTerms { // Their time would stand still if they were repeated.
			news.Passes, sentTerms = terms, terms
		}
		if list := o.withholds(); sentList != list.Version() && (sentList.Cluster == 0 || !o.isBehind.Load()) {
			news.List, news.Withheld = new(list.Version()), list.After(sentList)
			sentList = *news.List
		}
		o.with(func() {
			if order := o.orders[index]; order != nil && o.reports[index].Seq != order.Seq {
				news.Order = order
			}
			news.Pages = []uint32{o.peers.Version}
			if o.wants[index] != sentTable { // Beats go on asking while it is on its way.
				sentTable = o.wants[index]
				news.Table = o.tables[sentTable]
			}
		})
		empty := news.List == nil && news.Passes == nil && news.Order == nil && news.Table == nil
		if empty && o.calm.Load() && time.Since(sent) < duty.HeartbeatSeconds*time.Second {
			continue
		}
		sent = time.Now()
		if fleetapi.WriteFrame(w, news) != nil || control.Flush() != nil {
			return
		}
	}
}

// A film is a published track, and its bytes.
type film struct {
	id       chunk.TrackID
	chunks   [][]byte
	manifest *title.Manifest
}

func (f film) chunk(i int32) chunk.ID { return chunk.ID{Track: f.id, Index: i} }

// publish gives each version of a name other bytes.
func (o *testOrigin) publish(name string, version uint64, count, size int) (f film) {
	random := rand.NewChaCha8(title.Sum([]byte(name + strconv.FormatUint(version, 10))))
	m := title.Manifest{Name: name, Tracks: []title.Track{{Playlist: "index.m3u8"}}}
	m.Entry, m.Files = "index.m3u8", []title.File{{Path: "index.m3u8", Parts: []title.Part{{Inline: []byte("#EXTM3U")}}}}
	for range count {
		b := make([]byte, size)
		_, _ = random.Read(b)
		f.chunks = append(f.chunks, b)
		m.Tracks[0].Chunks = append(m.Tracks[0].Chunks, title.Chunk{Hash: title.Sum(b), Size: int32(size), Micros: 4e6})
		o.store(originapi.PathChunks, b)
	}
	m.SetVersion(version)
	f.id, f.manifest = m.Tracks[0].ID, &m
	o.list(&m.Tracks[0])
	return f
}

// list serves a track's hashes, whole and one by one.
func (o *testOrigin) list(track *title.Track) {
	o.with(func() {
		o.objects[originapi.PathTracks+strconv.FormatUint(uint64(track.ID), 10)] = track.Encode()
		o.tracks[strconv.FormatUint(uint64(track.ID), 10)] = track
	})
}

func (o *testOrigin) describe(r *http.Request) (title.Chunk, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	track := o.tracks[r.PathValue("id")]
	index, _ := strconv.Atoi(r.PathValue("index"))
	if track == nil || index >= len(track.Chunks) {
		return title.Chunk{}, wire.Errorf(http.StatusNotFound, "no such chunk")
	}
	return track.Chunks[index], nil
}

// open takes every track for a title of its own, and for open unless it has been closed.
func (o *testOrigin) open(w http.ResponseWriter, r *http.Request) error {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	_, closed := o.closed.Load(chunk.TrackID(id))
	if closed || err != nil {
		return wire.Errorf(http.StatusNotFound, "closed")
	}
	given, _ := o.opensBy.Load().(withheld.Version)
	return originapi.WriteOpenTracks(w, []chunk.TrackID{chunk.TrackID(id)}, given)
}

// pass signs that a view of some tracks began at a time.
func (o *testOrigin) pass(at time.Time, tracks ...chunk.TrackID) originapi.Pass {
	pass, err := originapi.Lookup{State: originapi.Live, At: at.Unix(), Tracks: tracks}.Sign(o.authority)
	require.NoError(o.t, err)
	return pass
}

func (o *testOrigin) store(path string, content []byte) title.Hash {
	hash := title.Sum(content)
	o.with(func() { o.objects[path+hash.String()] = content })
	return hash
}

// part is a share that holds the films whole, to be filled from a peer or from duty.Origin.
func (o *testOrigin) part(feed int32, films ...film) duty.Part {
	var entries []placement.Entry
	for _, f := range slices.SortedFunc(slices.Values(films), func(a, b film) int { return int(int64(a.id>>1) - int64(b.id>>1)) }) {
		entries = append(entries, placement.Entry{Track: f.id, Bytes: int64(len(f.chunks[0])), Spans: []placement.Span{{End: int32(len(f.chunks)), Level: 1}}})
	}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, entries)
	require.NoError(o.t, err)
	return o.partOf(placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil), feed)
}

func (o *testOrigin) partOf(share *placement.Share, feed int32) duty.Part {
	table := fleetapi.PackTable(share.Table())
	o.with(func() { o.tables[share.Table().Digest()] = table })
	feeds := slices.Repeat([]duty.Feeds{{From: [3]int32{feed, duty.Origin, duty.Origin}}}, len(share.Cuts()))
	return duty.Part{Digest: share.Digest(), Share: share.Encode(), Feeds: feeds}
}

// record signs the activation of a placement. A placement's digest is its part's here.
func (o *testOrigin) record(serial uint64, p duty.Part) *placement.Record {
	r := &placement.Record{Number: placement.Number{Era: 1, Serial: serial}, Placement: p.Digest}
	r.Signature = o.authority.Sign(trust.DomainPlacement, r.Message()).Signature
	return r
}

// order sets what an access point is told, with the record and parts of the given order.
func (o *testOrigin) order(index int, order duty.Order) {
	o.with(func() {
		o.seq++
		order.Seq, order.PendingPlacement = duty.Seq{Era: 1, Count: o.seq}, order.Pending.Digest
		o.orders[index] = &order
	})
}

func (o *testOrigin) report(index int) (r duty.Report) {
	o.with(func() { r = o.reports[index] })
	return r
}

// settled reports whether an access point has taken its last order, and holds all that it asks for.
func (o *testOrigin) settled(index int) (is bool) {
	o.with(func() {
		r := o.reports[index]
		is = r.Seq == o.orders[index].Seq && r.ActiveMissing == 0 && r.PendingMissing == 0
	})
	return is
}

// place makes a part an access point's active one, and waits until it is filled.
func (o *testOrigin) place(index int, serial uint64, p duty.Part) *placement.Record {
	record := o.record(serial, p)
	o.order(index, duty.Order{Record: *record, Active: p})
	eventually(o.t, func() bool { return o.settled(index) })
	return record
}

func (o *testOrigin) announce(index int, address string) {
	o.with(func() { o.peers.Version, o.peers.Peers[index].Address = o.peers.Version+1, address })
}

func eventually(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, patience, 5*time.Millisecond)
}
