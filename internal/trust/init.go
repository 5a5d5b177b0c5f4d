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
	RotationFile  = "rotation.pem"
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

// Init sets up a new cluster's trust in dir: the origin's keys, the one that rotates them, credentials for the operator "admin"
// and the tablet "first", and the public bundle. It never overwrites keys.
func Init(dir string) (*Authority, error) {
	for _, file := range []string{AuthorityFile, RotationFile} {
		_, err := os.Stat(filepath.Join(dir, file))
		if err == nil {
			return nil, fmt.Errorf("%s holds a cluster's keys already: %w", dir, fs.ErrExist)
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	first, err := makeGeneration(1)
	if err != nil {
		return nil, err
	}
	authority := first.authority()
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
	// The origin's keys go last, so that an interrupted Init can be run again, or finished by Folder.Finish.
	err = (&Folder{Authority: authority, dir: dir, rotation: first.rotation}).save()
	if err != nil {
		return nil, err
	}
	return authority, authority.Save(filepath.Join(dir, AuthorityFile))
}
