package trust

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/base/durable"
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

// initFiles are in the order in which they appear. The origin's keys come last, so that no cluster starts without the rest.
var initFiles = []string{OperatorFile, TabletFile, BundleFile, RotationFile, AuthorityFile}

// unfinishedInit is a folder with the files that Init has made, and has yet to put in their places.
const unfinishedInit = ".unfinished"

// Init sets up a new cluster's trust in dir: the origin's keys, the one that rotates them, credentials for the operator "admin"
// and the tablet "first", and the public bundle. It never overwrites a file, and finishes an Init that was interrupted.
func Init(dir string) (*Authority, error) { return initNamed(dir, rootName) }

// InitTrial is Init for a restore for practice. Its keys say that they are a trial's.
func InitTrial(dir string) (*Authority, error) { return initNamed(dir, trialRootName) }

func initNamed(dir, root string) (*Authority, error) {
	made := filepath.Join(dir, unfinishedInit)
	_, err := os.Stat(filepath.Join(made, AuthorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(checkAbsent(dir, initFiles...), os.RemoveAll(made))
		if err == nil {
			err = makeKeys(made, root)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, file := range initFiles {
		if checkAbsent(made, file) == nil { // An interrupted Init has moved it.
			continue
		}
		if err := checkAbsent(dir, file); err != nil {
			return nil, err
		}
		if err := os.Rename(filepath.Join(made, file), filepath.Join(dir, file)); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(os.Remove(made), durable.SyncDir(dir)); err != nil {
		return nil, err
	}
	return LoadAuthority(filepath.Join(dir, AuthorityFile))
}

func checkAbsent(dir string, files ...string) error {
	for _, file := range files {
		if _, err := os.Lstat(filepath.Join(dir, file)); err == nil {
			return fmt.Errorf("%s holds a cluster's keys already, such as %s: %w", dir, file, fs.ErrExist)
		}
	}
	return nil
}

// makeKeys fills a new folder. The origin's keys go last, so they show that it is complete.
func makeKeys(dir, root string) error {
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	first, err := makeGeneration(root)
	if err != nil {
		return err
	}
	authority := first.authority()
	for file, id := range firstCredentials {
		credential, err := authority.Issue(id.Role, id.Name)
		if err == nil {
			err = credential.Save(filepath.Join(dir, file))
		}
		if err != nil {
			return err
		}
		if id.Role == RoleTablet { // Its file goes to the tablets, which may never show it to the origin.
			authority.remember(credential.pair.Load().Leaf)
		}
	}
	if err := authority.Bundle.Save(filepath.Join(dir, BundleFile)); err != nil {
		return err
	}
	if err := (&Folder{Authority: authority, dir: dir, rotation: first.rotation}).save(); err != nil {
		return err
	}
	return authority.Save(filepath.Join(dir, AuthorityFile))
}
