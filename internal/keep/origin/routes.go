package origin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// Limits on requests' bodies.
const (
	smallBytes  = 4 << 10
	listBytes   = 8 << 20
	commitBytes = title.MaxManifestBytes*4/3 + smallBytes // base64
)

func (s *service) routes() {
	s.titles.Routes(s.mux, s.peersOnly)
	s.blobs.Routes(s.mux, s.peersOnly)
	for pattern, handler := range map[string]wire.Handler{
		"GET " + originapi.PathChunks + "{hash}":       s.serveChunk,
		"GET " + originapi.PathBlobs + "{hash}":        s.serveBlob,
		"GET " + originapi.PathTracks + "{id}":         s.serveTrack,
		"GET " + originapi.PathTracks + "{id}/{index}": wire.Query(wire.CBOR, s.describeChunk),
		"GET " + originapi.PathOpen + "{id}":           wire.Query(wire.CBOR, s.serveOpen),
		"GET " + originapi.PathLookup:                  s.serveLookup,
		"GET " + originapi.PathPass:                    s.renewPass,
	} {
		s.mux.Handle(pattern, s.metrics.counted(pattern, s.guard.Viewers(handler)))
	}
	for pattern, handler := range map[string]wire.Handler{
		"POST " + originapi.PathWithheld:  wire.Endpoint(wire.CBOR, smallBytes, s.returns().give),
		"POST " + originapi.PathReturn:    wire.Endpoint(wire.CBOR, originapi.MaxReturnBytes, s.returns().take),
		"POST " + originapi.PathReinstate: wire.Endpoint(wire.CBOR, originapi.MaxListBytes, s.returns().reinstate),
	} {
		s.mux.Handle(pattern, s.metrics.counted(pattern, wire.EvenRevoked(handler, s.guard.Viewers(handler), trust.RoleAP, trust.RoleTablet)))
	}
	const granting = "POST " + originapi.PathGrant
	s.mux.Handle(granting, s.metrics.counted(granting, s.guard.Require(wire.Endpoint(wire.CBOR, smallBytes, s.lessor.grant), trust.RoleAP)))
	const enrolling = "POST " + originapi.PathEnrol
	s.mux.Handle(enrolling, s.metrics.counted(enrolling, wire.Endpoint(wire.JSON, smallBytes, s.enrol)))
	const renewing = "POST " + originapi.PathRenew
	s.mux.Handle(renewing, s.metrics.counted(renewing, wire.Endpoint(wire.CBOR, originapi.MaxCertificateBytes, s.renew)))
	s.routeStaff()
	s.mux.Handle(anyRoute, wire.Handler(s.serveUnknown))
}

const anyRoute = "/"

// serveUnknown fails in JSON, where the mux would in plain text.
func (s *service) serveUnknown(w http.ResponseWriter, r *http.Request) error {
	other := *r
	for _, other.Method = range []string{http.MethodGet, http.MethodPost, http.MethodPut} {
		if _, pattern := s.mux.Handler(&other); pattern != anyRoute {
			w.Header().Add("Allow", other.Method)
		}
	}
	if allowed := w.Header().Values("Allow"); allowed != nil {
		return wire.Errorf(http.StatusMethodNotAllowed, "%.100q takes only %v", r.URL.Path, allowed)
	}
	return wire.Errorf(http.StatusNotFound, "the origin has no route %.100q", r.URL.Path)
}

// backUp does without what the mounted part can't save, and says so, since a backup is most wanted when something is wrong.
func (s *service) backUp(r *http.Request) (answer backup.Answer, err error) {
	if s.lent.BeforeBackup != nil {
		const saveWait = 10 * time.Second
		ctx, cancel := context.WithTimeout(r.Context(), saveWait)
		defer cancel()
		err := s.lent.BeforeBackup(ctx)
		if err != nil {
			answer.Unsaved = err.Error()
		}
	}
	answer.Snapshot, err = s.snapshot(r)
	return answer, err
}

