package origin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

// A node answers some requests before it has caught up, and serves chunks while a full disk keeps it
// from doing so. It keeps the revocations in a file, so that they hold then too.

const revocationsName = "revocations"

func (n *Node) revocationsPath() string { return filepath.Join(n.config.Dir, revocationsName) }

// outdatedPath names an empty file, for which a full disk has room. It is there while the saved list lacks a change.
func (n *Node) outdatedPath() string { return n.revocationsPath() + ".outdated" }

var errOutdated = errors.New("a later list could not be saved")

// recallRevocations puts the saved list in force. The catalogue's word then replaces it.
func (n *Node) recallRevocations() {
	list, err := n.readRevocations()
	_, unmarked := os.Stat(n.outdatedPath())
	if unmarked == nil {
		err = errOutdated
	}
	switch {
	case err == nil:
		n.guard.Revocations.Replace(list.Only)
		n.hasOwnRevocations.Store(n.savesBeforeAnswering())
	case !errors.Is(err, fs.ErrNotExist):
		n.config.Log.Warn("no client is let in until the node has caught up", "file", n.revocationsPath(), "error", err)
		n.guard.Revocations.Unknown.Store(true)
	}
}

func (n *Node) readRevocations() (*trust.RevocationList, error) {
	return readRevocations(n.revocationsPath(), n.config.Authority.Bundle)
}

func readRevocations(path string, bundle *trust.Bundle) (*trust.RevocationList, error) {
	saved, err := diskcall.ReadRequired(path)
	if err != nil {
		return nil, err
	}
	var list trust.RevocationList
	err = wire.CBOR.Unmarshal(saved, &list)
	if err != nil {
		return nil, err
	}
	return &list, bundle.WithRetired().CheckSeal(&list)
}

// reinstateSaved gives the catalogue the saved list and that of the keys, which may be from before a restore.
// It returns once the catalogue's revocations are complete, or ctx has ended.
func (s *service) reinstateSaved(ctx context.Context) error {
	list, err := s.awaitSavedList(ctx)
	if err != nil {
		return err
	}
	// What a retired key signed may be a thief's, so a node that only serves leaves it behind, as devices do.
	// A voter's folder is new after a restore, and has such a list only by the operator's choice.
	votes := s.config.ServeOnly == ""
	if list != nil && !votes && s.config.Authority.Bundle.CheckSeal(list) != nil {
		list = nil
	}
	for s.inherit(ctx, list) != nil {
		if !pause.For(ctx, settleWait) {
			return ctx.Err()
		}
	}
	s.guard.Revocations.Unknown.Store(false)
	s.hasOwnRevocations.Store(true)
	return nil
}

// inherit takes in the saved list, which may be nil, and any that the keys carry.
func (s *service) inherit(ctx context.Context, saved *trust.RevocationList) (err error) {
	authority := s.config.Authority
	if saved != nil {
		err = s.catalogue.Inherit(ctx, authority, saved)
	}
	carried := authority.Carried()
	if err != nil || carried == nil {
		return err
	}
	return s.catalogue.Reinstate(ctx, authority, carried)
}

// awaitSavedList gives nil if the node can do without the saved list, which is then replaced.
func (s *service) awaitSavedList(ctx context.Context) (*trust.RevocationList, error) {
	defer s.listFault.Store(nil)
	for {
		list, err := s.readRevocations()
		if err == nil {
			return list, nil
		}
		if !s.mayHideRevocations(err) {
			return nil, nil
		}
		fault := fmt.Sprintf("stopped: %s may have revocations from before a restore, and can't be used (%v). "+
			"Let this node's user read a whole copy, or to give those up, delete it", s.revocationsPath(), err)
		if s.listFault.Swap(&fault) == nil {
			s.config.Log.Error(fault)
		}
		if !pause.For(ctx, settleWait) {
			return nil, ctx.Err()
		}
	}
}

