package tablet

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/server"
)

// series publishes the films as episodes with the given ages, and lists them last first. It gives their cards.
func (w *world) series(ages []*int, film func(name string, episode int) *publish.Package) (films []*publish.Package, cards []title.Hash) {
	var poster bytes.Buffer
	require.NoError(w, jpeg.Encode(&poster, image.NewGray(image.Rect(0, 0, 32, 48)), nil))
	var list []originapi.Listed
	add := func(b []byte) title.Hash {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.blobs[title.Sum(b)] = b
		return title.Sum(b)
	}
	for i, age := range ages {
		p := film([]string{"film", "second", "third", "fourth"}[i], i)
		p.Manifest.Details = title.Details{Series: "<i>Harbour</i>", Season: 1, Episode: 9 + i, Age: age}
		card := add(title.Card{Synopsis: fmt.Sprint("<b>Part</b> ", i+1), Poster: poster.Bytes()}.Encode())
		films, cards = append(films, w.publish(p)), append(cards, card)
		list = append([]originapi.Listed{{Name: p.Manifest.Name, Seconds: 60, Details: p.Manifest.Details, Card: &card}}, list...)
	}
	encoded, err := originapi.EncodeList(list)
	require.NoError(w, err)
	w.current[originapi.ListName] = originapi.Lookup{State: originapi.Live, Manifest: add(encoded)}
	return films, cards
}

func (w *world) madeUpEpisode(name string, episode int) *publish.Package {
	p, err := publish.Synthetic(name, uint64(episode), 40, chunkBytes, 4)
	require.NoError(w, err)
	return p
}

func withAgeLimit(age int) func(*Config) { return func(c *Config) { c.AgeLimit = &age } }

func TestATitleOverTheAgeLimitOpensByNoRoute(t *testing.T) {
	w := newWorld(t)
	_, cards := w.series([]*int{new(12), new(13), nil, new(0)}, w.madeUpEpisode)
	spool := t.TempDir()
	r := w.rider(withCellular(w), withSpool(spool))
	address := r.address()
	require.Contains(t, w.call(http.MethodGet, address+"/titles", "").body, `"next":"second"`)
	earlier := w.call(http.MethodGet, address+TitlePath("second"), "")
	require.Equal(t, http.StatusOK, earlier.StatusCode)
	r.halt()

	r = w.rider(withCellular(w), withSpool(spool), withAgeLimit(12))
	address = r.address()
	list := w.call(http.MethodGet, address+"/titles", "").body
	require.Contains(t, list, `"next":"fourth"`)
	require.Equal(t, http.StatusOK, w.call(http.MethodGet, address+TitlePath("film"), "").StatusCode)
	require.Equal(t, http.StatusGone, w.call(http.MethodGet, address+earlier.Request.URL.Path, "").StatusCode)
	for i, name := range []string{"second", "third"} {
		require.NotContains(t, list, `"`+name+`"`)
		for _, path := range []string{TitlePath(name), "/titles/" + name + "/published.m3u8"} {
			refused := w.call(http.MethodGet, address+path, "")
			require.Equal(t, []any{http.StatusForbidden, server.CauseAge}, []any{refused.StatusCode, refused.Header.Get(server.CauseHeader)})
		}
		require.Equal(t, http.StatusNotFound, w.call(http.MethodGet, address+"/cards/"+cards[1+i].String(), "").StatusCode)
		_, err := r.Open(r.limit(), Start{Title: name})
		require.ErrorIs(t, err, ErrAgeLimit)
	}
}

func TestTheNextEpisodesOpeningComesAheadAndLeavesTheViewAlone(t *testing.T) {
	w := newWorld(t)
	films, _ := w.series([]*int{nil, nil}, w.madeUpEpisode)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	require.NoError(t, r.catalog.RefreshTitles())
	v := r.watch(0)
	var playing *loader
	r.locked(func() { playing = v.main.loader })
	r.play(v, films[0], 0, 1)
	opening := films[1].Manifest.Tracks[0].Chunks[0].Hash
	r.until(func() bool { return r.held.chunks[opening] != nil && len(r.loaders) == 1 })
	r.locked(func() { require.Same(t, playing, r.loaders[0]) })
}

func TestAPassengerFindsASeriesByItsPosterAndGoesOnToTheNextEpisode(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(6), new(18), new(6)}, w.realEpisode)
	const portuguese = `{"language": "pt", "words": {"{count} episodes": "{count} <u>episódios</u>", "Next episode": "Próximo episódio"}}`
	r := w.rider(withAgeLimit(12), func(c *Config) { c.Translations = [][]byte{[]byte(portuguese)} }).goTo(w.ap(&fakeAP{}))
	b := openPage(t, w.site(r).url)
	text := func(selector string) string {
		return strings.Join(strings.Fields(browsertest.Eval[string](b, fmt.Sprintf(`document.querySelector(%q).innerText`, selector))), " ")
	}
	b.WaitFor(`document.querySelector(".grid .card img")?.naturalHeight === 48`)
	require.Equal(t, "<i>Harbour</i> 2 <u>episódios</u> · 6+", text(".grid"))
	b.Tap(".grid .card")
	b.WaitFor(`document.querySelector("#about").innerText.includes("<b>Part</b> 3")`)
	b.WaitFor(`document.querySelector("#about img")?.complete && document.querySelector(".episode p").innerText === "<b>Part</b> 1"`)
	b.Tap(".episode")
	const video = `document.querySelector("video")`
	b.WaitFor(video + `.videoHeight === 50 && !document.querySelector("#next").hidden`)
	browsertest.Eval[bool](b, `!`+video+`.pause()`) // The controls then stay.
	b.WaitFor(`document.querySelector("#next").innerText === "Próximo episódio"`)
	b.Tap("#next")
	b.WaitFor(video + `.videoHeight === 54 && ` + video + `.currentTime > 0`)

	browsertest.Eval[string](b, `location.hash = "play=second"`)
	b.WaitFor(`document.querySelector("#notice").innerText.includes("age limit")`)
}
