package origin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A version's manifest, hashes and chunks go only to a caller that mayHave it. Every route that has any of those asks that.

// confirmedFor is how long a node that has been cut off may go on saying that a title is open.
const confirmedFor = time.Second

// errClosed is the one answer for what is embargoed, ended, purged or unknown. A tablet would take a 403 for a refusal of its credential.
var errClosed = wire.Errorf(http.StatusNotFound, "the origin has no such thing in a title that may be watched")

// A reader is a caller who asks for something of a title.
type reader struct {
	originapi.Grounds
	// isStaff is set for operators and origin nodes.
	isStaff bool
}

func readerOf(r *http.Request, guard *wire.Guard) (reader, error) {
	grounds, err := originapi.ReadGrounds(r)
	has := func(roles ...trust.Role) bool { // An open catalogue has let in revoked callers too.
		_, err := guard.Caller(r, roles...)
		return err == nil
	}
	grounds.KeepsEmbargoes = grounds.KeepsEmbargoes && has(trust.RoleAP)
	return reader{Grounds: grounds, isStaff: has(trust.RoleOperator, trust.RoleOrigin)}, err
}

func (who reader) isTrusted() bool { return who.isStaff || who.KeepsEmbargoes }

// passChecker checks a pass's signature, its cluster and its life. It needs no catalogue.
type passChecker struct {
	clock  *majorityClock
	config *Config
	list   *ownList
}

// passOf gives what a reader's pass says, if that is within its life.
func (p *passChecker) passOf(who reader) (lookup originapi.Lookup, isGood bool) {
	if len(who.Pass) == 0 {
		return lookup, false
	}
	lookup, err := who.Pass.Verify(p.config.Authority.Bundle)
	return lookup, err == nil && !lookup.List.Cluster.Differs(p.list.Cluster()) && lookup.IsGoodAt(p.clock.read().latest)
}

func (p *passChecker) clocksDifferOnPass(who reader) bool {
	present := p.clock.read()
	lookup, err := who.Pass.Verify(p.config.Authority.Bundle)
	return err == nil && lookup.IsGoodAt(present.earliest) != lookup.IsGoodAt(present.latest)
}

// accessControl decides whether a caller may have a version's manifest, hashes and chunks.
type accessControl struct {
	catalogue          *catalogue.Catalogue
	clock              *majorityClock
	finder             *finder
	gates              *gates
	guard              *wire.Guard
	list               *ownList
	titles             *replica.Shelf
	withheld           *Withheld
	health             *storeHealth
	manifests          *manifestReader
	syncer             *mirrorSync
	clocksDifferOnPass func(who reader) bool
	hasChunk           func(ctx context.Context, manifest title.Hash, hash title.Hash) (bool, error)
	passOf             func(who reader) (lookup originapi.Lookup, isGood bool)
}

func (a *accessControl) hasPassFor(who reader, version catalogue.TitleVersion) bool {
	pass, isGood := a.passOf(who)
	begun, _ := a.catalogue.Library.VersionOf(pass.Manifest)
	return isGood && begun.Manifest == version.Manifest
}

// mirrorAllows reports whether a reader may have a version, if the mirror is current but for what the node has heard beside it.
func (a *accessControl) mirrorAllows(who reader, version catalogue.TitleVersion) bool {
	if who.isTrusted() {
		return true
	}
	if version.IsPurged() || len(version.Tracks) > 0 && a.list.Ends(withheld.Grant{First: version.Tracks[0], Given: withheld.Version{Era: a.catalogue.Era()}}) {
		return false
	}
	present := a.clock.read()
	isOpen := version.OpenAt(present.earliest) && version.OpenAt(present.latest)
	return isOpen || a.hasPassFor(who, version)
}

// mayHave gives the version of a manifest, or errClosed, or why the node can't know. Only a view that has begun needs no majority.
func (a *accessControl) mayHave(ctx context.Context, who reader, manifest title.Hash) (catalogue.TitleVersion, error) {
	version, exists := a.catalogue.Library.VersionOf(manifest)
	if !exists || !a.mirrorAllows(who, version) {
		return version, errClosed
	}
	if who.isTrusted() {
		return version, nil
	}
	if err := a.withheld.checkOpen(); err != nil && !a.hasPassFor(who, version) {
		return version, err
	}
	if !a.syncer.isConfirmed() {
		if a.hasPassFor(who, version) {
			return version, nil
		}
		err := a.syncer.confirmMirror(ctx, version.Name())
		if err != nil {
			return version, err
		}
	}
	version, exists = a.catalogue.Library.VersionOf(manifest)
	if !exists || !a.mirrorAllows(who, version) {
		return version, errClosed
	}
	return version, nil
}

// withCurrentMirror tries once more after errClosed, if the mirror turns out to have been behind.
func (a *accessControl) withCurrentMirror(ctx context.Context, who reader, try func() error) error {
	advanced := a.catalogue.Advanced()
	refusal := try()
	if !errors.Is(refusal, errClosed) {
		return refusal
	}
	if a.clocksDifferOnPass(who) {
		return errClocksDiffer
	}
	err := a.gates.askEtcd(ctx, a.catalogue.Sync)
	if err != nil {
		return err
	}
	select {
	case <-advanced:
		return try()
	default:
		return refusal
	}
}

