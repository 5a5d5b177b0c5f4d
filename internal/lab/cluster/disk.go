package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/offer/ap"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// Wipe kills the node and empties its disk.
func (n *Node) Wipe() error {
	if err := n.Kill(); err != nil {
		return err
	}
	entries, err := os.ReadDir(n.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, entry.Name())))
	}
	return err
}

// Snapshot kills the node and copies its disk, for RollBack.
func (n *Node) Snapshot() error {
	if err := errors.Join(n.Kill(), os.RemoveAll(n.snapshot())); err != nil {
		return err
	}
	return os.CopyFS(n.snapshot(), os.DirFS(n.Dir))
}

// RollBack kills the node and puts its disk back as it was at the last Snapshot.
func (n *Node) RollBack() error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(n.Dir, os.DirFS(n.snapshot())), os.RemoveAll(n.snapshot()))
}

// SetFull makes writes to the node's disk fail for lack of room, or gives it room again.
func (n *Node) SetFull(ctx context.Context, full bool) error {
	if n.disk == "" {
		return fmt.Errorf("%s has no disk of its own to fill", n.Name)
	}
	return n.disk.SetFull(ctx, full)
}

func (n *Node) removeDisk() (err error) {
	if n.disk != "" {
		err = n.disk.Remove(context.Background())
	}
	return errors.Join(err, os.RemoveAll(n.Dir), os.RemoveAll(n.snapshot()))
}

func (n *Node) store() (disk.FS, error) { return disk.OpenDir(filepath.Join(n.Dir, ap.StoreFolder)) }

// Corrupt changes one byte in each of count random chunks on an access point's disk.
func (n *Node) Corrupt(count int, rng *rand.Rand) error {
	fs, err := n.store()
	if err == nil {
		_, err = store.Corrupt(fs, count, rng)
	}
	return err
}

// Audit kills an access point, and counts the chunks that its index lists but that are not whole.
func (n *Node) Audit() (damaged int, err error) {
	if err := n.Kill(); err != nil {
		return 0, err
	}
	fs, err := n.store()
	if err != nil {
		return 0, err
	}
	return store.Audit(fs)
}

// FlipBits flips one bit in each of count random files on the node's disk.
func (n *Node) FlipBits(count int, rng *rand.Rand) error {
	var files []string
	// The node may be running, so files come and go.
	_ = filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return nil
	})
	for range min(count, len(files)) {
		if err := flipBit(files[rng.IntN(len(files))], rng); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

func flipBit(path string, rng *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	b, at := []byte{0}, rng.Int64N(info.Size())
	if _, err := file.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1 << rng.IntN(8)
	_, err = file.WriteAt(b, at)
	return err
}
