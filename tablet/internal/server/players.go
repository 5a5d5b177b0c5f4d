package server

import (
	"net/http"
	"regexp"
	"strings"

	"velmora.example/roadside.git/internal/media/mix"
)

// isFFmpeg reports ffmpeg, and so mpv, by a header that it always sends.
func isFFmpeg(r *http.Request) bool { return r.Header.Get("Icy-MetaData") != "" }

func isVLC(r *http.Request) bool { return strings.Contains(r.UserAgent(), "LibVLC/") }

// AsksOnce reports a player that doesn't ask again for a chunk that has failed.
func AsksOnce(r *http.Request) bool { return isFFmpeg(r) || isVLC(r) }

// timesBodies reports ExoPlayer also under a name that its app has chosen. It then still asks for no compression.
func timesBodies(r *http.Request) bool {
	return isExoPlayer(r) || r.UserAgent() != "" && r.Header.Get("Accept-Encoding") == "identity" && !isBrowser(r)
}

// isBrowser only decides what may help a player. No player gets wrong bytes by passing for one.
func isBrowser(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Mozilla/") }

// exoPlayer matches ExoPlayer's own names, and those of its HTTP libraries, which it sends unless its app sets another.
var exoPlayer = regexp.MustCompile(`ExoPlayer|AndroidXMedia3|^Dalvik/|^okhttp/|Cronet/`)

func isExoPlayer(r *http.Request) bool { return exoPlayer.MatchString(r.UserAgent()) }

// isApples reports Safari and AVPlayer. Chromium calls itself Safari too.
func isApples(r *http.Request) bool {
	name := r.UserAgent()
	return strings.Contains(name, "AppleCoreMedia") || strings.Contains(name, "Safari/") && !strings.Contains(name, "Chrome/")
}

// canFollow reports whether a player can play a title as it is mixed. With MPEG-TS, ExoPlayer sizes its decoder
// for a variant's first chunk, and drops the samples of a larger picture. FairPlay takes a key's IV from its licence.
func canFollow(player *http.Request, mixed *mix.Title) bool {
	if mixed.HasOnePicture() { // Only its sound alone is left out, which ffmpeg may play beside it.
		return isBrowser(player) && !isApples(player)
	}
	if isApples(player) {
		return !mixed.MixesProtected()
	}
	return !isExoPlayer(player) || !mixed.MixesTS()
}

// isFFmpegsOwn reports a request on a connection that ffmpeg itself keeps. A proxy closes idle ones while the film
// plays, and does not pass the Connection header on.
func isFFmpegsOwn(r *http.Request) bool {
	return isFFmpeg(r) && strings.EqualFold(r.Header.Get("Connection"), "keep-alive")
}
