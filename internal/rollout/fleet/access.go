package fleet

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/withheld"
)

// restPerStream keeps a run of purges to 2,000 further frames a second at a node, which is what a city's heartbeats take.
const restPerStream = 500 * time.Microsecond

// An accessLine tells one access point who may have what: the list of what is withheld, the terms of passes, and whether
// the catalogue is open. The stream's reader calls hear, and its writer tell.
type accessLine struct {
	// hasBeaten is set by the first beat, which says what the access point has. Nothing is told before.
	hasBeaten atomic.Bool
	// wants is the version of the list that it has or was sent. One of aa21c153 has only formerWants, of its revocations.
	wants       atomic.Pointer[withheld.Version]
	formerWants atomic.Pointer[trust.ListVersion]

	// The writer's memory of what it has sent.
	hasTold bool
	version withheld.Version
	terms   originapi.PassTerms
	purges  int64
}

func (l *accessLine) hear(beat *fleetapi.Beat) {
	if beat.WantsList != nil {
		l.wants.Store(beat.WantsList)
	}
	if beat.Revocations != nil {
		l.formerWants.Store(beat.Revocations)
	}
	l.hasBeaten.Store(true)
}

// tell adds to some news what the access point lacks, and reports whether more is due at once.
func (l *accessLine) tell(host *origin.Host, news *fleetapi.News) (isMoreDue bool) {
	if !l.hasBeaten.Load() {
		return false
	}
	if wants := l.wants.Load(); wants != nil {
		l.tellList(host.Withheld(), wants, news)
	} else {
		isMoreDue = l.tellFormerRelease(host, news)
	}
	terms := host.PassTerms()
	sameMinute := terms.Now/60 == l.terms.Now/60
	sameLeases := terms.Leases == l.terms.Leases && terms.Opened == l.terms.Opened
	if !l.hasTold || !sameMinute || !sameLeases || len(news.Purges) > 0 || terms.Purged != l.terms.Purged {
		news.Passes, l.terms = &terms, terms
	}
	if !l.hasTold {
		news.OpenCatalogue = new(host.Guard.OpenCatalogue.Load())
	}
	l.hasTold = true
	return isMoreDue
}

// tellList may send a change twice, if it comes meanwhile. It names no earlier version than it has sent.
func (l *accessLine) tellList(list *origin.Withheld, wants *withheld.Version, news *fleetapi.News) {
	sent := list.Version()
	news.Withheld = list.After(*wants)
	if len(news.Withheld) > 0 {
		l.wants.CompareAndSwap(wants, &sent) // A beat's word stands.
	}
	if version := list.Version(); !l.hasTold || version != l.version {
		news.List, news.ListEpoch, l.version = &version, version.Epoch, version
	}
}

func (l *accessLine) tellFormerRelease(host *origin.Host, news *fleetapi.News) (isMoreDue bool) {
	news.Purges, l.purges = host.PurgesAfter(l.purges)
	has := l.formerWants.Load()
	if has == nil {
		return false
	}
	news.Revocations = host.RevocationsAfter(*has)
	if news.Revocations == nil {
		return false
	}
	l.formerWants.CompareAndSwap(has, new(news.Revocations.Version))
	return host.RevocationsAfter(news.Revocations.Version) != nil
}

// access tells an access point that can have no stream what the first news of one would.
func (o *hub) access(_ *http.Request, wants withheld.Version) (fleetapi.News, error) {
	return o.firstNews(&fleetapi.Beat{WantsList: &wants}), nil
}

func (o *hub) formerAccess(_ *http.Request, has trust.ListVersion) (fleetapi.News, error) {
	return o.firstNews(&fleetapi.Beat{Revocations: &has}), nil
}

func (o *hub) firstNews(beat *fleetapi.Beat) (news fleetapi.News) {
	var line accessLine
	line.hear(beat)
	line.tell(o.node.host, &news)
	return news
}

// refuseForeign fails for the stream of an access point that follows another cluster. It would take no orders, and its
// reports would be about that one's.
func (o *hub) refuseForeign(r *http.Request) error {
	theirs, _ := strconv.ParseUint(r.URL.Query().Get("cluster"), 10, 64) // One that names none follows any.
	ours := o.node.host.Withheld().Version().Cluster
	if theirs == 0 || ours == 0 || withheld.Cluster(theirs) == ours {
		return nil
	}
	caller, _ := trust.Peer(r.TLS)
	o.turnAway(&o.outbox.Foreigners, caller.Name)
	return wire.Errorf(fleetapi.StatusNotRegistered, "this access point follows another cluster with the same keys: to move it to this one, restart it with a new --token")
}

// announceWithheld tells the access points of each change without waiting for their heartbeats, until ctx ends.
func (o *hub) announceWithheld(ctx context.Context) {
	list := o.node.host.Withheld()
	for changed := list.Changed(); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		changed = list.Changed()
		woken := o.wakeAll()
		pause.For(ctx, time.Duration(woken)*restPerStream)
	}
}

func (o *hub) wakeAll() (woken int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.streams {
		s.wake()
	}
	return len(o.streams)
}
