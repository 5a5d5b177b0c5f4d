package blob

import (
	"errors"
	"io/fs"

	"velmora.example/roadside.git/internal/title"
)

// Lost reports whether a read failed because it found no good copy. See also MayPass.
func Lost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, title.ErrWrongBytes) }

// MayPass reports whether a copy counts as Lost only because its disk hangs, or refuses to be read.
func MayPass(err error) bool {
	_, refused := errors.AsType[*fs.PathError](err)
	return errors.Is(err, errHung) || refused && !errors.Is(err, fs.ErrNotExist)
}
