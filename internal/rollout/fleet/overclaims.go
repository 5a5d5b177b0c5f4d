package fleet

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	origincatalogue "velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/model/viewing"
)

const (
	// namedSeconds is how long a device stays named. It is three times the wait before a tablet repeats a claim.
	namedSeconds = 15 * 60
	// mostOverclaims bounds memory against made-up names.
	mostOverclaims = 1 << 12
)

// senderOf gives the way by which a request has come, also through another node.
func senderOf(r *http.Request) viewing.Sender {
	actor := origincatalogue.ActorOf(origin.Acting(r).Context())
	if trust.HasRole(actor.Who, trust.RoleAP) {
		return viewing.Sender{Credential: actor.Who}
	}
	return viewing.Sender{Credential: actor.Who, Host: actor.From}
}

// wayOf names that for the operator. An open catalogue's strangers have no credential.
func wayOf(from viewing.Sender) string {
	if from.Host == "" {
		return "a tablet at " + from.Credential
	}
	return cmp.Or(strings.TrimPrefix(from.Credential, "/"), "a stranger") + " at " + from.Host
}

// claimantOf gives all that is known of who has made a claim.
func claimantOf(r *http.Request, claim *viewing.Claim) (from viewing.Sender, name string) {
	from = senderOf(r)
	tablet, isTablet := strings.CutPrefix(from.Credential, trust.Identity{Role: trust.RoleTablet}.Subject())
	name = wayOf(from)
	if trust.HasRole(from.Credential, trust.RoleAP) && trust.CheckName(claim.Tablet) == nil {
		tablet, isTablet = claim.Tablet, true
	}
	if !isTablet {
		return from, name
	}
	from.Tablet = tablet
	return from, trust.Identity{Role: trust.RoleTablet, Name: tablet}.Subject()
}

// overclaims has the devices that have lately told of more than could have happened. Its lock is taken last.
type overclaims struct {
	mu   sync.Mutex
	last map[fleetapi.Overclaim]float64
}

func (o *overclaims) note(at float64, claim fleetapi.Overclaim) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last == nil {
		o.last = map[fleetapi.Overclaim]float64{}
	}
	if _, known := o.last[claim]; known || len(o.last) < mostOverclaims {
		o.last[claim] = at
	}
}

// list forgets the old ones.
func (o *overclaims) list(at float64) []fleetapi.Overclaim {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.last, func(_ fleetapi.Overclaim, last float64) bool { return at > last+namedSeconds })
	all := slices.AppendSeq([]fleetapi.Overclaim{}, maps.Keys(o.last))
	slices.SortFunc(all, func(a, b fleetapi.Overclaim) int {
		return cmp.Or(strings.Compare(a.Of, b.Of), strings.Compare(a.Device, b.Device))
	})
	return all[:min(len(all), mostListed)]
}
