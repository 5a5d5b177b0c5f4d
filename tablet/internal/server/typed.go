package server

import (
	"io"
	"net/http"
	"strings"
)

// A browser names no page when an address is typed, so a proxy that rewrites Host leaves no sign in that request.
// When it follows a link it names the page, with the host that it has really called.

// isTyped reports such a request, unless it is for the passengers' page, which has nothing of a seat.
func isTyped(r *http.Request) bool {
	fetched := r.Header.Get("Sec-Fetch-Site") // Over plain HTTP it is sent only to loopback.
	isShown := r.Method == http.MethodGet && isBrowser(r) && strings.Contains(r.Header.Get("Accept"), "text/html")
	return isShown && r.URL.Path != "/" && r.Referer() == "" && (fetched == "none" || fetched == "")
}

// askAgain has the browser follow a link to the same address. One that might send the same request again waits for a click.
func askAgain(w http.ResponseWriter, r *http.Request) error {
	page := `<!doctype html><title>roadside</title><a href="">Open this as the tablet's operator</a>`
	if r.Header.Get("Sec-Fetch-Site") != "" {
		page += `<script>onload = () => location.replace(document.links[0].href)</script>`
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "frame-ancestors 'none'")
	w.WriteHeader(http.StatusForbidden)
	_, err := io.WriteString(w, page)
	return err
}
