package store

import (
	"errors"
	"fmt"

	"velmora.example/roadside.git/internal/offer/disk"
)

// MendIndex writes zeros over the blocks of a closed store's index that can't be read. That has the
// disk use other sectors, or else the file is replaced.
// Open then finds the index damaged, if it needed them. Call it only
// once Open has given ErrUnreadable for a long time. If most blocks fail, the fault is not theirs,
// and it changes nothing.
func MendIndex(fs disk.FS) (err error) {
	x, err := openIndex(fs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, x.close()) }()
	var contents [2][]byte
	var bad [2][]int64
	blocks := 0
	for i, f := range x.files {
		contents[i] = make([]byte, x.sizes[i])
		for off := int64(0); off < x.sizes[i]; off += blockBytes {
			blocks++
			_, failure := f.ReadAt(blockAt(contents[i], off), off)
			if failure != nil {
				clear(blockAt(contents[i], off))
				bad[i] = append(bad[i], off)
			}
		}
	}
	failing := len(bad[0]) + len(bad[1])
	if 2*failing > blocks {
		return fmt.Errorf("%w: %d of the index's %d blocks fail", ErrUnreadable, failing, blocks)
	}
	for i, f := range x.files {
		err = rewrite(f, contents[i], bad[i])
		if blamesBlocks(err) {
			err = x.replace(i, contents[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func blockAt(content []byte, off int64) []byte {
	return content[off:min(off+blockBytes, int64(len(content)))]
}

func rewrite(f disk.File, content []byte, offsets []int64) error {
	for _, off := range offsets {
		_, err := f.WriteAt(blockAt(content, off), off)
		if err != nil {
			return err
		}
	}
	return f.Sync()
}
