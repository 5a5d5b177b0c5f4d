// Package passenger is the page on which a passenger finds and plays a title. It uses only the tablet's
// documented HTTP API, by relative addresses.
package passenger

import (
	"embed"
	"net/http"
	"strings"

	"velmora.example/roadside.git/internal/play/hlsjs"
)

// policy lets the page load and ask only the tablet, even if a playlist names another server. hls.js
// gives the browser its video and its worker as blobs, and begins a subtitle track from a data: address. A browser's own HLS asks the tablet.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self' data:; img-src data:; " +
	"media-src 'self' blob: data:; worker-src blob:; base-uri 'none'; form-action 'none'"

//go:embed page
var page embed.FS

// Mount serves the page at / and its files under /page/. Only the given web origins may put it in a frame.
func Mount(mux *http.ServeMux, framers ...string) {
	protected := protectedBy(strings.Join(append([]string{policy + "; frame-ancestors 'self'"}, framers...), " "))
	mux.Handle("GET /{$}", protected(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, page, "page/index.html")
	})))
	mux.Handle("GET /page/", protected(http.FileServerFS(page)))
	mux.Handle("GET /page/hls.js/", protected(http.StripPrefix("/page/hls.js", http.FileServerFS(hlsjs.Files))))
}

func protectedBy(policy string) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			next.ServeHTTP(w, r)
		})
	}
}
