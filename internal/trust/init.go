package trust

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// The files that Init writes.
const (
	AuthorityFile = "origin.pem"
	OperatorFile  = "operator.pem"
	BundleFile    = "bundle.pem"
)

// Init sets up a new cluster's trust in dir: the origin's keys, a credential for the operator
// "admin", and the public bundle. It never overwrites keys.
func Init(dir string) (*Authority, error) {
	if _, err := os.Stat(filepath.Join(dir, AuthorityFile)); err == nil {
		return nil, fmt.Errorf("%s holds a cluster's keys already: %w", dir, fs.ErrExist)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	authority, err := NewAuthority()
	if err != nil {
		return nil, err
	}
	operator, err := authority.Issue(RoleOperator, "admin")
	if err != nil {
		return nil, err
	}
	err = errors.Join(operator.Save(filepath.Join(dir, OperatorFile)), authority.Bundle.Save(filepath.Join(dir, BundleFile)))
	if err != nil {
		return nil, err
	}
	// The authority goes last, so that an interrupted Init can be run again.
	return authority, authority.Save(filepath.Join(dir, AuthorityFile))
}
