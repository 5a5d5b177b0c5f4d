package fleet

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// A blob of which no node has a good copy, as after a restore or a salvage, costs only what depends on it.
// What can be made anew is. What can't is done without, and is named until it has been given again.

// tryRead returns nil if a blob can be read, or the digest is zero.
func (n *node) tryRead(ctx context.Context, digest title.Hash) error {
	if digest == (title.Hash{}) {
		return nil
	}
	_, err := blobReader{ctx, n.host}.Get(placement.Digest(digest))
	return err
}

// tryReplaceable is tryRead for a blob that can be made anew, or that nothing needs. Salvaged metadata names many that
// were swept, and one unreadable pack leaves each in doubt for good. So there, it is lost if no node lists it.
func (n *node) tryReplaceable(ctx context.Context, digest title.Hash) error {
	failure := n.tryRead(ctx, digest)
	if failure == nil || blob.Lost(failure) || !n.host.Salvaged() {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, blobWait)
	defer cancel()
	stored, err := n.host.StoredBlobs(ctx)
	if err != nil || stored[digest] {
		return failure
	}
	return blob.ErrNotFound
}

// dropLostPlacements takes them out of the state, so that the next term plans anew. Access points go on
// serving the share that they have until a placement with a higher number is active.
func (n *node) dropLostPlacements(ctx context.Context, fence clientv3.Cmp) error {
	r, err := readRecords(ctx, n.host.Etcd)
	if err != nil {
		return err
	}
	lost := func(e *rollout.Entry) bool {
		return e != nil && blob.Lost(n.tryReplaceable(ctx, title.Hash(e.Record.Placement)))
	}
	next := *r.state
	switch {
	case lost(next.Active): // The others were made to follow it, or would be rolled back from it.
		next.Active, next.Pending, next.Earlier = nil, nil, nil
	case lost(next.Pending):
		next.Pending = nil
	default:
		return nil
	}
	n.host.Log.Error("no node has a good copy of a placement, so it is planned anew")
	next.Seq = duty.Seq{Era: max(next.Seq.Era, n.host.Era), Count: next.Seq.Count + 1}
	ctx, cancel := context.WithTimeout(ctx, etcdWait)
	defer cancel()
	unchanged := clientv3.Compare(clientv3.ModRevision(keyState), "=", r.stateRevision)
	_, err = n.host.Etcd.Txn(ctx).If(fence, unchanged).Then(clientv3.OpPut(keyState, string(next.Encode()))).Commit()
	return err
}

// getOrDoWithout is getValue, but gives the zero value for a blob that is lost, and notes that for lostProblem.
func getOrDoWithout[T any](a *archive, digest title.Hash) (T, error) {
	value, err := getValue[T](a, digest)
	if !blob.Lost(err) {
		return value, err
	}
	err = a.searching()
	if err != nil { // A later one may yet be found.
		return value, err
	}
	if _, known := a.blobs.lost.Swap(digest, true); !known {
		a.node.host.Log.Error("going on without a blob of which no node has a good copy", "digest", digest)
	}
	return value, nil
}

// mendedEvery is the time between two looks for lost blobs that have been mended.
const mendedEvery = atlasEvery

var errMended = wire.Errorf(http.StatusServiceUnavailable, "a blob that was lost has been mended, so the leader begins again")

// endIfMended ends the term if it does without a blob of the settings that can be read again, so that the next
// reads all afresh. It passes over those that stay named.
func (a *archive) endIfMended(staying ...title.Hash) error {
	for _, digest := range a.currentSettings().irreplaceable() {
		_, isLost := a.blobs.lost.Load(digest)
		if isLost && !slices.Contains(staying, digest) && a.node.tryRead(a.ctx, digest) == nil {
			a.end(errMended)
			return errMended
		}
	}
	return nil
}

// takeBackForecasts puts lost forecasts under those that were set since, once they are mended. Until then they are written off.
func (l *learning) takeBackForecasts() error {
	digest := l.archive.currentSettings().LostForecasts
	if digest == (title.Hash{}) || l.node.host.IsWrittenOff(digest) {
		return nil
	}
	earlier, err := getValue[map[string]float64](l.archive, digest)
	if blob.Lost(err) {
		return l.node.host.WriteOffBlob(l.ctx, digest, l.fence)
	} else if err != nil {
		return err
	}
	return l.revise(l.archive.saveSettings, func(known *knowledge, s *settings) error {
		later := known.forecasts
		known.forecasts, s.LostForecasts = bySpelling(earlier), title.Hash{}
		maps.Copy(known.forecasts, later)
		return l.storeForecasts(nil, known, s)
	})
}

// lostProblem names the settings that the leader does without.
func (a *archive) lostProblem() string {
	var problems []string
	s := a.currentSettings()
	for digest, problem := range map[title.Hash]string{
		s.Streets:   "the city's streets are lost: load the city again",
		s.Traffic:   "the measured traffic is lost: load the city again, or wait while it is measured anew",
		s.Forecasts: "the forecasts that operators set are lost: set them again",
		s.Lines:     "the timetable's lines are lost: load them again",
		s.Meters:    "the record of tablets' last statements is lost: viewing time that they send again counts twice",
	} {
		if _, lost := a.blobs.lost.Load(digest); lost {
			problems = append(problems, problem)
		}
	}
	slices.Sort(problems)
	return strings.Join(problems, "; ")
}

// remaker returns the chore that makes the atlas and the flow model anew, if they can't be read when the term begins.
// It doesn't wait to learn whether they are lost, since making them again does no harm.
func (g *geography) remaker() func() error {
	checked := false
	return func() error {
		if checked {
			return nil
		}
		err := g.remakeAtlas()
		if err == nil && g.node.tryRead(g.ctx, g.archive.currentSettings().Model) != nil {
			err = g.learning.revise(g.archive.saveSettings, func(known *knowledge, s *settings) error {
				return g.learning.storeTraffic(known.traffic, len(g.state.currentRoster().members), s)
			})
		}
		checked = err == nil
		return err
	}
}

func (g *geography) remakeAtlas() error {
	g.archive.writing.Lock()
	defer g.archive.writing.Unlock()
	s := g.archive.currentSettings()
	if g.node.tryRead(g.ctx, s.Atlas) == nil {
		return nil
	}
	lines, err := getOrDoWithout[[]fleetapi.Line](g.archive, s.Lines)
	if err != nil {
		return err
	}
	encoded, _, err := drawAtlas(g.state.currentRoster().sites(), lines)
	if err != nil {
		return err
	}
	s.Atlas = title.Hash{}
	return g.saveAtlas(g.archive.saveSettings, encoded, s)
}
