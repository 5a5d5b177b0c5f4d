package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// failing is a store whose every read has one error.
type failing struct {
	blob.Store
	err error
}

func (f failing) Open(context.Context, title.Hash) (io.ReadSeekCloser, error) { return nil, f.err }

func TestAReadErrorIsNotTakenForALackOfCopies(t *testing.T) {
	unread := errors.Join(title.ErrWrongBytes, &fs.PathError{Op: "read", Path: "pack", Err: syscall.EIO})
	err := send(t.Context(), nil, title.Hash{}, failing{err: unread}, failing{err: blob.ErrNotFound})
	require.ErrorIs(t, err, syscall.EIO)
	require.False(t, hasNoCopy(err))
}
