package backup

import (
	"fmt"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
)

// A folder is a backup's or an origin node's, and never both. They keep their objects under the same names, and each
// would sweep the other's away.

var nodeFiles = []string{nodefile.State, nodefile.Witness, nodefile.Staged}

// CheckNotBackup returns nil if an origin node may use a folder. One that a node has used already stays that node's.
func CheckNotBackup(dir string) error {
	snapshots, _ := kept(dir) // What can't be listed is no sign of a backup.
	isBackup := len(snapshots) > 0 || durable.HasAny(dir, Latest)
	if isBackup && !durable.HasAny(dir, nodeFiles...) {
		return fmt.Errorf("%s is a backup, and no node's folder: restore it into a new one, with roadside restore", dir)
	}
	return nil
}

func checkNotNodes(dir string) error {
	if durable.HasAny(dir, nodeFiles...) {
		return fmt.Errorf("%s is an origin node's folder: back up to another", dir)
	}
	return nil
}