func (s *service) serveChunk(w http.ResponseWriter, r *http.Request) error {
	if err := s.refuseProbe(r); err != nil {
		return err
	}
	return serveObject(w, r, func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
		err := s.checkChunk(r, hash)
		if err != nil {
			return nil, err
		}
		reader, err := s.openChunk(ctx, hash)
		mayBeUnread := errors.Is(err, blob.ErrNotFound) && blob.MayPass(err)
		if mayBeUnread && s.isInNoVersion(r, hash) {
			return nil, blob.ErrNotFound
		}
		return reader, err
	})
}

// serveBlob looks on both shelves, since manifests are kept with their chunks. It serves no chunk,
// since an access point passes blobs on with no admission.
func (s *service) serveBlob(w http.ResponseWriter, r *http.Request) error {
	return serveObject(w, r, func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
		stockList := s.findStockList(hash)
		if stockList != nil {
			return blob.InMemory(stockList), nil
		}
		if s.shelfOfBlob(hash) == nil && s.syncAlone(ctx, s.catalogue.KeyOf(originapi.ListName)) {
			if list, err := s.findList(ctx, hash); err == nil {
				return blob.InMemory(list), nil
			}
		}
		if s.shelfOfBlob(hash) == nil { // The mirror may be a moment behind.
			err := s.gates.askEtcd(ctx, s.catalogue.Sync)
			if err != nil {
				return nil, err
			}
		}
		shelf := s.shelfOfBlob(hash)
		if shelf == nil {
			list, err := s.findList(ctx, hash)
			return blob.InMemory(list), err
		}
		if shelf == s.titles {
			return s.openManifest(r, hash)
		}
		return s.gates.read(ctx, shelf, hash)
	})
}

func (s *service) shelfOfBlob(hash title.Hash) *replica.Shelf {
	switch {
	case s.catalogue.HasBlob(hash):
		return s.blobs
	case s.catalogue.HasManifest(hash):
		return s.titles
	}
	return nil
}

func (s *service) enrol(r *http.Request, enrolment originapi.Enrolment) (certificate []byte, err error) {
	err = s.gates.askEtcd(Acting(r).Context(), func(ctx context.Context) (err error) {
		certificate, err = s.catalogue.Enrol(ctx, s.config.Authority, enrolment)
		return err
	})
	if err != nil {
		return nil, err
	}
	return certificate, s.list.saveBeforeAnswer(r.Context())
}

func serveObject(w http.ResponseWriter, r *http.Request, open func(context.Context, title.Hash) (io.ReadSeekCloser, error)) error {
	hash, err := title.ParseHash(r.PathValue("hash"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	reader, err := open(r.Context(), hash)
	if errors.Is(err, blob.ErrNotFound) && !blob.MayPass(err) {
		return wire.Errorf(http.StatusNotFound, "the origin has no object %s", hash)
	} else if err != nil {
		return err
	}
	defer reader.Close()
	w.Header().Set("ETag", `"`+hash.String()+`"`)
	return serveImmutable(w, r, reader)
}

func serveImmutable(w http.ResponseWriter, r *http.Request, content io.ReadSeeker) error {
	err := wire.Hold(r.Context(), blob.MemoryOf(content))
	if err != nil {
		return err
	}
	wire.SetType(w, wire.TypeBytes)
	w.Header().Set("Cache-Control", "max-age=31536000, immutable")
	http.ServeContent(w, r, "", time.Time{}, content)
	return nil
}

func trackIDIn(r *http.Request) (chunk.TrackID, error) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		return 0, wire.Errorf(http.StatusBadRequest, "%.40q is not a track ID", r.PathValue("id"))
	}
	return chunk.TrackID(id), nil
}

func (s *service) serveTrack(w http.ResponseWriter, r *http.Request) error {
	track, err := s.trackIn(r)
	if err != nil {
		return err
	}
	return serveImmutable(w, r, blob.InMemory(track.Encode()))
}

