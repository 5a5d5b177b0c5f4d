package origin

import (
	"context"
	"net/http"
	"strings"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// lookupServer answers a look-up of a title with a signed pass, and renews passes.
type lookupServer struct {
	catalogue *catalogue.Catalogue
	clock     *majorityClock
	config    *Config
	finder    *finder
	gates     *gates
	guard     *wire.Guard
	hooks     *Hooks
	withheld  *Withheld
	access    *accessControl
	listMaker *listMaker
	settings  *settingsReader
	syncer    *mirrorSync
}

func (s *lookupServer) serveLookup(w http.ResponseWriter, r *http.Request) error {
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
	s.hooks.nameServers(w, caller)
	// Only now is the caller's revocation sure to be known.
	s.guard.Viewers(wire.Handler(func(w http.ResponseWriter, r *http.Request) error { return s.answerLookup(w, r, name, nonce) })).ServeHTTP(w, r)
	return nil
}

// syncTitle brings up to date one title, the tablets' settings, and whether the caller is revoked. A node whose
// partner is away can do that with no majority.
func (s *lookupServer) syncTitle(ctx context.Context, name string, caller trust.Identity) error {
	if s.syncer.syncAlone(ctx, s.hooks.TabletSettings.withKey(s.catalogue.Library.KeyOf(name), s.catalogue.Credentials.RevocationKey(caller))...) {
		return nil
	}
	return s.catalogue.Sync(ctx)
}

func (s *lookupServer) answerLookup(w http.ResponseWriter, r *http.Request, name, nonce string) error {
	err := s.withheld.checkOpen()
	if err != nil {
		return err
	}
	list := s.catalogue.Withheld.Version() // It is read first, so that the answer allows for all of it.
	settings, err := s.settings.tabletSettings(r.Context())
	if err != nil {
		return err
	}
	entry, present := s.catalogue.Library.Title(name), s.clock.read()
	if entry.StateAt(present.earliest) != entry.StateAt(present.latest) {
		return errClocksDiffer
	}
	now := present.earliest // A pass that is dated ahead would outlast its life, and a purge.
	lookup := originapi.Lookup{Name: name, Nonce: nonce, State: entry.StateAt(now), Version: entry.Version, At: now.Unix(), Era: list.Era, List: list, Settings: settings}
	lookup.Oldest, lookup.PurgedInEra = s.catalogue.Library.Oldest(name), s.catalogue.Library.PurgedInEra(name)
	if lookup.State == originapi.Live {
		lookup.Manifest = entry.Manifest
		tracks := s.catalogue.Library.Tracks(entry)
		if len(tracks) <= originapi.MaxPassTracks {
			lookup.Tracks = tracks
		}
		s.finder.expect(r.RemoteAddr, entry.Manifest)
	}
	if name == originapi.ListName {
		list, err := s.listMaker.currentList(r.Context())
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

// writeLookup sends a signed answer, with the title's outline if the caller wants that and may have it.
func (s *lookupServer) writeLookup(w http.ResponseWriter, r *http.Request, lookup originapi.Lookup, answer []byte) {
	isLiveTitle := lookup.State == originapi.Live && title.CheckName(lookup.Name) == nil
	if isLiveTitle && r.URL.Query().Has(originapi.ParameterOutline) {
		outline, err := s.access.openManifest(r, lookup.Manifest)
		if err == nil { // Otherwise the caller asks for it by itself, and hears why.
			defer outline.Close()
			originapi.ServeWithOutline(w, r, answer, outline)
			return
		}
	}
	wire.CBOR.WriteEncoded(w, answer)
}

// nameServers tells a tablet of the nodes that only serve. Access points hear of them on their streams.
func (h *Hooks) nameServers(w http.ResponseWriter, caller trust.Identity) {
	servers := h.Servers.Load()
	isTablet := caller.Role == trust.RoleTablet || caller.Role == ""
	if servers != nil && isTablet {
		w.Header().Set(originapi.HeaderServers, strings.Join(*servers, " "))
	}
}
