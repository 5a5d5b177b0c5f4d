package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/trust"
)

// Revocations is the origin's list as an access point keeps it: in force, on its disk, and on offer
// to tablets.
type Revocations struct {
	// files are two copies, since an access point that can read neither lets nobody in.
	files   [2]keptFile
	inForce *trust.Revocations
	bundle  *trust.Bundle
	list    atomic.Pointer[trust.RevocationList]
	// undone gets a value when the origin has been restored without some of the list.
	undone chan struct{}
	// latest is the version of the last list that was taken. Only take uses it.
	latest trust.ListVersion
}

// NewRevocations keeps each new list in a file, and in inForce. It knows none until Load.
func NewRevocations(path string, bundle *trust.Bundle, inForce *trust.Revocations) *Revocations {
	r := &Revocations{files: [2]keptFile{{path: path}, {path: path + ".copy"}}, bundle: bundle, inForce: inForce, undone: make(chan struct{}, 1)}
	r.list.Store(&trust.RevocationList{})
	return r
}

// Load puts the saved list in force, if there is one. If all that it finds is damaged or another
// cluster's, it fails, and the revocations are unknown until the origin's list comes.
func (r *Revocations) Load() error {
	var newest *trust.RevocationList
	var damage error
	for i := range r.files {
		path := r.files[i].path
		list, err := readList(path, r.bundle.WithRetired())
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			damage = errors.Join(damage, fmt.Errorf("%s: %w", path, err))
		case newest == nil || newest.Version.Less(list.Version):
			newest = list
		}
	}
	if newest == nil {
		r.inForce.Unknown.Store(damage != nil)
		return damage
	}
	r.use(newest)
	_ = r.save(newest) // This mends the other copy, and is tried again if it fails.
	return nil
}

func readList(path string, bundle *trust.Bundle) (*trust.RevocationList, error) {
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var list trust.RevocationList
	err = fleetapi.Unpack(packed, &list)
	if err != nil {
		return nil, err
	}
	_, err = bundle.SignedPart(&list)
	return &list, err
}

// Version gives the version of the signed list. It is zero if there is none.
func (r *Revocations) Version() trust.ListVersion {
	if list := r.list.Load(); list.Notice.Signature != nil {
		return list.Version
	}
	return trust.ListVersion{}
}

// Notice gives the signed list for tablets. It is empty while Version is zero.
func (r *Revocations) Notice() trust.Signed { return r.list.Load().Notice }

func (r *Revocations) use(list *trust.RevocationList) {
	r.inForce.Replace(list)
	r.list.Store(list)
}

// take puts a list from the origin in force. If a restore has undone some of the saved one, that stays
// in force too, and on the disk, until the origin has it back.
func (r *Revocations) take(list *trust.RevocationList) error {
	saved := r.list.Load()
	if !signedUnder(r.bundle, saved) { // A retired key's list has no say in what follows it.
		saved, r.latest = &trust.RevocationList{}, trust.ListVersion{}
	}
	if list.Version.Less(saved.Version) || list.Version.Less(r.latest) {
		return nil
	}
	r.latest = list.Version
	merged, undone := saved.After(list)
	if !undone || saved.Seal == nil {
		r.use(list)
		return r.save(list)
	}
	r.inForce.Replace(merged)
	r.noteUndone()
	return nil
}

func signedUnder(bundle *trust.Bundle, list *trust.RevocationList) bool {
	_, err := bundle.SignedPart(list)
	return err == nil
}

func (r *Revocations) save(list *trust.RevocationList) error {
	packed, err := fleetapi.Pack(list)
	if err != nil {
		return err
	}
	return errors.Join(r.files[0].write(packed), r.files[1].write(packed))
}

func (r *Revocations) flush() error { return errors.Join(r.files[0].flush(), r.files[1].flush()) }

// handBack gives the saved list to an origin that lacks some of it, until ctx ends. The next stream
// then finds the lack again.
func (r *Revocations) handBack(ctx context.Context, origin *originapi.Client, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.undone:
		}
		err := origin.Reinstate(ctx, r.list.Load())
		if err != nil && pause.For(ctx, rand.N(longestPause)) {
			log.Warn("can't hand back the revocations from before a restore yet", "error", err)
			r.noteUndone()
		}
	}
}

func (r *Revocations) noteUndone() {
	select {
	case r.undone <- struct{}{}:
	default:
	}
}

// sealedVersion is zero for a list that could not be handed back, or whose key is no longer in use, so that the next node sends its own.
func (r *Revocations) sealedVersion() trust.ListVersion {
	list := r.list.Load()
	if list.Seal == nil || !signedUnder(r.bundle.InUse(), list) {
		return trust.ListVersion{}
	}
	return list.Version
}
