package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"velmora.example/roadside.git/internal/media/title"
)

// Sizes implements Store. It reads the slot of each copy that it counts.
func (d *Disk) Sizes(ctx context.Context, hashes []title.Hash) ([]int64, error) {
	found, err := d.locate(ctx, hashes, d.inventory.count)
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, len(hashes))
	for i, e := range found {
		sizes[i] = int64(e.size)
		if e.isNameless() {
			sizes[i] = Absent
		}
	}
	return sizes, nil
}

// locate gives a copy of each object as its slot has it, or else a nameless entry. Accept says how many of a run will do.
// Objects are mostly asked for in the order in which they were put, so one hint leads to many.
func (d *Disk) locate(ctx context.Context, hashes []title.Hash, accept func(...entry) int) ([]entry, error) {
	found := make([]entry, len(hashes))
	for i := 0; i < len(hashes); {
		skipped, places, err := d.survey.Load().index.FindFirst(hashes[i:])
		if err != nil {
			return nil, err
		}
		i += skipped
		accepted := 0
		for _, at := range places {
			if accepted > 0 || accept(hinted(hashes[i], at)) == 0 {
				continue
			}
			run, err := d.readRun(ctx, at, hashes[i:])
			if errors.Is(err, title.ErrWrongBytes) {
				d.noteDamage(at, err)
			} else if err != nil {
				return nil, err
			}
			accepted = copy(found[i:], run[:accept(run...)])
		}
		i += max(accepted, 1)
		// A still picture, or silence, is one chunk over and over.
		for ; i < len(hashes) && hashes[i] == hashes[i-1]; i++ {
			found[i] = found[i-1]
		}
	}
	return found, nil
}

func (d *Disk) readRun(ctx context.Context, from location, hashes []title.Hash) ([]entry, error) {
	return readCopy(ctx, d, from, func(moved *atomic.Bool) ([]entry, error) {
		file, run, err := d.openAt(from, hashes, moved)
		if err != nil {
			return nil, err
		}
		_ = file.Close() // Nothing was written.
		return run, nil
	}, nil)
}

// openAt opens a pack, and reads its slots from one on, for as long as they have the hashes.
func (d *Disk) openAt(from location, hashes []title.Hash, moved *atomic.Bool) (packFile, []entry, error) {
	file, size, err := d.openSized(from.Pack)
	if exhausted(err) {
		return nil, nil, err
	} else if err != nil {
		return nil, nil, errors.Join(title.ErrWrongBytes, errNoSlot, err)
	}
	run, err := readRun(watchedFile{file, moved}, size, from, hashes)
	if err != nil {
		return nil, nil, errors.Join(title.ErrWrongBytes, err, file.Close())
	}
	return file, run, nil
}

// noteDamage reports false if there turns out to be no copy that could be damaged. A slot that the survey has yet to
// reach may have been empty all along.
func (d *Disk) noteDamage(at location, err error) bool {
	mayBeOldHint := errors.Is(err, errNoSlot) && !d.inventory.HasPack(at.Pack)
	return !mayBeOldHint && d.inventory.setDamaged(at, true)
}

// Open implements Store.
func (d *Disk) Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	for {
		survey, replacements := d.survey.Load(), d.replacements.Load()
		absent := d.absent(survey)
		var failure error
		places, err := survey.index.Find(hash)
		if err != nil {
			return nil, errSurveying
		}
		for _, at := range places {
			reader, err := d.openCopy(ctx, hinted(hash, at))
			switch {
			case errors.Is(err, ErrNotFound):
			case !errors.Is(err, title.ErrWrongBytes):
				return reader, err
			case failure == nil || Lost(failure) && !MayPass(failure):
				failure = err
			}
		}
		if errors.Is(absent, errSurveying) { // There may be another copy.
			return nil, errors.Join(absent, failure)
		}
		mayBeReplaced := len(places) > 0 && failure == nil && replacements != d.replacements.Load()
		if !mayBeReplaced {
			return nil, cmp.Or(failure, absent)
		}
	}
}

// openCopy checks one copy, and notes whether it is damaged. Its error is ErrNotFound if the hint is wrong.
func (d *Disk) openCopy(ctx context.Context, hint entry) (io.ReadSeekCloser, error) {
	at := hint.Place
	if !d.inventory.Has(at) {
		return nil, ErrNotFound
	}
	wasDamaged := d.inventory.isDamaged(at)
	reader, err := readCopy(ctx, d, at, func(moved *atomic.Bool) (io.ReadSeekCloser, error) {
		file, run, err := d.openAt(at, []title.Hash{hint.Hash}, moved)
		if err != nil {
			return nil, err
		}
		if len(run) == 0 {
			return nil, errors.Join(ErrNotFound, file.Close())
		}
		return check(io.NewSectionReader(watchedFile{file, moved}, run[0].offset, int64(run[0].size)), file, hint.Hash)
	}, func(late io.ReadSeekCloser) { _ = late.Close() })
	if err == nil && wasDamaged { // It was a read error that has passed.
		d.inventory.setDamaged(at, false)
	}
	if errors.Is(err, title.ErrWrongBytes) && !d.noteDamage(at, err) {
		return nil, ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("object %s in %s: %w", hint.Hash, d.path(at.Pack), err)
	}
	return reader, nil
}

// readsWhole fails only if it can't tell.
func (d *Disk) readsWhole(ctx context.Context, hint entry) (bool, error) {
	reader, err := d.openCopy(ctx, hint)
	if errors.Is(err, ErrNotFound) || errors.Is(err, title.ErrWrongBytes) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, reader.Close()
}

// ReadsAgain reports whether a copy that was taken for damaged is whole after all, and then counts it again.
func (d *Disk) ReadsAgain(ctx context.Context, hash title.Hash) bool {
	reader, err := d.Open(ctx, hash)
	return err == nil && reader.Close() == nil
}
