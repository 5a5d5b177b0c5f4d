package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob/index"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// surveyors is how many tables are read at once.
	surveyors = 16
	// An index that fails again within indexTrial is made anew, and after a third such failure is kept in memory.
	indexTrial = time.Hour
	// descriptorWait is the time between attempts while the process is out of files or memory.
	descriptorWait = 100 * time.Millisecond
)

var errSurveying = wire.Errorf(http.StatusServiceUnavailable, "the object is not among the packs that have been indexed so far")

// A survey reads every pack's table, and enters in an index what that lacks. Until it has ended, a copy that the
// index leads to is as good as ever, but no object is known to be absent.
type survey struct {
	index *index.Index
	ended chan struct{}
}

// absent gives the error for an object that the index does not lead to.
func (d *Disk) absent(s *survey) error {
	select {
	case <-s.ended:
		return d.skipped.notFound()
	default:
		return errSurveying
	}
}

// Surveyed returns nil once the index leads to every copy.
func (d *Disk) Surveyed(ctx context.Context) error {
	for {
		s := d.survey.Load()
		select {
		case <-s.ended:
		case <-s.index.Failed():
		case <-d.open.Done():
		case <-ctx.Done():
		}
		err := cmp.Or(ctx.Err(), context.Cause(d.open))
		if err != nil || s.index.Err() == nil {
			return err
		}
		pause.For(ctx, descriptorWait) // The next survey is about to begin.
	}
}

func (d *Disk) beginSurvey(indexDir string) error { return d.surveyWith(d.openIndex(indexDir)) }

// surveyWith begins a survey, unless its index has failed to open.
func (d *Disk) surveyWith(x *index.Index, err error) error {
	if err == nil {
		d.survey.Store(&survey{index: x, ended: make(chan struct{})})
	}
	return err
}

// openIndex makes one anew that can't be opened, and in memory if the disk won't take it.
func (d *Disk) openIndex(dir string) (*index.Index, error) {
	if dir != "" && !d.hasRoomForIndex() {
		slog.Warn("keeping the index in memory until the next start, since the disk is full", "folder", dir)
		dir = ""
	}
	x, err := index.Open(dir)
	if err != nil && !exhausted(err) {
		slog.Warn("making the index anew", "folder", dir, "error", err.Error())
		_ = os.RemoveAll(dir) // If that fails, so does the next step.
		x, err = index.Open(dir)
	}
	if err != nil && !exhausted(err) {
		slog.Warn("keeping the index in memory until the next start", "folder", dir, "error", err.Error())
		x, err = index.Open("")
	}
	return x, err
}

func (d *Disk) hasRoomForIndex() bool { return CheckRoom(d.dir, 0, d.keepFree/2) == nil }

// keepSurveyed surveys the folder, and does so again whenever the index fails, until ctx ends.
func (d *Disk) keepSurveyed(ctx context.Context, late index.Late, indexDir string) error {
	err := d.takeFirstInventory(ctx, late, indexDir)
	failures, failedAt := 0, time.Now()
	for err == nil {
		s := d.survey.Load()
		if d.keepWholeCopies(ctx, s.index) == nil {
			close(s.ended)
		}
		select {
		case <-s.index.Failed():
		case <-ctx.Done():
			return ctx.Err()
		}
		slog.Warn("the index has failed, so the packs are read again", "folder", d.dir, "error", s.index.Err().Error())
		s.index.Close()
		if time.Since(failedAt) > indexTrial {
			failures = 0
		}
		failures, failedAt = failures+1, time.Now()
		if failures > 2 {
			indexDir = ""
		} else if failures > 1 || index.IsDamage(s.index.Err()) {
			_ = os.RemoveAll(indexDir) // Failing that, it fails again.
		}
		err = untilTried(ctx, func() error { return d.beginSurvey(indexDir) })
		if err == nil {
			err = d.indexAgain(ctx)
		}
	}
	return err
}

// indexAgain gives a new index the packs of the inventory. Each gets all its hints, or is noted as skipped.
func (d *Disk) indexAgain(ctx context.Context) error {
	return d.indexTables(ctx, d.inventory.packsFrom(0), func(pack uint64, _ []entry, err error) {
		if MayPass(err) {
			slog.Error("a pack can't be read for the new index, and will be tried again", "file", d.path(pack), "error", err)
			d.skipped.unhinted.Store(pack, &skip{cause: err})
		}
	})
}

