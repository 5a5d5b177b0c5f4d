package store

import (
	"errors"
	"io/fs"
)

const (
	// failuresToReplace is how many snapshots in a row must fail in a file of the index before it is given up.
	failuresToReplace = 2
	// A file that is given up keeps its blocks under deadSuffix, or the next file would get them.
	deadSuffix, freshSuffix = ".dead", ".new"
)

// A wear is what the index knows against one of its files.
type wear struct {
	failures int
	// moving is set from the first change of a name until the last is durable. No frame may go to the file meanwhile.
	moving bool
}

// prepare makes a file fit for a snapshot. If it can't be replaced, as on a full disk, it is tried again as it is.
func (x *index) prepare(target int) error {
	w := &x.wear[target]
	if !w.moving && w.failures < failuresToReplace {
		return nil
	}
	err := x.replace(target, nil)
	if w.moving {
		return err
	}
	return nil
}

// replace moves a file to other blocks, which begin with the given content. A power cut may leave it old, new or missing.
func (x *index) replace(target int, content []byte) error {
	name := indexNames[target]
	fresh, err := x.fs.Open(name + freshSuffix)
	if err != nil {
		return err
	}
	_, err = grow(fresh, 0, x.sizes[target])
	if err == nil {
		_, err = fresh.WriteAt(content, 0)
	}
	if err == nil {
		err = fresh.Sync()
	}
	if err == nil {
		err = x.swapNames(target)
	}
	if err != nil {
		return errors.Join(err, fresh.Close())
	}
	_ = x.files[target].Close() // Nothing more is wanted of it.
	x.files[target], x.wear[target] = fresh, wear{}
	return nil
}

func (x *index) swapNames(target int) error {
	name, w := indexNames[target], &x.wear[target]
	if !w.moving {
		w.moving = true // A rename that fails may yet have happened.
		err := x.fs.Rename(name, name+deadSuffix)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	err := x.fs.Rename(name+freshSuffix, name)
	if err != nil {
		return err
	}
	return x.fs.Sync()
}
