package durable

import "os"

// OpenFile is os.OpenFile, but respects a Pin.
func OpenFile(path string, flag int, mode os.FileMode) (*os.File, error) {
	if err := checkMounted(path); err != nil {
		return nil, err
	}
	return os.OpenFile(path, flag, mode)
}

// CreateTemp is os.CreateTemp, but respects a Pin.
func CreateTemp(dir, pattern string) (*os.File, error) {
	if err := checkMounted(dir); err != nil {
		return nil, err
	}
	return os.CreateTemp(dir, pattern)
}

// WriteUnsynced writes a private file in place, for data that a power cut may take. It respects a Pin.
func WriteUnsynced(path string, data []byte) error {
	if err := checkMounted(path); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// MakeDirUnsynced is MakeDir for a folder that a power cut may take. It respects a Pin.
func MakeDirUnsynced(path string) error {
	if err := checkMounted(path); err != nil {
		return err
	}
	return os.MkdirAll(path, 0o700)
}
