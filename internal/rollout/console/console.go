// Package console is the operator's page. It draws what the operator's API answers.
// A browser gets both from a Gateway.
package console

import (
	"cmp"
	"embed"
	"net/http"
	"strings"

	"velmora.example/roadside.git/internal/base/web"
)

// Path is where an origin node serves the page.
const Path = "/console/"

// policy lets the page load and ask only its own server, and run no inline script.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed page
var page embed.FS

// Handler serves the page's files, which hold no data. Mount it at Path, with that prefix stripped.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		protect(w.Header())
		name := strings.TrimPrefix(r.URL.Path, "/")
		if shared, ok := strings.CutPrefix(name, "shared/"); ok {
			http.ServeFileFS(w, r, web.Files, shared)
			return
		}
		http.ServeFileFS(w, r, page, "page/"+cmp.Or(name, "index.html"))
	})
}

func protect(header http.Header) {
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
}
