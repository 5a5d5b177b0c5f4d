package blob

import (
	"errors"
	"io/fs"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/title"
)

// Lost reports whether a read failed because there is no good copy. A disk that hangs, a file's mode or an
// unfinished survey shows no such thing.
func Lost(err error) bool {
	none := errors.Is(err, ErrNotFound) || errors.Is(err, title.ErrWrongBytes)
	return none && !errors.Is(err, diskcall.ErrHung) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errSurveying)
}

// MayPass reports whether a read failed only by an error of its disk, which need not last.
func MayPass(err error) bool {
	_, refused := errors.AsType[*fs.PathError](err)
	return refused && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, diskcall.ErrHung)
}
