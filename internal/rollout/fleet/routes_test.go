package fleet_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// route is one of the operator's routes, and a way to call it.
type route struct {
	pattern string
	// changes is set if it is a command, and atLeader if the fleet's leader answers it.
	changes, atLeader bool
	call              func(context.Context, *originapi.Client) (any, error)
}

// notTheOperators are the routes of devices, and those that tell of one node.
var notTheOperators = []string{
	"GET /v1/chunks/{hash}", "GET /v1/blobs/{hash}", "GET /v1/tracks/{id}", "GET /v1/lookup", "GET /v1/pass", "POST /v1/enrol", "POST /v1/keys/renew",
	"POST /v1/credentials/reinstate", "GET /v1/outlook", "POST /v1/reports", "POST /v1/check-in", "POST /v1/viewing/claims", "POST /v1/lease/grant",
	"POST /v1/withheld", "POST /v1/withheld/return",
}

// operatorRoutes has the others. Its commands can be given in this order to a town.
func operatorRoutes(city *scenario.City) []route {
	type client = *originapi.Client
	get := func(path, query string, atLeader bool) route {
		return route{pattern: "GET " + path, atLeader: atLeader, call: func(ctx context.Context, c client) (any, error) {
			return nil, c.Call(ctx, wire.JSON, http.MethodGet, path+query, nil, nil)
		}}
	}
	post := func(path string, in any) route {
		return route{pattern: "POST " + path, call: func(ctx context.Context, c client) (out any, err error) {
			err = c.Call(ctx, wire.JSON, http.MethodPost, path, in, &out)
			return out, err
		}}
	}
	command := func(path string, in any, atLeader bool) route {
		r := post(path, in)
		r.changes, r.atLeader = true, atLeader
		return r
	}
	draft, objects := origintest.Draft("short", 99, 2, 100)
	spare, claim := fleetapi.Names{Names: []string{"spare"}}, originapi.Claim{Name: "short", Holder: "desk"}
	began := time.Now()
	return []route{
		get(fleetapi.PathStatus, "", true), get(fleetapi.PathAPs, "", true), get(fleetapi.PathCopies, "?title=none", true),
		get(fleetapi.PathPassengers, "", true), get(fleetapi.PathViewing, "", true), get(fleetapi.PathRoads, "", true),
		get(originapi.PathTitle, "?name=short", false), get(originapi.PathTitles, "", false), get(originapi.PathAudit, "", false),
		get(originapi.PathHolders, "", false), get(originapi.PathBackup, "", false), get(originapi.PathMark, "", false),
		get(originapi.PathLost, "", false), get(originapi.PathRevoked, "", false), get(fleetapi.PathEvents, "", true),
		get(originapi.PathManifest, "", false), get(originapi.PathCard, "", false), get(originapi.PathLease, "", false), get(fleetapi.PathDevices, "", true), get(fleetapi.PathSettings, "", true),
		get(originapi.PathUnconfirmed, "", false), get(originapi.PathReopen, "", false),
		get(fleetapi.PathIncidents, "", true), get(fleetapi.PathOutages, "", true), get(fleetapi.PathSiteHistory, "", true),
		get(fleetapi.PathLineHistory, "", true), get(fleetapi.PathVehicleHistory, "", true), get(fleetapi.PathCellularMonths, "", true),
		post(originapi.PathMissing, []title.Hash{objects[0].Hash}), post(originapi.PathClaim, claim), post(originapi.PathUnclaim, claim),
		post(originapi.PathDownload, []title.Hash{objects[0].Hash}), post(originapi.PathBackup, originapi.WholeBackup{}),
		get(originapi.PathBackups, "", false), post(originapi.PathBackups, originapi.BackupFolder{Folder: "far"}),
		command(originapi.PathForgetBackup, originapi.BackupFolder{Folder: "far"}, false),

		command(fleetapi.PathReplan, fleetapi.Replan{}, true),
		command(fleetapi.PathAllowance, fleetapi.Allowance{Bytes: 1e12}, true),
		command(fleetapi.PathCorrectCellular, fleetapi.CellularCount{Bytes: 1e9}, true),
		command(fleetapi.PathHold, fleetapi.Hold{Held: true}, true),
		command(fleetapi.PathRollback, fleetapi.Rollback{}, true),
		command(fleetapi.PathAPs, []fleetapi.Site{{Name: "spare", Lon: 1, Lat: 1}}, true),
		command(fleetapi.PathTokens, fleetapi.TokenRequest{Names: spare.Names, Replace: true}, true),
		command(fleetapi.PathEvents, []fleetapi.Event{{Kind: scenario.Closed, From: began, To: began.Add(24 * time.Hour), Sites: spare.Names}}, true),
		command(fleetapi.PathCancelEvents, fleetapi.EventIDs{IDs: []int64{1}}, true),
		command(fleetapi.PathRevoke, spare, true),
		command(fleetapi.PathRetire, spare, true),
		command(fleetapi.PathForecasts, []fleetapi.Forecast{{Title: "short", Views: 3}}, true),
		command(fleetapi.PathSettings, []fleetapi.Setting{{Name: "age-limit", Value: "12"}}, true),
		command(fleetapi.PathLines, []fleetapi.Line{}, true),
		{"PUT " + fleetapi.PathCity, true, true, func(ctx context.Context, c client) (any, error) {
			return fleetapi.NewClient(c).LoadCity(ctx, city, true)
		}},

		{"POST " + originapi.PathUpload, false, false, func(ctx context.Context, c client) (any, error) {
			return nil, c.Upload(ctx, objects)
		}},
		{"POST " + originapi.PathCommit, true, false, func(ctx context.Context, c client) (any, error) {
			return c.Commit(ctx, draft, 1)
		}},
		{"POST " + originapi.PathWithdraw, true, false, func(ctx context.Context, c client) (any, error) { return c.Withdraw(ctx, "short") }},
		{"POST " + originapi.PathPurge, true, false, func(ctx context.Context, c client) (any, error) { return c.Purge(ctx, "short") }},
		{"POST " + originapi.PathLetBack, true, false, func(ctx context.Context, c client) (any, error) {
			return c.LetBack(ctx, originapi.LetBack{Change: originapi.Change{Name: "held", Changes: 2}})
		}},
		{"POST " + originapi.PathSweep, true, false, func(ctx context.Context, c client) (any, error) { return nil, c.Sweep(ctx) }},
		command(originapi.PathReopen, struct{}{}, false),
		command(originapi.PathVouch, struct{}{}, false),
		command(originapi.PathLease, originapi.LeaseTerm{}, false),
		command(originapi.PathTokens, originapi.TokenRequest{Role: trust.RoleTablet, Names: []string{"bus"}, Replace: true}, false),
		command(originapi.PathRevoke, originapi.Subject{Role: trust.RoleTablet, Name: "bus"}, false),
	}
}

