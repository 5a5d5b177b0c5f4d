//go:build linux

package outside

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
)

// These hit one of the only two origin nodes that have a title. The other then comes back last.
const rolledBackAlone, flippedAlone = "rollback with a node away", "flipped bits with a node away"

func (s saboteur) damageWithANodeAway(ctx context.Context, kind string) error {
	defer s.takeOrigin()()
	lasting := context.WithoutCancel(ctx)
	order := s.rng.Perm(len(s.origins))
	victim, witness, away := s.origins[order[0]], s.origins[order[1]], s.origins[order[2]]
	disk, old := string(victim.disk), s.path("snapshots", victim.name)
	err := errors.Join(victim.kill(), os.CopyFS(old, os.DirFS(disk)), victim.start(), s.awaitHealed(lasting), away.kill())
	if err != nil {
		return err
	}
	s.must(nothingLost, "two origin nodes acknowledge a title", func() error {
		return until(lasting, func(ctx context.Context, _ int) error { return s.change(ctx, publish, s.titles[1]) })
	})
	err = errors.Join(victim.kill(), witness.kill())
	if kind == flippedAlone {
		defer s.during(victim, flipped)()
		err = errors.Join(err, s.flip(disk))
	} else {
		// Only some of the files, or all, go back. They are written in place.
		part := pick(s.rng, []string{".", ".", "etcd", "titles"})
		defer s.during(victim, rolledBack)()
		err = errors.Join(err, putBack(lasting, filepath.Join(old, part), filepath.Join(disk, part)))
	}
	err = errors.Join(err, os.RemoveAll(old), victim.start(), away.start())
	s.last(ctx)
	return errors.Join(err, witness.start())
}

// putBack makes a folder what its copy is. Files that both have stay the same files.
func putBack(ctx context.Context, old, dir string) error {
	err := filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		_, err = os.Stat(filepath.Join(old, path[len(dir):]))
		if err != nil {
			return os.Remove(path)
		}
		return nil
	})
	return errors.Join(err, exec.CommandContext(ctx, "cp", "-r", old+"/.", dir).Run())
}
