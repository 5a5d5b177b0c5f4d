package durable

import (
	"os"
	"path/filepath"
)

// OwnAsFolder gives a file its folder's owner, so that a service can read what root has written there.
func OwnAsFolder(path string) error {
	folder, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return copyOwner(file, folder)
}
