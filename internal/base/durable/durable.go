// Package durable writes small files so that a power cut leaves the old contents or the new. It also keeps a
// daemon's files from landing on another disk when their own has gone: see Pin.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path in one step. Calls for one path must not overlap.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	return WriteFileVia(path+".new", path, data, mode)
}

// WriteFileVia is WriteFile for a path whose usual temporary name, which ends in ".new", has another use.
func WriteFileVia(temp, path string, data []byte, mode os.FileMode) error {
	_ = os.Remove(temp) // A crash may have left one, with another mode.
	file, err := OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return install(file, data, path)
}

// Rewrite is WriteFile for a user's own file. It follows links, and keeps the file's owner and mode. Calls may overlap.
func Rewrite(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	file, err := CreateTemp(filepath.Dir(path), filepath.Base(path)+".new")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	err = errors.Join(file.Chmod(old.Mode()), copyOwner(file, old))
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return install(file, data, path)
}

// install fills a new file, and moves it to path.
func install(file *os.File, data []byte, path string) error {
	_, err := file.Write(data)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The first failure is the one to report.
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDir(filepath.Dir(path))
}

// MakeDir creates a private folder, if it is missing, and makes its name durable.
func MakeDir(path string) error {
	if err := MakeDirUnsynced(path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(filepath.Clean(path)))
}

// SyncDir makes the names in a folder durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// SyncTree makes a folder durable, with all that is in it.
func SyncTree(root string) error {
	return filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return SyncDir(path) // A file is synced in the same way.
	})
}

// Append adds to a file that exists. Unlike the rest, a power cut or a failure may leave a part of the data.
func Append(path string, data []byte) error {
	file, err := OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
