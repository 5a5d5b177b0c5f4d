package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A list that is still wanted is asked for again after firstRepeat, and then ever less often, since it may be large.
const firstRepeat, lastRepeat = 10 * time.Second, 10 * time.Minute

var (
	errOtherCluster = errors.New("the origin is another cluster with the same keys")
	errOldNode      = errors.New("the node keeps no list of what is withheld: upgrade the origin nodes first")
)

// listLine keeps a list of what is withheld in step with an origin node's, in both directions.
type listLine struct {
	// own is nil for an agent that keeps only the version.
	own *withhold.Holder
	// theirs is what a node last said that it has.
	theirs atomic.Pointer[withheld.Version]
	heard  chan struct{}
}

func newListLine(own *withhold.Holder) *listLine {
	l := &listLine{own: own, heard: make(chan struct{}, 1)}
	l.theirs.Store(new(withheld.Version))
	return l
}

// versions gives that in force, and that whose changes are wanted.
func (l *listLine) versions() (has, wants withheld.Version) {
	if l.own == nil {
		return *l.theirs.Load(), *l.theirs.Load()
	}
	return l.own.Version(), l.own.Wants()
}

func (l *listLine) wants() withheld.Version {
	_, wants := l.versions()
	return wants
}

// cluster gives the one whose orders the access point takes, or 0 if that will be the next that it meets.
func (l *listLine) cluster() withheld.Cluster {
	if l.own == nil {
		return 0
	}
	return l.own.Bound()
}

// meet fails for the news of a node that the access point must not follow.
func (l *listLine) meet(news *fleetapi.News) error {
	switch {
	case l.own == nil:
	case news.List == nil && news.OpenCatalogue != nil:
		return errOldNode
	case news.List != nil && !l.own.Meet(news.List.Cluster):
		return errOtherCluster
	}
	return nil
}

// hear takes the news of a node that meet has accepted.
func (l *listLine) hear(news *fleetapi.News) (err error) {
	if news.List != nil {
		theirs := *news.List
		theirs.Epoch = news.ListEpoch
		l.theirs.Store(&theirs)
	}
	if l.own == nil {
		return nil
	}
	err = l.own.Take(news.Withheld)
	if news.List == nil {
		return err
	}
	select {
	case l.heard <- struct{}{}:
	default:
	}
	return err
}

// listSaid is what one stream's beats have said of the list.
type listSaid struct {
	saved, wants *withheld.Version
	isRefused    bool
	repeat       time.Duration
	repeatAt     time.Time
}

// tell adds to a beat what the node has yet to hear.
func (l *listLine) tell(beat *fleetapi.Beat, said *listSaid) {
	has, wants := l.versions()
	saved, isRefused := has, false
	if l.own != nil {
		saved, isRefused, _ = l.own.Saved()
	}
	if said.saved == nil || *said.saved != saved || said.isRefused != isRefused {
		beat.List, beat.ListEpoch, beat.ListRefused = &saved, saved.Epoch, isRefused
		said.saved, said.isRefused = &saved, isRefused
	}
	isWanted := wants != has || l.own != nil && l.own.Behind(*l.theirs.Load())
	switch {
	case said.wants == nil, *said.wants != wants:
		said.repeat = firstRepeat
	case isWanted && time.Now().After(said.repeatAt): // The node may have lagged, or been at another step of a rotation.
		said.repeat = min(2*said.repeat, lastRepeat)
	default:
		return
	}
	beat.WantsList, said.wants, said.repeatAt = &wants, &wants, time.Now().Add(said.repeat)
}

func (l *listLine) owes() bool {
	theirs := *l.theirs.Load()
	return l.own != nil && theirs.Cluster != 0 && l.own.Owes(theirs)
}

// handBack gives the origin what it lacks, if anything.
func (l *listLine) handBack(ctx context.Context, origin withhold.Server) error {
	if !l.owes() {
		return nil
	}
	return l.own.HandBack(ctx, origin, *l.theirs.Load())
}

// followList has each change confirmed as soon as it is saved, since a purge waits for that, until ctx ends.
func (a *Agent) followList(ctx context.Context) {
	var told withheld.Version
	for wasRefused := false; ctx.Err() == nil; {
		changed := a.list.own.Changed()
		saved, isRefused, written := a.list.own.Saved()
		if saved != told || isRefused != wasRefused {
			told, wasRefused = saved, isRefused
			a.Changed()
		}
		select {
		case <-ctx.Done():
		case <-written:
		case <-changed:
			a.Changed()
		}
	}
}

// keepHandingBack gives a restored origin what it has forgotten, and shows one that was rolled back that it is, until ctx ends.
func (a *Agent) keepHandingBack(ctx context.Context) {
	for {
		changed := a.list.own.Changed()
		// The pause spreads a fleet out, and lets a node that is only a moment behind catch up.
		if a.list.owes() && pause.For(ctx, heartbeat/4+rand.N(heartbeat/2)) {
			err := a.list.handBack(ctx, a.config.Origin)
			if err != nil && pause.For(ctx, rand.N(longestPause)) {
				a.config.Log.Warn("can't hand the origin what it lacks of the list of what is withheld yet", "error", err)
				continue
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-a.list.heard:
		}
	}
}
