package store

import (
	"errors"
	"fmt"

	"velmora.example/roadside.git/internal/offer/disk"
)

// MendIndex writes zeros over the blocks of a closed store's index that can't be read. That has the
// disk use other sectors, and Open then finds the index damaged, if it needed them. Call it only
// once Open has given ErrUnreadable for a long time. If most blocks fail, the fault is not theirs,
// and it changes nothing.
func MendIndex(fs disk.FS) (err error) {
	x, err := openIndex(fs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, x.close()) }()
	type place struct {
		file disk.File
		off  int64
		size int64
	}
	var bad []place
	blocks := 0
	block := make([]byte, blockBytes)
	for i, f := range x.files {
		for off := int64(0); off < x.sizes[i]; off += blockBytes {
			blocks++
			size := min(blockBytes, x.sizes[i]-off)
			_, failure := f.ReadAt(block[:size], off)
			if failure != nil {
				bad = append(bad, place{f, off, size})
			}
		}
	}
	if 2*len(bad) > blocks {
		return fmt.Errorf("%w: %d of the index's %d blocks fail", ErrUnreadable, len(bad), blocks)
	}
	clear(block)
	for _, p := range bad {
		_, err = p.file.WriteAt(block[:p.size], p.off)
		if err != nil {
			return err
		}
	}
	return errors.Join(x.files[0].Sync(), x.files[1].Sync())
}
