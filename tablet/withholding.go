package tablet

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

var (
	errPurged  = fmt.Errorf("%w: the title has been purged", errRefused)
	errRevoked = fmt.Errorf("%w to this tablet, since it was revoked", errRefused)
	// errBanned is errRevoked for a view that has yet to begin.
	errBanned   = wire.Errorf(http.StatusForbidden, "the origin has revoked this tablet's credential")
	errListLost = errors.New("the tablet's list of what is withheld is damaged, and has yet to come again")
	// errOvertaken marks a refusal by the list of what an answer of the origin's had allowed.
	errOvertaken = fmt.Errorf("%w", ErrNoTitle)
)

// withholding puts the tablet's questions to the origin's list of what is withheld. Package withheld decides each, and
// a listKeeper keeps the list current. No answer waits for a link or a disk, so the caller may hold any lock.
type withholding struct {
	list *withhold.Holder
	// self is zero for a tablet with no credential.
	self    trust.Identity
	earlier *earlierWords
	purged  *purgedViews
	// answered is the list's version in the latest look-up or lease, whose settings the tablet has. It is never nil.
	answered atomic.Pointer[withheld.Version]
}

func newWithholding(s *spool, bundle *trust.Bundle) *withholding {
	w := &withholding{self: bundle.Shown(), earlier: recallEarlierWords(s, bundle)}
	w.list = withhold.Open(withhold.Config{Dir: s.dir, Bundle: bundle, Credential: w.self.Serial, MakeRoom: s.leaveRoomFor})
	w.purged = recallPurgedViews(s, w.list)
	w.answered.Store(new(withheld.Version))
	return w
}

// A permit is what a view has begun by.
type permit struct {
	withheld.Grant
	// isRecalled marks a view from before the tablet's start, and wasPurged one that an earlier release knew to be purged.
	isRecalled, wasPurged bool
}

// recall gives the permit of a view from before the start. The earliest releases saved no pass.
func (w *withholding) recall(e *edition, pass originapi.Pass, bundle *trust.Bundle) permit {
	begun, _ := pass.Verify(bundle.WithRetired())
	p := permit{Grant: begun.Grant(e.Tracks[0].ID), isRecalled: true, wasPurged: w.earlier.isPurged(e, begun)}
	p.Title = withheld.MarkOf(e.Name)
	return p
}

// ends gives an error for a view that gets no chunk, whether or not that is held.
func (w *withholding) ends(p permit) error {
	switch {
	case p.wasPurged || w.list.Ends(p.Grant) || w.purged.has(p.Grant):
		return errPurged
	case w.isBanned():
		return errRevoked
	case p.isRecalled && w.list.IsLost(): // The tablet may have known of either.
		return errListLost
	}
	return nil
}

// isEnrolledAgain reports a tablet whose list is all from before its credential.
func (w *withholding) isEnrolledAgain() bool { return w.list.Bound() == 0 && w.list.Cluster() != 0 }

func (w *withholding) isBanned() bool {
	return w.list.Revokes(w.self) && !w.isEnrolledAgain() || w.earlier.isBanned(w.list.Version())
}

// ban gives the refusal of a tablet that is revoked, or nil.
func (w *withholding) ban() error {
	if w.isBanned() {
		return errBanned
	}
	return nil
}

// bars gives an error if no view may begin by an answer or a lease, of the version with a first track.
func (w *withholding) bars(l signedLookup, first chunk.TrackID) error {
	switch w.list.Bars(l.Grant(first), l.At+int64(time.Since(l.dated).Seconds())) {
	case withheld.Open:
		return w.ban()
	case withheld.IsEarly:
		return fmt.Errorf("%w: %q is %s", errors.Join(errUnreleased, errOvertaken), l.Name, originapi.NotYetLicensed)
	default:
		return fmt.Errorf("%w: %q has been taken down", errOvertaken, l.Name)
	}
}

// ageLimit gives the lower of the settings' limit and the list's, or nil. The settings came with a version of the list.
func (w *withholding) ageLimit(settings *int, given withheld.Version) *int {
	listed := w.list.AgeLimit(given)
	if listed == nil || settings != nil && *settings < *listed {
		return settings
	}
	return listed
}

// noteAnswer takes the version in an answer to the tablet's own nonce, and reports whether that is its cluster's.
// A tablet that has been enrolled again goes over to any cluster that answers.
func (w *withholding) noteAnswer(given withheld.Version) (isOurs bool) {
	isOurs = given.Cluster != 0 && w.list.Meet(given.Cluster)
	for last := w.answered.Load(); isOurs && (last.Cluster != given.Cluster || last.Less(given)); last = w.answered.Load() {
		w.answered.CompareAndSwap(last, &given)
	}
	return isOurs
}

// hearRefusal takes the signed entry that comes with the refusal of a revoked credential, and reports whether one came.
// It may wait a second for the disk, so the caller holds no lock.
func (w *withholding) hearRefusal(refusal error) (hadProof bool) {
	proof := wire.ProofIn(refusal)
	err := w.list.Hear(proof)
	if err != nil {
		slog.Debug("the proof of a revocation was not taken", "error", err)
	} else if proof != nil {
		w.list.Meet(w.list.Cluster())
	}
	return proof != nil
}
