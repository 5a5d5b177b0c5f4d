package durable

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
)

// ReadFile reads a file that a user names, and refuses one of more than most bytes before it fills the memory.
func ReadFile(path string, most int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	tooLarge := fmt.Errorf("%s is larger than %d MiB: is it the right file?", path, most>>20)
	if info.Size() > most {
		return nil, tooLarge
	}
	data, err := io.ReadAll(io.LimitReader(file, most+1)) // A pipe has no size.
	if int64(len(data)) > most {
		return nil, tooLarge
	}
	return data, err
}

// HasAny reports whether a folder can be seen to have a file or a folder with one of some names.
func HasAny(dir string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	})
}
