package index

import "github.com/cockroachdb/pebble/v2/vfs"

// lenientFS hides a failed sync of a folder, at which Pebble would panic. A power cut may then leave the index behind
// or damaged, which costs only time.
type lenientFS struct{ vfs.FS }

func (fs lenientFS) OpenDir(name string) (vfs.File, error) {
	folder, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return lenientFolder{folder}, nil
}

type lenientFolder struct{ vfs.File }

func (f lenientFolder) Sync() error {
	_ = f.File.Sync()
	return nil
}
