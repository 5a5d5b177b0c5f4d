package fleet_test

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// access has requests, by the roles that may make them. It is written apart from package routes, so that it can disagree.
type access map[string][]string

const (
	anyone      = "none ap tablet operator monitor publisher origin"
	anyViewer   = "ap tablet operator origin"
	nobodysRole = trust.Role("none")
)

var originAccess = access{
	anyone:                       {"GET /healthz", "GET /readyz", "GET /v1/keys", "POST /v1/keys/renew", "POST /v1/enrol"},
	"operator monitor publisher": {"GET /v1/openapi.json", "GET /v1/titles", "GET /v1/title", "GET /v1/lease", "GET /v1/withheld/reopen"},
	"operator monitor":           {"GET /v1/nodes", "GET /metrics", "GET /console/", "GET /v1/backups"},
	"operator publisher": {
		"GET /v1/title/manifest", "GET /v1/title/card", "POST /v1/missing", "POST /v1/upload",
		"POST /v1/title/claim", "POST /v1/title/unclaim", "POST /v1/title/commit",
	},
	"operator": {
		"POST /v1/title/withdraw", "POST /v1/title/purge", "POST /v1/sweep", "POST /v1/lease", "POST /v1/credentials/tokens", "POST /v1/credentials/revoke",
		"GET /v1/keys/holders", "GET /v1/keys/revoked", "GET /v1/audit", "GET /v1/audit/mark", "GET /v1/backup", "POST /v1/backup", "POST /v1/download", "GET /v1/lost",
		"GET /v1/withheld/unconfirmed", "POST /v1/withheld/reopen", "POST /v1/title/let-back", "POST /v1/keys/vouch", "POST /v1/backups", "POST /v1/backups/forget",
	},
	// A node passes these on to the leader under its own credential.
	"operator monitor origin": {
		"GET /v1/status", "GET /v1/aps", "GET /v1/copies", "GET /v1/passengers", "GET /v1/viewing", "GET /v1/events", "GET /v1/roads",
		"GET /v1/devices", "GET /v1/settings", "GET /v1/history/incidents", "GET /v1/history/outages", "GET /v1/history/sites",
		"GET /v1/history/lines", "GET /v1/history/vehicles", "GET /v1/history/cellular",
	},
	"operator origin": {
		"POST /v1/aps", "POST /v1/aps/tokens", "POST /v1/aps/retire", "POST /v1/aps/revoke", "PUT /v1/city", "POST /v1/lines",
		"POST /v1/events", "POST /v1/events/cancel", "POST /v1/forecasts", "POST /v1/hold", "POST /v1/replan", "POST /v1/rollback",
		"POST /v1/settings", "POST /v1/allowance", "POST /v1/allowance/correct",
	},
	anyViewer: {
		"GET /v1/chunks/1", "GET /v1/blobs/1", "GET /v1/tracks/1", "GET /v1/tracks/1/1", "GET /v1/open/1", "GET /v1/lookup", "GET /v1/pass",
		"GET /v1/outlook", "POST /v1/reports", "POST /v1/check-in", "POST /v1/viewing/claims", "POST /v1/credentials/reinstate",
		"POST /v1/withheld", "POST /v1/withheld/return",
	},
	"ap": {
		"GET /v1/agent/self", "POST /v1/agent/stream", "POST /v1/agent/access", "POST /v1/agent/admission", "POST /v1/agent/guide", "POST /v1/agent/echo", "POST /v1/agent/uplink",
		"GET /v1/agent/directory/1", "GET /v1/agent/holders/1", "POST /v1/lease/grant",
	},
	"origin": {
		"POST /v1/fleet/summary", "POST /peer/v1/unconfirmed", "GET /peer/v1/stock", "GET /peer/v1/history", "GET /peer/v1/history/1", "PUT /peer/v1/history/1", "GET /peer/v1/lost-chunks", "POST /peer/v1/viewing/save", "POST /peer/v1/state",
		"POST /peer/v1/withheld", "POST /peer/v1/clock", "POST /peer/v1/clock-verdict", "POST /peer/v1/possession", "POST /peer/v1/saved-track", "POST /peer/v1/committed-term",
		"POST /peer/v1/standing", "POST /peer/v1/report", "POST /peer/v1/rejoin", "POST /peer/v1/digest", "POST /peer/v1/disk", "POST /peer/v1/audit",
		"POST /peer/v1/titles/put", "POST /peer/v1/titles/fetch", "POST /peer/v1/titles/lost", "POST /peer/v1/titles/list", "POST /peer/v1/titles/sizes",
		"POST /peer/v1/metadata/range", "POST /peer/v1/metadata/txn", "POST /peer/v1/metadata/watch", "GET /peer/v1/objects/titles/1", "GET /peer/v1/objects/blobs/1",
		"POST /peer/v1/blobs/put", "POST /peer/v1/blobs/fetch", "POST /peer/v1/blobs/lost", "POST /peer/v1/blobs/list", "POST /peer/v1/blobs/sizes",
		"GET /raft", "GET /raft/probing", "GET /raft/snapshot", "GET /members", "GET /version", "GET /leases", "GET /downgrade/enabled",
	},
}

