package disks

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet"
)

// A tablet writes these once, at a turn in its life that no trial can repeat.
func TestEachKindOfFileThatARenewalOrARevocationWrites(t *testing.T) {
	t.Parallel()
	binary := built(t)
	for kind, turn := range map[string]func(*town){"passes": (*town).renewPasses, "withheld": (*town).revokeTablet, "withheld.copy": (*town).revokeTablet} {
		for _, f := range []fault{hang, fail, fill} {
			t.Run(kind+" "+string(f), func(t *testing.T) {
				t.Parallel()
				w := newTown(t, binary)
				w.addVoters(1) // With no lease, each view has a pass.
				w.addSite()
				w.addTablet()
				w.publish("film")
				w.await(func() error { return useTablet(w, "film") })
				defer w.spoil("tablet", kind, f)()
				turn(w)
			})
		}
	}
}

// renewPasses puts a new key in use, under which the tablet must go on playing.
func (w *town) renewPasses() {
	w.stepKeys()
	w.stepKeys()
	w.await(w.disk.wasMet)
	w.await(func() error { return useTablet(w, "film") })
}

// revokeTablet must end what the tablet plays, though it has the whole film.
func (w *town) revokeTablet() {
	d := w.daemons["tablet"]
	_, playlist, err := d.ask(http.MethodGet, tablet.TitlePath("film"), "")
	require.NoError(w, err)
	held := path.Dir(playlist) + "/0.bin"
	require.NoError(w, d.gives(held, chunkOf("film", 0)))
	w.run("credentials", "revoke", "tablet", "first")
	w.await(func() error {
		_, _, _ = d.ask(http.MethodGet, tablet.TitlePath("film"), "") // A look-up brings the origin's refusal.
		refusal := d.gives(held, chunkOf("film", 0))
		if !strings.Contains(fmt.Sprint(refusal), "revoked") {
			return errors.Join(errors.New("it does not say that it is revoked"), refusal)
		}
		return w.disk.wasMet()
	})
}