// publishHeld gives operatorRoutes its title that is held. The purge is of an era before the first, which spares a restore.
func (r *rig) publishHeld() {
	r.publish("held", 51)
	answer, err := r.Client(r.Authority.Bundle).Lookup(r.t.Context(), "held", "nonce")
	require.NoError(r.t, err)
	found, err := originapi.OpenLookup(r.Authority.Bundle, answer, "held", "nonce")
	require.NoError(r.t, err)
	purge := []withheld.Entry{withheld.Purged(found.Tracks[0], withheld.Forever)}
	parts := withhold.Sign(r.Authority, 0, withheld.Version{Cluster: found.List.Cluster}, nil, purge)
	require.NoError(r.t, r.Operator.Return(r.t.Context(), originapi.Return{Parts: parts}))
}

func townPlan(t *testing.T) *scenario.City {
	city, _, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	return city
}

// hosted starts an origin of one node, whose fleet is mounted on what change makes of its host.
func hosted(t *testing.T, change func(*origin.Host)) *rig {
	r := &rig{t: t, Cluster: origintest.Start(t, 1, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
		change(host)
		return fleet.Config{}.Mount(ctx, host)
	})}
	r.client = fleetapi.NewClient(r.Operator)
	return r
}

func TestTheTableOfRoutesIsWhole(t *testing.T) {
	t.Parallel()
	var mux *http.ServeMux
	hosted(t, func(host *origin.Host) { mux = host.Mux })
	sources, err := filepath.Glob("../../api/*api/*.go")
	require.NoError(t, err)
	served := map[string]bool{}
	for _, source := range sources {
		text, err := os.ReadFile(source)
		require.NoError(t, err)
		for _, path := range regexp.MustCompile(`= "(/v1/[a-z/-]+)"`).FindAllSubmatch(text, -1) {
			for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete, http.MethodPatch} {
				_, pattern := mux.Handler(httptest.NewRequest(method, string(path[1]), nil))
				served[pattern] = true
			}
		}
	}
	for _, route := range operatorRoutes(nil) {
		require.True(t, served[route.pattern], route.pattern)
		delete(served, route.pattern)
	}
	for pattern := range served {
		if strings.Contains(pattern, " /v1/") && !strings.Contains(pattern, " /v1/agent/") {
			assert.Contains(t, notTheOperators, pattern, "operatorRoutes lacks it")
		}
	}
}

// lossyLink loses the first good answer at each path, but to a GET, and keeps a copy of the request.
type lossyLink struct {
	mu     sync.Mutex
	copies []originapi.Request
	// lost has the lost answers, by the order of copies.
	lost []string
}

