package wire

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// OnlyParameters refuses a request whose query has any parameter but the named ones, or one of them twice.
func OnlyParameters(next http.Handler, names ...string) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		query, err := url.ParseQuery(r.URL.RawQuery)
		if err != nil {
			return Errorf(http.StatusBadRequest, "the query: %v", err)
		}
		for name, values := range query {
			switch {
			case len(names) == 0:
				return Errorf(http.StatusBadRequest, "the query parameter %.60q is unknown: this request takes none", name)
			case !slices.Contains(names, name):
				return Errorf(http.StatusBadRequest, "the query parameter %.60q is unknown: this request takes %s", name, strings.Join(names, ", "))
			case len(values) > 1:
				return Errorf(http.StatusBadRequest, "the query parameter %q is given twice", name)
			}
		}
		next.ServeHTTP(w, r)
		return nil
	}
}

// NoBody refuses a request that has a body, which its sender would take to have been obeyed.
func NoBody(next Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, err := ReadAll(r.Body, r.ContentLength, 0); errors.Is(err, ErrTooLarge) {
			return Errorf(http.StatusBadRequest, "this request takes no body")
		} else if err != nil {
			return Unread(err)
		}
		return next(w, r)
	}
}
