package originapi

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Only the origin says that a title is open, by its own clock and catalogue. It says so either now, to a server
// that asks, or once, in a pass that a view carries. docs/security.md#embargoes has the rule.

// PathOpen takes a track ID after it, and answers a GET with the IDs of that version's tracks, as CBOR. It is a 404 unless
// the version is open, or the request has a pass for it.
const PathOpen = "/v1/open/"

// headerList has the version of the list of what is withheld, in that answer.
const headerList = "Roadside-List"

// PathPass answers a GET that has a pass with the same under the key in use. It is a 410 if the origin will never give
// that. Access points pass the request on.
const PathPass = "/v1/pass"

const (
	// PassLife is how long a view goes on once its title is no longer open, counted from its look-up. A longer
	// one would let a tablet that collects passes go on downloading, and a shorter one would cut off paused films.
	PassLife = 24 * time.Hour
	// clockSlack is how far a judge's clock may be behind that of the node which signed a pass.
	clockSlack = time.Hour
	// MaxPassTracks keeps a look-up within MaxLookupBytes.
	MaxPassTracks = 128

	headerPass = "Roadside-Pass"
	// HeaderKeepsEmbargoes is an access point's word that it keeps embargoes itself. Without it, it asks as any viewer.
	HeaderKeepsEmbargoes = "Roadside-Keeps-Embargoes"
	// parameterTrack spares the origin a search for a chunk's title.
	parameterTrack = "track"
)

// A Pass is the signed answer to a look-up that found its title open, or a lease with that title's extract. It shows that
// its Holder has begun a view of that version.
type Pass []byte

// Verify gives what a pass says. The caller judges its age.
func (p Pass) Verify(bundle *trust.Bundle) (Lookup, error) {
	leased, isLeased := p.leased()
	if isLeased {
		return leased.lookup(bundle)
	}
	lookup, err := VerifyLookup(bundle, p)
	if err != nil {
		return Lookup{}, err
	}
	if lookup.State != Live {
		return Lookup{}, fmt.Errorf("%q was %s", lookup.Name, lookup.State)
	}
	return lookup, nil
}

// IsOfKeyInUse reports a pass that the next step of a rotation won't void.
func (p Pass) IsOfKeyInUse(bundle *trust.Bundle) bool {
	decoded, isLeased := p.leased()
	if isLeased {
		return bundle.SignedInUse(trust.DomainLease, decoded.Signed)
	}
	return bundle.SignedInUse(trust.DomainManifest, decoded.Signed)
}

// IsAfter reports whether a look-up is dated later than a clock that is right could read.
func (l Lookup) IsAfter(now time.Time) bool { return time.Unix(l.At, 0).After(now.Add(clockSlack)) }

// IsGoodAt reports whether a pass's life has begun, and not ended.
func (l Lookup) IsGoodAt(now time.Time) bool {
	isDated := l.At != 0 // A clock at 1970 would take any other.
	return isDated && !l.IsAfter(now) && now.Before(time.Unix(l.At, 0).Add(PassLife))
}

// PassTerms let an access point judge a pass as the origin would. Times are in Unix seconds, by the origin's clock.
type PassTerms struct {
	Now int64 `cbor:"1,keyasint"`
	// Purged is no earlier than the last time that a version was lost, to a restore as well as to a purge.
	Purged int64 `cbor:"2,keyasint"`
	// Leases says that they are on.
	Leases bool   `cbor:"3,keyasint,omitempty"`
	Era    uint32 `cbor:"4,keyasint,omitempty"`
	// Lineage is the same for a cluster and all that are restored from it.
	Lineage string `cbor:"5,keyasint,omitempty"`
	// Opened changes, while leases are on, whenever a version opens that may be placed already. It differs between nodes.
	Opened int64 `cbor:"6,keyasint,omitempty"`
}