func (l *lossyLink) wrap(next http.RoundTripper) http.RoundTripper {
	return roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodGet {
			return next.RoundTrip(r)
		}
		var body []byte
		if r.Body != nil {
			body, _ = io.ReadAll(r.Body) // It is in memory.
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		answer, err := next.RoundTrip(r)
		l.mu.Lock()
		defer l.mu.Unlock()
		path := r.URL.RequestURI()
		if err != nil || answer.StatusCode != http.StatusOK || slices.ContainsFunc(l.copies, func(c originapi.Request) bool { return c.Path == path }) {
			return answer, err
		}
		defer answer.Body.Close()
		lost, err := io.ReadAll(answer.Body)
		l.lost = append(l.lost, string(lost))
		l.copies = append(l.copies, originapi.Request{Method: r.Method, Path: path, Header: r.Header.Clone(), Body: net.Buffers{body}})
		return nil, errors.Join(err, errors.New("the answer was lost"))
	})
}

func (r *rig) send(client *originapi.Client, request originapi.Request) (string, error) {
	answer, err := client.Do(r.t.Context(), request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	return string(body), err
}

// state is what the commands of operatorRoutes can change, and the log of all changes.
func (r *rig) state() string {
	ctx := r.t.Context()
	titles, titlesErr := r.Operator.Titles(ctx)
	aps, apsErr := r.client.APs(ctx)
	status, statusErr := r.client.Status(ctx)
	require.NoError(r.t, errors.Join(titlesErr, apsErr, statusErr))
	var retired []string
	for _, ap := range aps {
		if ap.Health == fleetapi.HealthRetired {
			retired = append(retired, ap.Name)
		}
	}
	listed, err := json.Marshal(titles)
	require.NoError(r.t, err)
	return fmt.Sprintln(string(listed), len(aps), retired, status.Held) + strings.Join(r.auditLog(), "\n")
}

func TestEveryCommandTakesEffectOnce(t *testing.T) {
	t.Parallel()
	r, ctx := newTown(t, 3, fleet.Config{}), t.Context()
	r.publishHeld()
	require.NoError(t, r.Operator.WatchBackup(t.Context(), "far"))
	r.publish("sequel", 50)
	r.settle()
	var link lossyLink
	ana := r.Credential(trust.RoleOperator, "ana")
	lossy := originapi.New(r.Addresses, ana, originapi.Options{WrapTransport: link.wrap, Patience: origintest.Patience})
	defer lossy.Close()
	var commands []int
	for _, route := range operatorRoutes(r.city) {
		if route.pattern == "POST "+fleetapi.PathHold {
			r.settle() // No rollback begins within a chain.
		}
		if !route.changes {
			if route.pattern == "POST "+originapi.PathUpload {
				_, err := route.call(ctx, r.Operator)
				require.NoError(t, err)
			}
			continue
		}
		before := len(r.auditLog())
		_, err := route.call(ctx, lossy)
		require.NoError(t, err, route.pattern)
		require.Len(t, r.auditLog(), before+1, "%s, whose answer was lost", route.pattern)
		commands = append(commands, len(link.copies)-1)
	}

	// Each is then undone, and comes again at every node.
	require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "spare", Lon: 1, Lat: 1}}))
	r.hold(false)
	r.Await(func() error { // A sweep may still take the upload.
		draft, objects := origintest.Draft("short", 100, 2, 100)
		err := r.Operator.Upload(ctx, objects)
		if err == nil {
			_, err = r.Operator.Commit(ctx, draft, 1)
		}
		return err
	})
	tokens, err := r.Operator.Tokens(ctx, trust.RoleTablet, []string{"bus"})
	require.NoError(t, err)
	want := r.state()
	for node := range r.Addresses {
		client := originapi.New(r.Addresses[node:node+1], ana, originapi.Options{Patience: origintest.Patience})
		defer client.Close()
		for _, i := range commands {
			answer, err := r.send(client, link.copies[i])
			require.NoError(t, err, link.copies[i].Path)
			require.Equal(t, link.lost[i], answer, link.copies[i].Path)
		}
	}
	require.Equal(t, want, r.state())
	_, err = r.Operator.Enrol(ctx, r.Authority.Bundle, tokens[0])
	require.NoError(t, err, "the later token is still good")
}

