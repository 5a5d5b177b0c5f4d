package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/trust"
)

// Revocations is the origin's list as an access point keeps it: in force, on its disk, and on offer
// to tablets.
type Revocations struct {
	keptFile
	inForce *trust.Revocations
	list    atomic.Pointer[trust.RevocationList]
}

// NewRevocations keeps each new list in a file, and in inForce. It knows none until Load.
func NewRevocations(path string, inForce *trust.Revocations) *Revocations {
	r := &Revocations{keptFile: keptFile{path: path}, inForce: inForce}
	r.list.Store(&trust.RevocationList{})
	return r
}

// Load puts the saved list in force, if there is one. It refuses one that is damaged or another
// cluster's, which the origin's then replaces.
func (r *Revocations) Load(bundle *trust.Bundle) error {
	packed, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var list trust.RevocationList
	if err == nil {
		err = fleetapi.Unpack(packed, &list)
	}
	if err == nil {
		_, err = bundle.OpenNotice(list.Notice)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.path, err)
	}
	r.use(&list)
	return nil
}

// Version gives the version of the signed list. It is zero if there is none, as under an origin
// that does not sign them, so that the next node sends its own.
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

func (r *Revocations) take(list *trust.RevocationList) error {
	if list.Version.Less(r.list.Load().Version) {
		return nil
	}
	r.use(list)
	packed, err := fleetapi.Pack(list)
	if err != nil {
		return err
	}
	return r.write(packed)
}
