package blob

import (
	"errors"

	"velmora.example/roadside.git/internal/title"
)

// Lost reports whether a read failed because there is no good copy, and not for a cause that may pass.
func Lost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, title.ErrWrongBytes) }
