//go:build !linux

package delayline

import (
	"errors"
	"os"
)

func openDevice(string, bool, bool) (*os.File, error) {
	return nil, errors.New("emulated links need Linux")
}