var accessPointAccess = access{
	anyone:             {"GET /healthz", "GET /readyz", "GET /v1/alive", "POST /v1/withheld", "GET /v1/keys", "POST /v1/keys/renew"},
	"operator monitor": {"GET /metrics"},
	anyViewer: {
		"POST /v1/hello", "GET /v1/chunks/1/1", "POST /v1/stage", "POST /v1/manifest", "POST /v1/guide", "POST /v1/viewing/claims", "POST /v1/withheld/return",
		"POST /v1/licence", "POST /v1/lease/grant", "GET /v1/atlas", "GET /v1/blobs/1", "GET /v1/lookup", "GET /v1/pass",
	},
	"ap origin": {"GET /v1/peer/chunks/1/1"},
	"ap": {
		"GET /v1/peer/relay/1/1", "GET /v1/peer/manifest/1/1", "POST /v1/peer/stage", "GET /v1/peer/kept/1",
		"POST /v1/peer/dial-me", "GET /v1/peer/calls", "POST /v1/peer/calls",
	},
}

// possibleRequests has every method for every path that the source names.
func possibleRequests(t *testing.T) (requests []string) {
	literal := regexp.MustCompile(`"((?:/peer)?/v1/[a-z./-]+)"`)
	var paths []string
	for _, route := range routes.All() {
		paths = append(paths, route.Path)
	}
	require.NoError(t, filepath.WalkDir("../..", func(source string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(source, ".go") || strings.HasSuffix(source, "_test.go") {
			return err
		}
		text, err := os.ReadFile(source)
		for _, found := range literal.FindAllStringSubmatch(string(text), -1) {
			paths = append(paths, found[1])
			if strings.HasSuffix(found[1], "/") {
				paths = append(paths, found[1]+"1", found[1]+"1/1")
			}
		}
		return err
	}))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
			requests = append(requests, method+" "+path)
		}
	}
	return requests
}

// statusOf sends a request with a parameter that no command takes, so that one which is let in changes nothing.
func statusOf(t *testing.T, client *http.Client, server, request string) int {
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, "https://"+server+path+"?unknown", nil)
	require.NoError(t, err)
	answer, err := client.Do(r)
	require.NoError(t, err, request)
	defer answer.Body.Close()
	if request == "GET /v1/peer/calls" && answer.StatusCode == http.StatusOK { // It has no end.
		return answer.StatusCode
	}
	_, err = io.Copy(io.Discard, answer.Body)
	require.NoError(t, err, request)
	return answer.StatusCode
}

// check makes each request in each role, and looks for routes that the table lacks.
func (a access) check(r *rig, server string, possible []string, transport func(trust.Dialer) *http.Transport) {
	for _, role := range append(trust.Enrolled(), trust.RoleOrigin, nobodysRole) {
		var who trust.Dialer = r.Authority.Bundle.Public()
		refusal := http.StatusUnauthorized
		if role != nobodysRole {
			who, refusal = r.Credential(role, "visitor"), http.StatusForbidden
		}
		client := &http.Client{Transport: transport(who)}
		defer client.CloseIdleConnections()
		listed := map[string]bool{}
		for roles, requests := range a {
			for _, request := range requests {
				listed[request] = true
				status := statusOf(r.t, client, server, request)
				if slices.Contains(strings.Fields(roles), string(role)) {
					assert.NotContains(r.t, []int{http.StatusUnauthorized, http.StatusForbidden}, status, "%s is refused %s", role, request)
				} else {
					assert.Equal(r.t, refusal, status, "%s is not refused %s", role, request)
				}
			}
		}
		for _, request := range possible {
			if role == nobodysRole && !listed[request] {
				status := statusOf(r.t, client, server, request)
				assert.Contains(r.t, []int{http.StatusNotFound, http.StatusMethodNotAllowed}, status, "this test's table lacks %s", request)
			}
		}
	}
}

func TestEveryRouteWithEveryRole(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 3, fleet.Config{})
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}, {Name: "visitor"}}))
	r.enrol("corner")
	status := r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 && leaderOf(s) >= 0 })
	possible := possibleRequests(t)
	leader := leaderOf(&status)
	for _, node := range []int{leader, (leader + 1) % 3} {
		originAccess.check(r, r.Addresses[node], possible, func(who trust.Dialer) *http.Transport { return wire.NewTransport(who.OriginTLS(), nil) })
	}
	accessPointAccess.check(r, r.sites[0].config.Address, possible, func(who trust.Dialer) *http.Transport { return wire.NewTransport(who.APTLS(""), nil) })
}
