package wire_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

type named struct {
	Name string `json:"name" wire:"required"`
}

type order struct {
	named
	DryRun bool      `json:"dry_run,omitempty"`
	Sites  []named   `json:"sites"`
	Draft  []byte    `json:"draft"`
	At     time.Time `json:"at"`
}

func TestARequestIsUnderstoodWhollyOrRefused(t *testing.T) {
	for body, cause := range map[string]string{
		`{"name":"a","dry-run":true}`:                 `"dry-run" is unknown: the keys are name, dry_run, sites`,
		`{"name":"a","DRY_RUN":true}`:                 `"DRY_RUN" is unknown`,
		`{"name":"a","dry_run":true,"dry_run":false}`: `"dry_run" is given twice`,
		`{"name":"a","dry_run": null }`:               `"dry_run": null`,
		`{"name":"a","dry_run":"true"}`:               "dry_run",
		`{"name":"a"} {"dry_run":true}`:               "after top-level value",
		`{"name":"a","sites":[{"name":"b"},{"n":1}]}`: `item 2: the key "n" is unknown`,
		`{"name":"a","sites":[null]}`:                 "item 1: null",
		`{"dry_run":true}`:                            `"name" is missing`,
		" null\n":                                     "null",
		"":                                            "unexpected end",
	} {
		err := wire.JSON.Read(httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), 1000, new(order))
		require.ErrorContains(t, err, cause, body)
		require.Equal(t, http.StatusBadRequest, wire.Status(err), body)
	}

	var got order
	saved := "\uFEFF{\r\n \"name\": \"a\", \"dry_run\": true, \"sites\": null, \"draft\": \"AQ==\", \"at\": \"2020-01-01T00:00:00Z\"\r\n}\r\n"
	require.NoError(t, wire.JSON.Read(httptest.NewRequest(http.MethodPost, "/", strings.NewReader(saved)), 1000, &got))
	require.Equal(t, order{named: named{"a"}, DryRun: true, Draft: []byte{1}, At: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)}, got)

	require.NoError(t, wire.JSON.Unmarshal([]byte(`{"from_a_later_release":1}`), new(order)), "an answer may have new keys")
}

func TestOnlyKnownParametersPass(t *testing.T) {
	handler := wire.OnlyParameters(wire.NoBody(func(http.ResponseWriter, *http.Request) error { return nil }), "title")
	status := func(target, body string) int {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, target, strings.NewReader(body)))
		return answer.Code
	}
	require.Equal(t, http.StatusOK, status("/?title=a", ""))
	require.Equal(t, http.StatusBadRequest, status("/", `{"dry_run":true}`))
	for _, target := range []string{"/?titel=a", "/?title=a&title=b", "/?title=a&dry_run", "/?title=a;dry_run=1", "/?title=%zz"} {
		require.Equal(t, http.StatusBadRequest, status(target, ""), target)
	}
}