// mayHideRevocations reports whether a list whose read has failed may have more than the catalogue. One that the node
// may not read is not its own. Nor is one that a voter finds before it has served in the era of a restore.
func (s *service) mayHideRevocations(failure error) bool {
	if errors.Is(failure, fs.ErrPermission) {
		return true
	}
	if errors.Is(failure, fs.ErrNotExist) || s.config.ServeOnly != "" || s.hasServedInEra() {
		return false
	}
	served, _ := readCommitted(filepath.Join(s.config.Dir, committedName)) // An earlier release left only this sign.
	return s.catalogue.Era() > served.Era
}

// eraName is that of an empty file, which has no bytes to be damaged, in a folder that has served in this era.
func (s *service) eraName() string { return fmt.Sprint("era.", s.catalogue.Era()) }

func (s *service) hasServedInEra() bool {
	return s.catalogue.Era() == 1 || durable.HasAny(s.config.Dir, s.eraName())
}

// noteEra follows reinstateSaved.
func (s *service) noteEra() {
	if !s.hasServedInEra() {
		_ = s.sideFiles.write(filepath.Join(s.config.Dir, s.eraName()), nil) // Failing that, the committed versions show it.
	}
}

func (s *service) serveRevoked(*http.Request) (trust.RevocationList, error) {
	return *s.RevocationsAfter(trust.ListVersion{}), nil
}

// reinstate takes a list from before a restore. Only its signature counts, not who brings it.
func (s *service) reinstate(r *http.Request, list trust.RevocationList) (struct{}, error) {
	signed, _, err := s.config.Authority.Bundle.SignedPart(&list)
	if err != nil {
		return struct{}{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = s.gates.askEtcd(r.Context(), func(ctx context.Context) error {
		return s.catalogue.Reinstate(ctx, s.config.Authority, signed)
	})
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.saveBeforeAnswer()
}

// restPerWork keeps the file to a tenth of a core in a run of revocations, however long the list is.
const restPerWork = 9

// savedList is the version of the list that the file has.
type savedList struct {
	mu      sync.Mutex
	version trust.ListVersion
}

// saveRevocations keeps the file up with the catalogue, until ctx ends.
func (s *service) saveRevocations(ctx context.Context) {
	for ctx.Err() == nil {
		advanced, began := s.catalogue.Advanced(), time.Now()
		_ = s.saveChanged() // It has been logged, and is tried again at the next change.
		pause.For(ctx, restPerWork*time.Since(began))
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// saveChanged brings the file up to the catalogue's list, or marks it as outdated. It fails if it can do neither.
func (s *service) saveChanged() error {
	s.saved.mu.Lock()
	defer s.saved.mu.Unlock()
	list := s.RevocationsAfter(trust.ListVersion{})
	if list.Version == s.saved.version {
		return nil
	}
	err := s.writeRevocations(list)
	if err == nil {
		s.saved.version = list.Version
		return nil
	}
	s.config.Log.Warn("can't save the revocations", "error", err)
	saved, unreadable := s.readRevocations()
	if unreadable == nil && maps.Equal(saved.Only, list.Only) {
		return nil
	}
	return errors.Join(durable.WriteUnsynced(s.outdatedPath(), nil), durable.SyncDir(s.config.Dir))
}

// savesBeforeAnswering is true of a lone node, which has nobody to ask at its next start.
func (n *Node) savesBeforeAnswering() bool { return len(n.group.All) == 1 }

// saveBeforeAnswer comes before each answer that may have ended a credential, once the mirror has that change.
func (s *service) saveBeforeAnswer() error {
	if !s.savesBeforeAnswering() {
		return nil
	}
	err := s.saveChanged()
	if err != nil {
		return fmt.Errorf("the change is in force, but a start on a full disk would not know of it: %w", err)
	}
	return nil
}

func (n *Node) writeRevocations(list *trust.RevocationList) error {
	encoded, err := wire.CBOR.Marshal(list)
	if err != nil {
		return err
	}
	err = durable.WriteFile(n.revocationsPath(), encoded, 0o600)
	if err != nil {
		return err
	}
	return os.RemoveAll(n.outdatedPath())
}
