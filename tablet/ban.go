package tablet

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/durable"
)

const banFile = "ban"

var errRevoked = fmt.Errorf("%w to this tablet, since it was revoked", errRefused)

// A ban is the origin's own word that the tablet is revoked. No view is given a chunk until a look-up succeeds again.
// An access point's refusal makes none: it is not signed, and may be out of date.
type ban struct {
	holds atomic.Bool
	saver *durable.Saver
}

func (b *ban) recall(s *spool) {
	save := func() error { return s.keep(banFile, b.holds.Load()) }
	b.saver = durable.NewSaver(save, func(err error) { slog.Warn("the tablet's revocation can't be saved yet", "error", err) })
	var holds bool
	if s.dir != "" {
		_ = s.load(banFile, &holds) // The next look-up says it again.
	}
	b.holds.Store(holds)
}

func (b *ban) set(holds bool) {
	if b.holds.Swap(holds) != holds {
		b.saver.Changed()
	}
}
