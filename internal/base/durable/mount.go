package durable

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// ErrUnmounted says that a folder's disk has gone. Its path then leads to the disk below, such as a router's flash.
var ErrUnmounted = errors.New("its disk is not mounted")

// ErrRemounted says that a folder's disk has come back as another device, so that every file that was open is dead.
var ErrRemounted = errors.New("its disk has been mounted anew, and a restart opens it again")

// watchEvery is how often a pin looks at its mount point.
const watchEvery = time.Second

// pins has this process's, as keys. Like the mounts, they hold for the whole process.
var pins sync.Map

// A Pin keeps a daemon's folder on the disk that it began on. While that disk is not mounted, this package makes no
// file or folder there. So a daemon makes them all through this package.
type Pin struct {
	dir, mountPoint string
	device          uint64
	// unsure says that the folder could not be looked at, so that its true mount point may lie deeper.
	unsure bool
	// note is a temporary file that names the mount point, once the daemon has failed or seen its disk go.
	// Its next start must not take the bare mount point for a new, empty disk.
	note   string
	noting sync.Once
	// absent is Absent's answer.
	absent error
	// isStrict is set by HoldFiles, and home is the device that the folder began on.
	isStrict atomic.Bool
	home     uint64
}

// PinFolder pins a folder, which need not exist yet. It fails if the last run lost its disk, and that is not back.
func PinFolder(dir string) (*Pin, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	p := &Pin{dir: dir, note: SparePath("mount", dir)}
	_, err = os.Stat(dir)
	p.unsure = err != nil && !errors.Is(err, fs.ErrNotExist)
	p.mountPoint, p.device = mountOf(dir)
	if p.home = p.device; p.mountPoint == "" {
		p.home, _ = deviceOf(string(filepath.Separator)) // Without it, HoldFiles does nothing.
	}
	lasting := lastingNote(dir)
	if err := p.checkNote(p.note, lasting); err != nil {
		return nil, err
	}
	_ = os.Remove(p.note)
	if p.absent = p.checkNote(lasting); p.absent == nil {
		p.replaceNote(lasting)
	}
	pins.Store(p, nil)
	return p, nil
}

// Absent fails if the folder was on a disk at its last use, even before a reboot, and now leads to the one below.
// That looks just like a new, empty disk.
func (p *Pin) Absent() error { return p.absent }

// HoldFiles is for a process that keeps files open, or knows what the folder held. Nothing is made there once it leads to another disk.
func (p *Pin) HoldFiles() { p.isStrict.Store(!p.unsure && p.home != 0) }

// isBelow reports whether a disk at a mount point would cover a part of the pinned one.
func (p *Pin) isBelow(mountPoint string) bool {
	return mountPoint != p.mountPoint && (p.mountPoint == "" || within(p.mountPoint, mountPoint))
}

// isCovered reports a disk that came after the daemon had begun. Its open files would stay below, and new ones go above.
func (p *Pin) isCovered() bool {
	mountPoint, _ := mountOf(p.dir)
	return !p.unsure && mountPoint != "" && p.isBelow(mountPoint)
}

// Release ends the pin, after the daemon's last write. A daemon that was not told to stop may have been ended by its disk.
func (p *Pin) Release(toldToStop bool) {
	pins.Delete(p)
	if !toldToStop {
		p.leaveNote()
	}
}

// NoteCrash is for a process that is about to end without releasing its pins. A disk fails before it is unmounted.
func NoteCrash() {
	for p := range pins.Range {
		p.(*Pin).leaveNote() //nolint:forcetypeassert // It has no others.
	}
}

func (p *Pin) leaveNote() { p.noting.Do(func() { p.writeNote(p.note) }) }

// Watch returns ErrRemounted once another device is mounted in the disk's place or over the folder, or nil when ctx ends.
// It may hang with the disk, so nothing should wait for it.
func (p *Pin) Watch(ctx context.Context) error {
	var seen *uint64
	for wasGone := false; pause.For(ctx, watchEvery); {
		// No disk comes or goes unless the folder goes, or is on another device.
		now, err := deviceOf(p.dir)
		if err == nil && seen != nil && now == *seen {
			continue
		}
		if seen = nil; err == nil {
			seen = &now
		}
		if p.isCovered() {
			return fmt.Errorf("%s: %w", p.dir, ErrRemounted)
		}
		if p.mountPoint == "" {
			continue
		}
		device, err := deviceOf(p.mountPoint)
		gone := p.checkPresent()
		if gone != nil && !wasGone {
			slog.Error("nothing is written until the disk is back", "error", gone)
		}
		wasGone = gone != nil
		if err == nil && !wasGone && device != p.device {
			return fmt.Errorf("%s: %w", p.dir, ErrRemounted)
		}
	}
	return nil
}

// check fails if nothing may be made in the folder.
func (p *Pin) check() error {
	if err := p.checkPresent(); err != nil || !p.isStrict.Load() {
		return err
	}
	if now, err := deviceOf(p.dir); err == nil && now != p.home {
		return fmt.Errorf("%s: %w", p.dir, ErrRemounted)
	}
	return nil
}

// checkPresent fails while the disk is gone.
func (p *Pin) checkPresent() error {
	if p.mountPoint == "" || !isBare(p.mountPoint) {
		return nil
	}
	p.leaveNote()
	return fmt.Errorf("%s: %w at %s", p.dir, ErrUnmounted, p.mountPoint)
}

// checkMounted fails for a path on a pinned disk that has gone.
func checkMounted(path string) (err error) {
	for key := range pins.Range {
		p := key.(*Pin) //nolint:forcetypeassert // It has no others.
		switch {
		case err != nil:
		case within(p.dir, path):
			err = p.check()
		case p.mountPoint != "" && within(p.mountPoint, path):
			err = p.checkPresent()
		}
	}
	return err
}

func within(dir, path string) bool {
	path, _ = filepath.Abs(path) // It fails only where nothing can be made either.
	rest, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(rest)
}

// isBare reports whether a mount point is certain to have nothing mounted. A disk that only fails is still there.
func isBare(mountPoint string) bool {
	own, err := deviceOf(mountPoint)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist) // Hotplug removes the mount point too.
	}
	below, err := deviceOf(filepath.Dir(mountPoint))
	return err == nil && own == below
}

// mountOf gives the mount point of a path that need not exist, or "" on the root file system, which can't go.
func mountOf(path string) (mountPoint string, device uint64) {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		resolved, err := filepath.EvalSymlinks(path)
		if err != nil {
			continue
		}
		path = resolved
		device, err = deviceOf(path)
		if err == nil && !isBare(path) {
			return path, device
		}
	}
	return "", 0
}
