package server

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/tablet/internal/edition"
)

// mixedKey marks the files that the tablet puts together. Each is served at the path of the published
// file that it stands for, with the query mixed=top, mixed=VARIANT or mixed=VARIANT.CHUNK, which mix.InitSuffix may follow.
// mixed=fitted is the published entry playlist without the variants that are too large for the screen.
const mixedKey, mixedTop, mixedFitted = "mixed", "top", "fitted"

// mixed gives nil for a title that is served as it was published.
func (v *hlsView) mixed() *mix.Title { return v.edition.Mixed().On(v.Ticket().Player.Screen) }

// shownTo gives the variants that a player is told of. ffmpeg would read the start of each, and then play the largest whatever
// the link. Without cellular, a change of sound would wait for the next access point.
func (v *hlsView) shownTo(player *http.Request) *mix.Title {
	mixed := v.mixed().For(v.Ticket().Player)
	switch {
	case isFFmpeg(player):
		return mixed.LargestOfEachLanguage().WithBestSound()
	case !v.links.HasCellular():
		return mixed.WithBestSound()
	}
	return mixed
}

// playerOf reads what a player says of itself.
func playerOf(r *http.Request) (display.Player, error) {
	p, err := display.ParsePlayer(r.URL.Query().Get("screen"), r.URL.Query().Get("codecs"))
	if err != nil {
		return p, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return p, nil
}

// entryQuery gives that of the playlist which a new view's player is sent to.
func entryQuery(r *http.Request, mixed *mix.Title, screen display.Size) string {
	switch {
	case !strings.HasSuffix(r.URL.Path, "/index.m3u8") || mixed == nil:
		return ""
	case canFollow(r, mixed):
		return mixedKey + "=" + mixedTop
	case screen.Area() == 0:
		return ""
	}
	return mixedKey + "=" + mixedFitted
}

// serveMixed answers with a file that the tablet puts together.
func serveMixed(w http.ResponseWriter, r *http.Request, view *hlsView, name string) error {
	mixed := view.mixed()
	name, isInit := strings.CutSuffix(name, mix.InitSuffix)
	variantText, indexText, isChunk := strings.Cut(name, ".")
	number, badVariant := strconv.ParseUint(variantText, 10, 16)
	index, badIndex := strconv.ParseUint(indexText, 10, 31)
	if err := view.refusePurged(); err != nil && (isInit || !isChunk) {
		return err
	}
	w.Header().Set("Content-Type", contentTypeOf(r.PathValue("path")))
	switch {
	case mixed != nil && name == mixedTop:
		sendPlaylist(w, r, view.edition.Manifest, view.shownTo(r).Top(func(variant int) string { return fmt.Sprintf("%s=%d", mixedKey, variant) }))
	case mixed != nil && name == mixedFitted:
		sendPlaylist(w, r, view.edition.Manifest, mixed.PublishedFor(view.Ticket().Player.Screen))
	case mixed == nil || badVariant != nil || mixed.Variant(int(number)) == nil || isChunk && badIndex != nil:
		return wire.Errorf(http.StatusNotFound, "%q has no %s=%.40q", view.edition.Name, mixedKey, name)
	case isInit:
		section := mixed.Variant(int(number)).Init(int32(index))
		if section == nil {
			return wire.Errorf(http.StatusNotFound, "%q has no init section for %s=%.40q", view.edition.Name, mixedKey, name)
		}
		send(w, section)
	case isChunk:
		return serveMixedChunk(w, r, view, mixed.Variant(int(number)), int32(index))
	default:
		sendPlaylist(w, r, view.edition.Manifest, mixed.Variant(int(number)).Playlist(func(index int32) string { return fmt.Sprintf("%s=%d.%d", mixedKey, number, index) }))
	}
	return nil
}

func send(w http.ResponseWriter, b []byte) {
	w.Header().Set("Content-Length", strconv.Itoa(len(b)))
	_, _ = w.Write(b) // It fails only if the player has gone.
}

// serveMixedChunk always answers with the whole body, whose length is not known until its rung is.
func serveMixedChunk(w http.ResponseWriter, r *http.Request, view *hlsView, variant *mix.Variant, index int32) error {
	f := view.feed(edition.Thinned(variant.Tracks())...)
	err := f.CheckIndex(index)
	if err != nil {
		return wire.Errorf(http.StatusNotFound, "%v", err)
	}
	if r.Method == http.MethodHead {
		return nil
	}
	shown := view.shownTo(r)
	answer := newReply(w, r, shown.HasChoice())
	answer.showsLink = answer.showsLink || shown.HasRivals()
	answer.body = f.body(index, variant)
	if r.Header.Get(BegunHeader) != "" {
		return answer.end(answer.finish(f, index))
	}
	b, handed, err := answer.await(f, index, true)
	if err == nil {
		b, err = answer.body.Fit(handed.Rung, b)
	}
	if err == nil && AsksOnce(r) {
		answer.noteBegun(f.Tracks()[handed.Rung], b)
	}
	if err == nil {
		err = answer.sendWhole(answer.pack(b))
	}
	return answer.end(err)
}
