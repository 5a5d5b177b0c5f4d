package origin

import (
	"context"
	"crypto/sha256"
	"maps"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// lostPrefix and a shelf name the file with the hashes of its lost objects.
	lostPrefix = "lost."
	// verdictsPrefix does so for those that every node was found to lack.
	verdictsPrefix = "verdicts."
	// mostNotedLost bounds those files. Each that is found again has its whole title read.
	mostNotedLost = 1 << 14
)

// A lostNote keeps a restart from hiding damage, which only a read shows. It is a hint: the objects are read again.
// It also keeps the shelf's verdicts, which can't be had again while a node is away.
type lostNote struct {
	shelf          *replica.Shelf
	lost, verdicts hashFile
	recalled       bool
}

// openLostNote gives the shelf its verdicts back, but for those from before a salvage: that node may have missed a mend.
func (m *maintainer) openLostNote(ctx context.Context) *lostNote {
	n := &lostNote{
		shelf:    m.shelf,
		lost:     readHashFile(ctx, m.sideFiles, filepath.Join(m.config.Dir, lostPrefix+string(m.name))),
		verdicts: readHashFile(ctx, m.sideFiles, filepath.Join(m.config.Dir, verdictsPrefix+string(m.name))),
	}
	if !m.blobStore.Salvaged() {
		m.shelf.RecallVerdicts(n.verdicts.noted)
	}
	return n
}

// recall reads the objects in the file, unless it has.
func (n *lostNote) recall(ctx context.Context) {
	if n.recalled {
		return
	}
	hashes := slices.Collect(maps.Keys(n.lost.noted))
	n.recalled = len(hashes) == 0 || n.shelf.CheckHere(ctx, hashes) == nil
}

// save takes what a heal has left, unless that was cut short.
func (n *lostNote) save(ctx context.Context, lost map[title.Hash]bool) {
	if ctx.Err() != nil || !n.recalled {
		return
	}
	n.lost.save(lost)
	n.verdicts.save(n.shelf.VerdictsOn(lost))
}

// A hashFile is a set of hashes that a node can do without.
type hashFile struct {
	files sideFiles
	path  string
	noted map[title.Hash]bool
	// inDoubt is set after a write that failed, and so may yet have happened.
	inDoubt bool
}

func readHashFile(ctx context.Context, files sideFiles, path string) hashFile {
	f := hashFile{files: files, path: path, noted: map[title.Hash]bool{}}
	data := files.read(ctx, path) // With none, the scrub finds them.
	for ; len(data) >= sha256.Size; data = data[sha256.Size:] {
		f.noted[title.Hash(data)] = true
	}
	return f
}

// save tries again at the next call if the disk refuses.
func (f *hashFile) save(hashes map[title.Hash]bool) {
	if !f.inDoubt && maps.Equal(f.noted, hashes) {
		return
	}
	var data []byte
	for hash := range hashes {
		if len(data) < mostNotedLost*sha256.Size {
			data = append(data, hash[:]...)
		}
	}
	err := f.files.write(f.path, data)
	f.noted, f.inDoubt = hashes, err != nil
}
