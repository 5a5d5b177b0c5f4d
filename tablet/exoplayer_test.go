package tablet

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExoPlayerChoosesAmongRungsOfMPEGTSItself(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 4)
	entry := w.rider().goTo(w.ap(&fakeAP{})).address() + TitlePath("film")
	for agent, variants := range map[string]int{
		"Dalvik/2.1.0 (Linux; U; Android 13; SM-X200 Build/TP1A)": 3,
		"Seat/1.0 (Linux;Android 13) AndroidXMedia3/1.4.1":        3,
		"Seat/1.0 (Linux;Android 9) ExoPlayerLib/2.18.7":          3,
		"Mozilla/5.0 (Linux; Android 13; SM-X200; wv) Chrome/120": 1,
	} {
		require.Len(t, w.call(http.MethodGet, entry, "", "User-Agent", agent).follow(t), variants, agent)
	}
}
