package tablet

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

// ladder publishes "film" in three rungs, each half the size of the one before. The smallest is
// listed first, so that a track's position is not its rung.
func (w *world) ladder(chunks int, seconds float64) *publish.Package {
	return w.ladderOf(chunkBytes, chunks, seconds)
}

func (w *world) ladderOf(largest, chunks int, seconds float64) *publish.Package {
	dir, top := w.TempDir(), "#EXTM3U\n"
	noise := rand.NewChaCha8([32]byte{byte(w.filmsVersion())})
	for rung := 2; rung >= 0; rung-- {
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%[2]d\n%d.m3u8\n", 100_000>>rung, 800>>rung, rung)
		media := "#EXTM3U\n#EXT-X-TARGETDURATION:4\n"
		for i := range chunks {
			name, b := fmt.Sprintf("%d-%d.bin", rung, i), make([]byte, largest>>rung)
			_, _ = noise.Read(b)
			require.NoError(w, os.WriteFile(filepath.Join(dir, name), b, 0o600))
			media += fmt.Sprintf("#EXTINF:%g,\n%s\n", seconds, name)
		}
		require.NoError(w, os.WriteFile(filepath.Join(dir, fmt.Sprintf("%d.m3u8", rung)), []byte(media+"#EXT-X-ENDLIST\n"), 0o600))
	}
	require.NoError(w, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(top), 0o600))
	p, err := publish.ReadHLS(w.Context(), "film", dir, nil)
	require.NoError(w, err)
	publish.DeclareLadder(p.Manifest)
	nameAsTS(p.Manifest)
	return w.publish(p)
}

// nameAsTS renames made-up segments, which can be published only as .bin. A tablet knows MPEG-TS by its name.
func nameAsTS(m *title.Manifest) {
	for i, f := range m.Files {
		m.Files[i].Path = strings.ReplaceAll(f.Path, ".bin", ".ts")
		for j, p := range f.Parts {
			f.Parts[j].Inline = bytes.ReplaceAll(p.Inline, []byte(".bin"), []byte(".ts"))
		}
	}
}

// sendOnly makes the origin leave requests for all other chunks unanswered.
func (w *world) sendOnly(chunks []title.Chunk) {
	w.tamper = func(_ http.ResponseWriter, r *http.Request) bool {
		if slices.ContainsFunc(chunks, func(c title.Chunk) bool { return c.Hash.String() == r.PathValue("hash") }) {
			return false
		}
		<-r.Context().Done()
		return true
	}
}

// playLadder plays a film of w.ladder through, checks each chunk against its rung, and gives the rungs.
func (r *rider) playLadder(film *publish.Package) (rungs []int) {
	v, err := r.Open(r.limit(), Start{Title: "film", Ladder: true, Label: 7})
	require.NoError(r.w, err)
	defer v.Close()
	for i := range int32(len(film.Manifest.Tracks[0].Chunks)) {
		b, handed, err := v.Play(r.limit(), i)
		require.NoError(r.w, err)
		track := film.Manifest.Tracks[2-handed.Rung]
		require.NoError(r.w, track.Chunks[i].Verify(b))
		require.Equal(r.w, Handover{Label: 7, Title: "film", Track: track.Playlist, Chunk: i, Rung: handed.Rung, At: handed.At}, handed)
		rungs = append(rungs, handed.Rung)
	}
	return rungs
}

func TestLadderPlaysItsLargestRungWhereThereIsRoom(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film := w.ladder(6, 0.5)
		var handed []int
		r := w.rider(withCellular(w), func(c *Config) {
			c.Observer.Handed = func(h Handover) { handed = append(handed, h.Rung) }
		})
		require.Equal(t, make([]int, 6), r.playLadder(film))
		r.locked(func() {
			require.Equal(t, make([]int, 6), handed)
			require.Equal(t, []apapi.View{{Track: film.Manifest.Tracks[2].ID, Chunks: 6}}, r.visitor.watched)
		})
	})
}

func TestLadderStepsDownWhereOnlyItsSmallestRungComes(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.ladder(3, 0.5)
		smallest := film.Manifest.Tracks[0]
		w.sendOnly(smallest.Chunks)
		r := w.rider(withCellular(w))
		require.Equal(t, []int{2, 2, 2}, r.playLadder(film))
		r.locked(func() {
			for _, transfer := range r.transfers {
				require.Equal(t, 2, transfer.Rung)
				require.Equal(t, smallest.Playlist, transfer.Track)
			}
			require.Equal(t, []apapi.View{{Track: film.Manifest.Tracks[2].ID, Chunks: 3}}, r.visitor.watched, "it counts for the largest")
		})
	})
}

func TestLadderIsLookedForInEveryRung(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film := w.ladder(6, 0.5)
		r := w.rider().goToSite()
		require.Len(t, r.playLadder(film), 6)
		offered := map[string]bool{}
		r.locked(func() {
			for _, e := range r.eventsSoFar() {
				if e.Chunks != nil {
					offered[film.Manifest.Track(e.Track).Playlist] = true
				}
			}
		})
		require.Len(t, offered, 3)
	})
}