func (s *service) describeChunk(r *http.Request) (title.Chunk, error) {
	track, err := s.trackIn(r)
	if err != nil {
		return title.Chunk{}, err
	}
	index, err := strconv.Atoi(r.PathValue("index"))
	if err != nil || index < 0 || index >= len(track.Chunks) {
		return title.Chunk{}, wire.Errorf(http.StatusNotFound, "track %d has no chunk %.40q", track.ID, r.PathValue("index"))
	}
	return track.Chunks[index], nil
}

// syncTitle brings up to date one title, the tablets' settings, and whether the caller is revoked. A node whose
// partner is away can do that with no majority.
func (s *service) syncTitle(ctx context.Context, name string, caller trust.Identity) error {
	if s.syncAlone(ctx, s.lent.TabletSettings.withKey(s.catalogue.KeyOf(name), s.catalogue.RevocationKey(caller))...) {
		return nil
	}
	return s.catalogue.Sync(ctx)
}

// syncAlone reports whether a node with no majority has brought the keys under some prefixes up to date.
func (s *service) syncAlone(ctx context.Context, prefixes ...string) bool {
	return s.member != nil && s.member.Current(ctx, prefixes...) && s.catalogue.SyncHere(ctx) == nil
}

func (s *service) serveLookup(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	name, nonce := query.Get("name"), query.Get("nonce")
	if err := title.CheckName(name); err != nil && name != originapi.ListName && name != originapi.StockName {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	} else if len(nonce) > originapi.MaxNonceBytes {
		return wire.Errorf(http.StatusBadRequest, "the nonce is longer than %d bytes", originapi.MaxNonceBytes)
	}
	caller, _ := trust.Peer(r.TLS) // An open catalogue has callers with no name.
	err := s.gates.askEtcd(r.Context(), func(ctx context.Context) error { return s.syncTitle(ctx, name, caller) })
	if err != nil {
		return err
	}
	s.nameServers(w, caller)
	// Only now is the caller's revocation sure to be known.
	s.guard.Viewers(wire.Handler(func(w http.ResponseWriter, r *http.Request) error { return s.answerLookup(w, r, name, nonce) })).ServeHTTP(w, r)
	return nil
}

func (s *service) answerLookup(w http.ResponseWriter, r *http.Request, name, nonce string) error {
	err := s.withheld.checkOpen()
	if err != nil {
		return err
	}
	list := s.catalogue.Withheld.Version() // It is read first, so that the answer allows for all of it.
	settings, err := s.tabletSettings(r.Context())
	if err != nil {
		return err
	}
	entry, present := s.catalogue.Title(name), s.clock.read()
	if entry.StateAt(present.earliest) != entry.StateAt(present.latest) {
		return errClocksDiffer
	}
	now := present.earliest // A pass that is dated ahead would outlast its life, and a purge.
	lookup := originapi.Lookup{Name: name, Nonce: nonce, State: entry.StateAt(now), Version: entry.Version, At: now.Unix(), Era: list.Era, List: list, Settings: settings}
	lookup.Oldest, lookup.PurgedInEra = s.catalogue.Oldest(name), s.catalogue.PurgedInEra(name)
	if lookup.State == originapi.Live {
		lookup.Manifest = entry.Manifest
		tracks := s.catalogue.Tracks(entry)
		if len(tracks) <= originapi.MaxPassTracks {
			lookup.Tracks = tracks
		}
		s.finder.expect(r.RemoteAddr, entry.Manifest)
	}
	if name == originapi.ListName {
		list, err := s.currentList(r.Context())
		if err != nil {
			return err
		}
		lookup.State, lookup.Manifest = originapi.Live, list.Hash
	}
	if name == originapi.StockName {
		s.nameStockList(r.Context(), &lookup)
	}
	tie := originapi.TieFor(r)
	lookup.Holder = tie.Holder
	answer, err := lookup.Sign(s.config.Authority)
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	s.writeLookup(w, r, lookup, originapi.Pass(answer).WithSalt(tie.Salt))
	return nil
}
