package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// A folder is a backup's or an origin node's, and never both. They keep their objects under the same names, and each
// would sweep the other's away.

// nodeFiles are those of a node with its own etcd, of one with an outside etcd, and of a restore.
var nodeFiles = []string{"member.json", "witness", "restore.cbor"}

// CheckNotBackup returns nil if an origin node may use a folder. One that a node has used already stays that node's.
func CheckNotBackup(dir string) error {
	snapshots, _ := kept(dir) // What can't be listed is no sign of a backup.
	isBackup := len(snapshots) > 0 || hasAny(dir, Latest)
	if isBackup && !hasAny(dir, nodeFiles...) {
		return fmt.Errorf("%s is a backup, and no node's folder: restore it into a new one, with roadside restore", dir)
	}
	return nil
}

func checkNotNodes(dir string) error {
	if hasAny(dir, nodeFiles...) {
		return fmt.Errorf("%s is an origin node's folder: back up to another", dir)
	}
	return nil
}

func hasAny(dir string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	})
}