func untilTried(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if !untried(err) || !pause.For(ctx, descriptorWait) {
			return err
		}
	}
}

// takeInventory reads the folder. A pack that can't be read costs only its own objects.
func (d *Disk) takeInventory(ctx context.Context) error {
	var packs []uint64
	err := untilTried(ctx, func() (err error) {
		packs, err = d.listPacks(!d.readOnly)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.lastPack.Store(slices.Max(append(packs, 0)))
	close(d.listed)
	err = d.indexTables(ctx, packs, func(pack uint64, table []entry, err error) {
		if err != nil {
			slog.Error("skipping what can't be read of a pack", "file", d.path(pack), "error", err)
			d.inventory.doubt(pack, true)
		}
		d.inventory.add(table, time.Time{})
		if MayPass(err) {
			d.skipped.packs.Store(pack, &skip{cause: err, isWhole: len(table) == 0})
		}
	})
	if err == nil {
		d.inventory.setComplete()
	}
	return err
}

// listPacks gives the packs in the folder, in any order. It may remove those that were never finished.
func (d *Disk) listPacks(removePartial bool) (packs []uint64, err error) {
	folder, err := os.Open(d.dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	for err == nil {
		var names []string
		names, err = folder.Readdirnames(4096)
		for _, name := range names {
			if pack, isPack := packNamed(name); isPack {
				packs = append(packs, pack)
			} else if removePartial && strings.HasSuffix(name, partialSuffix) {
				_ = os.Remove(filepath.Join(d.dir, name)) // One that stays only takes room.
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return packs, nil
	}
	return packs, err
}

// indexTables shows each table to see, and indexes it. It begins with the newest, which a crash leaves out of the index.
func (d *Disk) indexTables(ctx context.Context, packs []uint64, see func(uint64, []entry, error)) error {
	slices.Sort(packs)
	group, going := errgroup.WithContext(ctx)
	for surveyor := range surveyors {
		group.Go(func() error {
			for i := len(packs) - 1 - surveyor; i >= 0 && going.Err() == nil; i -= surveyors {
				var table []entry
				err := untilTried(going, func() (err error) {
					table, err = d.table(packs[i])
					return err
				})
				if errors.Is(err, errNewerPack) || untried(err) {
					return fmt.Errorf("%s: %w", d.path(packs[i]), err)
				}
				see(packs[i], table, err)
				_ = d.addHints(table) // The survey doesn't end with an index that has failed.
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (d *Disk) addHints(table []entry) error {
	if len(table) == 0 {
		return nil
	}
	return d.survey.Load().index.Add(table[0].Pack, fingerprint(table...), func() []index.Hint { return hintsOf(table) })
}

// keepWholeCopies tidies the index. Of the copies of one object that a crash has left, it erases the others once it
// has read one whole.
func (d *Disk) keepWholeCopies(ctx context.Context, x *index.Index) error {
	twins, err := x.Tidy(ctx, d.inventory)
	if err != nil {
		return err
	}
	var surplus []entry
	for _, places := range twins {
		for _, copies := range d.copiesIn(places) {
			whole := slices.IndexFunc(copies, func(e entry) bool {
				isWhole, _ := d.readsWhole(ctx, e) // If it can't tell, all stay.
				return isWhole
			})
			if whole >= 0 && !d.readOnly {
				kept := copies[whole].Place
				surplus = append(surplus, d.inventory.replace(kept, slices.Delete(copies, whole, whole+1))...)
			}
		}
	}
	d.eraseSurplus(surplus)
	return cmp.Or(ctx.Err(), x.Err())
}

// copiesIn reads some slots, and groups the filled ones by their objects.
func (d *Disk) copiesIn(places []location) map[title.Hash][]entry {
	copies := map[title.Hash][]entry{}
	for _, at := range places {
		file, err := d.openPack(d.path(at.Pack))
		if err != nil {
			continue
		}
		e, err := readSlot(file, at)
		if errors.Join(err, file.Close()) == nil {
			copies[e.Hash] = append(copies[e.Hash], e)
		}
	}
	return copies
}