func TestALateCopyOfARefusedOrNeedlessCommandDoesNothing(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	request := func(path, body string) originapi.Request {
		return originapi.Request{Method: http.MethodPost, Path: path, Header: http.Header{originapi.HeaderCommand: {"one name"}}, Body: net.Buffers{[]byte(body)}}
	}
	sendBoth := func() {
		_, err := r.send(r.Operator, request(fleetapi.PathRetire, `{"names":["corner"]}`))
		require.Equal(t, http.StatusNotFound, wire.Status(err))
		_, err = r.send(r.Operator, request(fleetapi.PathHold, `{"held":false}`))
		require.NoError(t, err)
	}
	sendBoth()
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
	_, err := r.send(r.Operator, request(fleetapi.PathHold, `{"held":true}`))
	require.NoError(t, err)
	want := r.state()
	require.Contains(t, want, "[] true", "another request under the same name is another command")
	sendBoth()
	require.Equal(t, want, r.state())
}

// bodyAfter does something before the first of a request's body is read.
type bodyAfter struct {
	io.ReadCloser
	first func()
}

func (b bodyAfter) Read(p []byte) (int, error) {
	b.first()
	return b.ReadCloser.Read(p)
}

func TestNoRouteObeysACallerWhoIsRevokedBeforeTheBody(t *testing.T) {
	t.Parallel()
	r := &rig{t: t, Cluster: origintest.New(t, 3)}
	for i := range r.Configs {
		r.Configs[i].Mount = fleet.Config{}.Mount
		r.Configs[i].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				caller, _ := trust.Peer(request.TLS)
				if strings.HasPrefix(caller.Name, "leaver") && request.Method != http.MethodGet {
					request.Body = bodyAfter{request.Body, sync.OnceFunc(func() {
						assert.NoError(t, r.Operator.Revoke(t.Context(), originapi.Subject{Role: caller.Role, Name: caller.Name}))
						r.AwaitReady(i)
					})}
				}
				next.ServeHTTP(w, request)
			})
		}
	}
	r.StartAll()
	r.client = fleetapi.NewClient(r.Operator)
	r.publish("short", 1)
	status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
	leader := leaderOf(&status)
	for i, route := range operatorRoutes(townPlan(t)) {
		for _, node := range []int{leader, (leader + 1) % 3} {
			if strings.HasPrefix(route.pattern, http.MethodGet) {
				continue
			}
			credential := r.Credential(trust.RoleOperator, fmt.Sprint("leaver", i, "-", node))
			client := originapi.New(r.Addresses[node:node+1], credential, originapi.Options{Patience: origintest.Patience})
			_, err := route.call(t.Context(), client)
			client.Close()
			assert.Equal(t, http.StatusForbidden, wire.Status(err), "%s: %v", route.pattern, err)
		}
	}
	for _, line := range r.auditLog() {
		require.True(t, strings.HasPrefix(line, "operator/test "), line)
	}
}

// deafWatcher brings no more news once it is deaf, as to a node that is paused.
type deafWatcher struct {
	clientv3.Watcher
	deaf *atomic.Bool
}

func (d deafWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	heard := make(chan clientv3.WatchResponse)
	go func() {
		defer close(heard)
		for news := range d.Watcher.Watch(ctx, key, options...) {
			if d.deaf.Load() {
				continue
			}
			select {
			case heard <- news:
			case <-ctx.Done():
			}
		}
	}()
	return heard
}

func TestADeposedLeaderAnswersNoRoute(t *testing.T) {
	t.Parallel()
	var deaf atomic.Bool
	var etcd *clientv3.Client
	r := hosted(t, func(host *origin.Host) {
		etcd = host.Etcd
		host.Etcd = &clientv3.Client{KV: etcd.KV, Lease: etcd.Lease, Watcher: deafWatcher{etcd.Watcher, &deaf}}
	})
	r.hold(true)
	before := r.auditLog()
	deaf.Store(true)
	_, err := etcd.Put(t.Context(), "fleet/followed/leader", "origin2 its term")
	require.NoError(t, err)
	client := r.Client(r.Credential(trust.RoleOperator, "ana"), 0)
	dryRun := route{pattern: "a dry run", atLeader: true, call: func(ctx context.Context, c *originapi.Client) (any, error) {
		return fleetapi.NewClient(c).Replan(ctx, fleetapi.Replan{DryRun: true})
	}}
	for _, route := range append(operatorRoutes(townPlan(t)), dryRun) {
		if route.atLeader {
			_, err := route.call(t.Context(), client)
			assert.Equal(t, http.StatusServiceUnavailable, wire.Status(err), "%s: %v", route.pattern, err)
		}
	}
	require.Equal(t, before, r.auditLog())
}

func TestReadsStayOutOfTheAuditLog(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	for _, route := range operatorRoutes(nil) {
		if path, reads := strings.CutPrefix(route.pattern, "GET "); reads {
			_, _ = r.send(r.Operator, originapi.Request{Method: http.MethodHead, Path: path}) // Some lack a parameter.
		}
	}
	_, _ = r.client.Replan(t.Context(), fleetapi.Replan{DryRun: true}) // There is nothing to plan.
	require.Empty(t, r.auditLog())
}
