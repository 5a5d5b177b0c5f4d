package catalog

import (
	"context"
	"errors"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/settings"
	"velmora.example/roadside.git/tablet/internal/task"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// A manifest is some 50 kB, so the radio gets a head start before cellular is paid for.
const manifestHeadStart = 250 * time.Millisecond

// lookups asks the origin for titles, and passes on the settings and the list's version that come with each answer.
type lookups struct {
	bundle   *trust.Bundle
	links    *link.Links
	central  *settings.Central
	withheld *withholding.Syncer
}

type signedLookup struct {
	originapi.Lookup
	signed []byte
	// isLeased says that signed is a lease's pass, and no answer.
	isLeased bool
	// isHeeded says that the answer was of the tablet's cluster when it came.
	isHeeded bool
	// dated is about when the origin's clock read At.
	dated time.Time
}

// lookUp gives an answer that the origin has signed since the call began.
func (l *lookups) lookUp(ctx context.Context, name string, headStart time.Duration) (signedLookup, error) {
	q := l.newQuestion(name)
	return link.LookUp(ctx, l.links, headStart, func(ctx context.Context, w link.Way) (signedLookup, error) { return l.lookUpBy(ctx, w, q) })
}

// A question is one look-up, however often it is sent.
type question struct {
	name, nonce string
	// settings are those that the tablet had before it drew the nonce.
	settings *settings.Signed
}

func (l *lookups) newQuestion(name string) question {
	return question{name: name, settings: l.central.InForce(), nonce: originapi.NewNonce()}
}

func (l *lookups) lookUpBy(ctx context.Context, w link.Way, q question) (a signedLookup, err error) {
	a.signed, err = w.Lookup(ctx, q.name, q.nonce)
	if err == nil {
		a.Lookup, err = originapi.OpenLookup(l.bundle, a.signed, q.name, q.nonce)
	}
	if err == nil {
		a.dated = time.Now()
		a.isHeeded = l.heed(a.List, a.Settings, q.settings)
	}
	return a, err
}

// heed takes what comes with a look-up or a lease, unless that is another cluster's. whenAsked is as for TakeCurrent.
func (l *lookups) heed(list withheld.Version, given *trust.Signed, whenAsked *settings.Signed) (isOurs bool) {
	if !l.withheld.List.Meet(list.Cluster) {
		return false
	}
	l.central.TakeCurrent(given, whenAsked)
	l.withheld.AnsweredWith(list)
	return true
}

// askIfAccepted makes one look-up over cellular, for the origin's word on the tablet's credential.
func (l *lookups) askIfAccepted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, withholding.AskWithin)
	defer cancel()
	_, err := l.lookUpBy(ctx, l.links.Origin, l.newQuestion(originapi.ListName))
	l.links.NoteOriginsAnswer(err)
	return err
}

// lastLookUp is the outcome of the last look-up that somebody waited for.
type lastLookUp struct {
	mu      sync.Mutex
	name    string
	failure error
	// again is nil unless it is being repeated, and is closed afterwards.
	again chan struct{}
}

func (l *lastLookUp) note(name string, err error) {
	if errors.Is(err, context.Canceled) { // Its player has left.
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.name, l.failure = name, err
}

func (l *lastLookUp) err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// repeat asks again, unless that is under way. The channel is closed once the outcome has been noted.
func (l *lastLookUp) repeat(tasks *task.Group, lookUp func(context.Context, string) (signedLookup, error)) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.again != nil {
		return l.again
	}
	name := l.name
	l.again = make(chan struct{})
	tasks.Spawn(func() {
		ctx, cancel := context.WithTimeout(tasks.Life, link.OpenTimeout)
		defer cancel()
		_, err := lookUp(ctx, name)
		l.note(name, err)
		l.mu.Lock()
		defer l.mu.Unlock()
		close(l.again)
		l.again = nil
	})
	return l.again
}
