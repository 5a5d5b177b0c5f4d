package trust

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// The files that Init writes.
const (
	AuthorityFile = "origin.pem"
	OperatorFile  = "operator.pem"
	TabletFile    = "tablet.pem"
	BundleFile    = "bundle.pem"
)

// firstCredentials are those that Init issues, by their files.
var firstCredentials = map[string]Identity{
	OperatorFile: {Role: RoleOperator, Name: "admin"},
	TabletFile:   {Role: RoleTablet, Name: "first"},
}

// IssuedByInit reports whether a subject has a credential that the origin has no record of.
func IssuedByInit(subject string) bool {
	for _, id := range firstCredentials {
		if id.Subject() == subject {
			return true
		}
	}
	return false
}

// Init sets up a new cluster's trust in dir: the origin's keys, credentials for the operator "admin"
// and the tablet "first", and the public bundle. It never overwrites keys.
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
	for file, id := range firstCredentials {
		credential, err := authority.Issue(id.Role, id.Name)
		if err == nil {
			err = credential.Save(filepath.Join(dir, file))
		}
		if err != nil {
			return nil, err
		}
	}
	err = authority.Bundle.Save(filepath.Join(dir, BundleFile))
	if err != nil {
		return nil, err
	}
	// The authority goes last, so that an interrupted Init can be run again.
	return authority, authority.Save(filepath.Join(dir, AuthorityFile))
}
