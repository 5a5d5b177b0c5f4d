package hls

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"strings"
)

// ErrRemote means that a URI leads to no file of the package, but to something a player can fetch.
var ErrRemote = errors.New("is on another server: every playlist and segment must be in the package")

var (
	onThisMachine = regexp.MustCompile(`(?i)^(file:|[a-z]:[\\/]|\\\\)`)
	remote        = regexp.MustCompile(`(?i)^(([a-z][a-z0-9+.-]*:)?//|data:|urn:|skd:)`)
	earlyColon    = regexp.MustCompile(`^[^/?#]*:`)
)

// Resolve follows a URI in the file at from, as a player would.
func Resolve(from, uri string) (Ref, error) {
	switch {
	case isPlain(uri): // An origin node parses millions of these when it starts.
		return Ref{URI: uri, Path: path.Join(path.Dir(from), uri)}, nil
	case onThisMachine.MatchString(uri):
		return Ref{}, fmt.Errorf("%.120q leaves the package", uri)
	case remote.MatchString(uri):
		return Ref{}, fmt.Errorf("%.120q %w", uri, ErrRemote)
	case earlyColon.MatchString(uri):
		return Ref{}, misread(uri, "has a colon, so players take it for an address")
	case strings.TrimSpace(uri) != uri:
		return Ref{}, misread(uri, "begins or ends with a space, which some players drop")
	}
	u, err := url.Parse(uri)
	if err != nil {
		return Ref{}, misread(uri, "has a percent sign or a control character that a URI can't have")
	}
	target := path.Join(path.Dir(from), u.Path)
	if path.IsAbs(u.Path) || target == ".." || strings.HasPrefix(target, "../") {
		return Ref{}, fmt.Errorf("%.120q leaves the package", uri)
	}
	if name, _, _ := strings.Cut(uri, "?"); strings.Contains(name, `\`) {
		return Ref{}, fmt.Errorf("%.120q has a backslash: write / between folders, or escape it as %%5C in a name", uri)
	}
	return Ref{URI: uri, Path: target, Query: u.RawQuery}, nil
}

// isPlain reports a URI that is a path at or below its file's folder, and needs no unescaping.
func isPlain(uri string) bool {
	special := func(r rune) bool {
		alphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
		return !alphanumeric && !strings.ContainsRune("._-/", r)
	}
	return !strings.ContainsFunc(uri, special) && !strings.HasPrefix(uri, "/") && !strings.Contains(uri, "..")
}

func misread(uri, cause string) error {
	return fmt.Errorf("%.120q %s: rename the file, or escape its name as %.360s", uri, cause, Escape(uri))
}

// Escape gives the URI that leads to the file with the given relative path.
func Escape(name string) string {
	escaped := (&url.URL{Path: name}).EscapedPath()
	return strings.ReplaceAll(escaped, ":", "%3A")
}

var attributePair = regexp.MustCompile(`([A-Z0-9_-]+)=(?:"([^"]*)"|([^",]*))`)

// attributes reads an attribute list (RFC 8216, 4.2). It is not whole if some text fits no attribute.
func attributes(list string) (values map[string]string, whole bool) {
	values = map[string]string{}
	for _, pair := range attributePair.FindAllStringSubmatch(list, -1) {
		if _, repeated := values[pair[1]]; !repeated {
			values[pair[1]] = pair[2] + strings.TrimSpace(pair[3])
		}
	}
	rest := attributePair.ReplaceAllString(list, "")
	return values, strings.Trim(rest, ", \t") == ""
}
