package tablet

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/durable"
)

const banFile = "ban"

var errRevoked = fmt.Errorf("%w to this tablet, since it was revoked", errRefused)

// A ban is the origin's own word that the tablet's credential is revoked. No view is given a chunk until a look-up succeeds again.
// An access point's refusal makes none: it is not signed, and may be out of date.
type ban struct {
	holds atomic.Bool
	saver *durable.Saver
}

// savedBan names the credential by its key, since a tablet that has been enrolled again keeps its spool.
type savedBan struct {
	Holds bool   `cbor:"1,keyasint"`
	Key   []byte `cbor:"2,keyasint"`
}

func (b *ban) recall(s *spool, key []byte) {
	save := func() error { return s.keepTwins(banFile, savedBan{b.holds.Load(), key}) }
	b.saver = durable.NewSaver(save, func(err error) { slog.Warn("the tablet's revocation can't be saved yet", "error", err) })
	saved := recallWord[savedBan](s, banFile)
	b.holds.Store(saved.Holds && bytes.Equal(saved.Key, key))
}

func (b *ban) set(holds bool) {
	if b.holds.Swap(holds) != holds {
		b.saver.Changed()
	}
}