// PurgeLife is how long a purge must be remembered. By then every pass from before it has ended, by any judge's clock.
const PurgeLife = PassLife + 2*clockSlack

// A Purge says that a version is gone, and that its passes are void.
type Purge struct {
	_ struct{} `cbor:",toarray"`
	// Track is the version's first, whose ID no other version has.
	Track chunk.TrackID
	// Era is the origin's at the purge. A restore may bring the version back, in a later one.
	Era uint32
	// Age is in seconds, and errs low. It stands in for a date, so that no wrong clock has a purge forgotten.
	Age uint32
}

// Grounds are what a caller shows for the bytes that it asks for. All are optional.
type Grounds struct {
	// Track is the one that has the chunk.
	Track chunk.TrackID
	Pass  Pass
	// Salt is what ReadGrounds has taken off the Pass. It is never sent.
	Salt []byte
	// KeepsEmbargoes is set by an access point, which gives nothing to a tablet on these grounds alone.
	KeepsEmbargoes bool
}

// Request gives a GET of a path that has no query.
func (g Grounds) Request(path string) Request {
	request := Request{Method: http.MethodGet, Path: path, Header: http.Header{}}
	if g.Track != 0 {
		request.Path += fmt.Sprintf("?%s=%d", parameterTrack, g.Track)
	}
	if len(g.Pass) > 0 {
		request.Header.Set(headerPass, base64.RawURLEncoding.EncodeToString(g.Pass))
	}
	if g.KeepsEmbargoes {
		request.Header.Set(HeaderKeepsEmbargoes, "1")
	}
	return request
}

// ReadGrounds gives what a request shows, without a pass that is another tablet's. Nothing else in it has been checked.
func ReadGrounds(r *http.Request) (Grounds, error) {
	pass, err := base64.RawURLEncoding.DecodeString(r.Header.Get(headerPass))
	if err != nil {
		return Grounds{}, wire.Errorf(http.StatusBadRequest, "%s is not unpadded base64url", headerPass)
	}
	grounds := Grounds{KeepsEmbargoes: r.Header.Get(HeaderKeepsEmbargoes) != ""}
	grounds.Pass, grounds.Salt = Pass(pass).ShownBy(r)
	text := r.URL.Query().Get(parameterTrack)
	if text == "" {
		return grounds, nil
	}
	track, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return Grounds{}, wire.Errorf(http.StatusBadRequest, "%.40q is not a track ID", text)
	}
	grounds.Track = chunk.TrackID(track)
	return grounds, nil
}

// OpenTracks asks whether a viewer with a pass, which may be nil, may have a track now. It gives all the tracks of that version, or a 404.
// The answer has allowed for the given list, which is zero from an origin of aa21c153.
func (c *Client) OpenTracks(ctx context.Context, id chunk.TrackID, pass Pass) (tracks []chunk.TrackID, given withheld.Version, err error) {
	request := Grounds{Pass: pass}.Request(fmt.Sprint(PathOpen, id))
	err = c.each(ctx, request, func(resp *http.Response) error {
		_, _ = fmt.Sscan(resp.Header.Get(headerList), &given.Cluster, &given.Era, &given.Revision, &given.Epoch) // What is missing stays 0, and vouches for less.
		return wire.CBOR.Decode(resp, maxAnswerBytes, &tracks)
	})
	return tracks, given, err
}

// WriteOpenTracks answers OpenTracks.
func WriteOpenTracks(w http.ResponseWriter, tracks []chunk.TrackID, given withheld.Version) error {
	w.Header().Set(headerList, fmt.Sprint(given.Cluster, given.Era, given.Revision, given.Epoch))
	return wire.CBOR.Write(w, tracks)
}

// RenewPass gives a pass under the key in use. It ends no later than the old one.
func (c *Client) RenewPass(ctx context.Context, old Pass) (Pass, error) {
	return c.read(ctx, Grounds{Pass: old}.Request(PathPass), MaxLookupBytes, nil)
}