// versionFor gives the version that has a track, or errClosed.
func (a *accessControl) versionFor(ctx context.Context, who reader, id chunk.TrackID) (version catalogue.TitleVersion, err error) {
	err = a.withCurrentMirror(ctx, who, func() error {
		manifest, _ := a.catalogue.Library.ManifestOf(id)
		version, err = a.mayHave(ctx, who, manifest)
		return err
	})
	return version, err
}

// versionIn is versionFor the track in a request's path.
func (a *accessControl) versionIn(r *http.Request, who reader) (chunk.TrackID, catalogue.TitleVersion, error) {
	id, err := trackIDIn(r)
	if err != nil {
		return 0, catalogue.TitleVersion{}, err
	}
	version, err := a.versionFor(r.Context(), who, id)
	return id, version, err
}

// serveOpen answers for a viewer, whoever asks.
func (a *accessControl) serveOpen(w http.ResponseWriter, r *http.Request) error {
	grounds, err := originapi.ReadGrounds(r)
	if err != nil {
		return err
	}
	given := a.catalogue.Withheld.Version() // It is read first, so the verdict has allowed for all of it.
	_, version, err := a.versionIn(r, reader{Grounds: originapi.Grounds{Pass: grounds.Pass}})
	if err != nil {
		return err
	}
	return originapi.WriteOpenTracks(w, version.Tracks, given)
}

// trackIn gives the track in a request's path, if the caller may have it.
func (a *accessControl) trackIn(r *http.Request) (*title.Track, error) {
	who, err := readerOf(r, a.guard)
	if err != nil {
		return nil, err
	}
	id, version, err := a.versionIn(r, who)
	if err != nil {
		return nil, err
	}
	a.finder.expect(r.RemoteAddr, version.Manifest)
	return a.manifests.Track(r.Context(), id)
}

// openManifest gives an access point no more than any viewer, since it passes blobs on as they are.
func (a *accessControl) openManifest(r *http.Request, manifest title.Hash) (io.ReadSeekCloser, error) {
	who, err := readerOf(r, a.guard)
	if err != nil {
		return nil, err
	}
	who.KeepsEmbargoes = false
	err = a.withCurrentMirror(r.Context(), who, func() error {
		_, err := a.mayHave(r.Context(), who, manifest)
		return err
	})
	if err != nil {
		return nil, err
	}
	if r.URL.Query().Has(originapi.ParameterOutline) {
		return a.manifests.openOutline(r.Context(), manifest)
	}
	return a.gates.read(r.Context(), a.titles, manifest)
}

// checkChunk returns nil if some version that the caller may have has a chunk.
func (a *accessControl) checkChunk(r *http.Request, hash title.Hash) error {
	ctx := r.Context()
	who, err := readerOf(r, a.guard)
	if err != nil {
		return err
	}
	// A backup names no track. It may read the store as it is, unless that still has what was purged.
	if who.isStaff && !a.health.purgeIsHeldUp() {
		return nil
	}
	has := func(manifest title.Hash) (bool, error) {
		version, exists := a.catalogue.Library.VersionOf(manifest)
		if !exists || !a.mirrorAllows(who, version) {
			return false, nil
		}
		found, err := a.hasChunk(ctx, manifest, hash)
		if !found {
			return false, err
		}
		_, err = a.mayHave(ctx, who, manifest)
		return err == nil, err
	}
	return a.withCurrentMirror(ctx, who, func() (err error) {
		var found bool
		if who.Track != 0 {
			manifest, _ := a.catalogue.Library.ManifestOf(who.Track)
			found, err = has(manifest)
		} else {
			found, err = a.finder.find(ctx, r.RemoteAddr, func() []title.Hash { return a.catalogue.Roots(catalogue.Titles) }, has)
		}
		if err == nil && !found {
			return errClosed
		}
		return err
	})
}

// checkChunkAlone is checkChunk for a node that has no catalogue. It can't know what is open, so a viewer needs a pass.
func (n *Node) checkChunkAlone(r *http.Request, hash title.Hash) error {
	who, err := readerOf(r, &n.guard)
	if err != nil || who.isTrusted() {
		return err
	}
	manifest, hasPass := n.passedManifest(r.Context(), who)
	if !hasPass {
		return errClosed
	}
	found, err := n.chunks.hasChunk(r.Context(), manifest, hash)
	if err == nil && !found {
		return errClosed
	}
	return err
}

// passedManifest gives the manifest that a reader's pass is good for, as far as a node with no catalogue can tell.
func (n *Node) passedManifest(ctx context.Context, who reader) (manifest title.Hash, isGood bool) {
	pass, isGood := n.passes.passOf(who)
	if !isGood || n.list.IsLost() {
		return manifest, false
	}
	known, err := n.outlines.Outline(ctx, pass.Manifest)
	if err != nil || len(known.Tracks) == 0 {
		return manifest, false
	}
	return pass.Manifest, !n.list.Ends(pass.Grant(known.Tracks[0].ID))
}
