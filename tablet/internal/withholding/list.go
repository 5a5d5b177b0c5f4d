// Package withholding keeps a tablet's copy of the origin's list of what is withheld, and says by it which views may begin
// or go on, and whether the tablet or an access point is revoked.
package withholding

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
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
)

var (
	errPurged  = fmt.Errorf("%w: the title has been purged", link.ErrRefused)
	errRevoked = fmt.Errorf("%w to this tablet, since it was revoked", link.ErrRefused)
	// errClusterLeft ends a view of which the tablet would hear no purge.
	errClusterLeft = fmt.Errorf("%w: the tablet has left the cluster in which this view began", link.ErrRefused)
	// errBanned is errRevoked for a view that has yet to begin.
	errBanned   = wire.Errorf(http.StatusForbidden, "the origin has revoked this tablet's credential")
	errListLost = errors.New("the tablet's list of what is withheld is damaged, and has yet to come again")
	// ErrOvertaken marks a refusal by the list of what an answer of the origin's had allowed.
	ErrOvertaken = fmt.Errorf("%w", edition.ErrNoTitle)
)

// rules puts the tablet's questions to the origin's list of what is withheld. Package withheld decides each, and
// a Syncer keeps the list current. No answer waits for a link or a disk, so the caller may hold any lock.
type rules struct {
	List   *withhold.Holder
	bundle *trust.Bundle
	group  string
	// self is zero for a tablet with no credential.
	self    trust.Identity
	earlier *earlierFiles
	purged  *purgedViews
	// answered is the list's version in the latest look-up or lease, whose settings the tablet has. It is never nil.
	answered atomic.Pointer[withheld.Version]
}

func newRules(s *spool.Store, bundle *trust.Bundle, group string) *rules {
	w := &rules{bundle: bundle, group: group, self: bundle.Shown(), earlier: recallEarlierFiles(s, bundle)}
	w.List = withhold.Open(withhold.Config{Dir: s.Folder(), Bundle: bundle, Credential: w.self.Serial, MakeRoom: s.LeaveRoomFor})
	w.purged = recallPurgedViews(s, w.List)
	w.answered.Store(new(withheld.Version))
	return w
}

// A Permit is what a view has begun by.
type Permit struct {
	withheld.Grant
	// isRecalled marks a view from before the tablet's start, and wasPurged one that an earlier release knew to be purged.
	isRecalled, wasPurged bool
}

// PermitOf gives the permit of a view from before the start. The earliest releases saved no pass.
func (w *rules) PermitOf(e *edition.Edition, pass originapi.Pass) Permit {
	begun, _ := pass.Verify(w.bundle.WithRetired())
	p := Permit{Grant: begun.Grant(e.Tracks[0].ID), isRecalled: true, wasPurged: w.earlier.isPurged(e, begun)}
	p.Title = withheld.MarkOf(e.Name)
	return p
}

// Purged gives an error for a view of which nothing may be handed over.
func (w *rules) Purged(p Permit) error {
	if p.wasPurged || w.purged.ends(p.Grant) {
		return errPurged
	}
	return nil
}

// Ends gives an error for a view that gets no chunk, whether or not that is held.
func (w *rules) Ends(p Permit) error {
	switch {
	case w.Purged(p) != nil:
		return errPurged
	case w.IsBanned():
		return errRevoked
	case p.Given.Cluster.Differs(w.List.Cluster()):
		return errClusterLeft
	case p.isRecalled && w.List.IsLost(): // The tablet may have known of either.
		return errListLost
	}
	return nil
}

// isEnrolledAgain reports a tablet whose list is all from before its credential.
func (w *rules) isEnrolledAgain() bool { return w.List.Bound() == 0 && w.List.Cluster() != 0 }

func (w *rules) IsBanned() bool {
	return w.List.Revokes(w.self) && !w.isEnrolledAgain() || w.earlier.isBanned(w.List.Version())
}

// Ban gives the refusal of a tablet that is revoked, or nil.
func (w *rules) Ban() error {
	if w.IsBanned() {
		return errBanned
	}
	return nil
}

// Bars gives an error if no view may begin by an answer or a lease, of the version with a first track. dated is
// about when the origin's clock read the answer's time.
func (w *rules) Bars(l originapi.Lookup, dated time.Time, first chunk.TrackID) error {
	switch w.List.Bars(l.Grant(first), l.At+int64(time.Since(dated).Seconds())) {
	case withheld.Open:
		return w.Ban()
	case withheld.IsEarly:
		return fmt.Errorf("%w: %q is %s", errors.Join(edition.ErrUnreleased, ErrOvertaken), l.Name, originapi.NotYetLicensed)
	default:
		return fmt.Errorf("%w: %q has been taken down", ErrOvertaken, l.Name)
	}
}

// AgeLimit gives the lower of the settings' limit and the list's, or nil. The settings came with a version of the list.
func (w *rules) AgeLimit(settings *int, given withheld.Version) *int {
	listed := w.List.AgeLimit(given, w.group)
	if listed == nil || settings != nil && *settings < *listed {
		return settings
	}
	return listed
}

// noteAnswer takes the version in an answer to the tablet's own nonce, and reports whether that is its cluster's.
// A tablet that has been enrolled again goes over to any cluster that answers.
func (w *rules) noteAnswer(given withheld.Version) (isOurs bool) {
	isOurs = given.Cluster != 0 && w.List.Meet(given.Cluster)
	for last := w.answered.Load(); isOurs && (last.Cluster != given.Cluster || last.Less(given)); last = w.answered.Load() {
		w.answered.CompareAndSwap(last, &given)
	}
	return isOurs
}

// hearRefusal takes the signed entry that comes with the refusal of a revoked credential, and reports whether one came.
// It may wait a second for the disk, so the caller holds no lock.
func (w *rules) hearRefusal(refusal error) (hadProof bool) {
	proof := wire.ProofIn(refusal)
	err := w.List.Hear(proof)
	if err != nil {
		slog.Debug("the proof of a revocation was not taken", "error", err)
	} else if proof != nil {
		w.List.Meet(w.List.Cluster())
	}
	return proof != nil
}

// LastAnswered gives the list's version in the latest look-up or lease.
func (w *rules) LastAnswered() withheld.Version { return *w.answered.Load() }

// Tidy deletes the files of earlier releases that are of no more use. It takes the saved views' passes.
func (w *rules) Tidy(passes []originapi.Pass) {
	w.earlier.tidy(w.List.Version(), passes, w.bundle)
}
