package console

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// readPaths is all of the API that the page needs. The rest, such as the backup, stays out of a browser's reach.
var readPaths = []string{
	fleetapi.PathStatus, fleetapi.PathAPs, fleetapi.PathCopies, fleetapi.PathRoads, fleetapi.PathPassengers, fleetapi.PathDevices, originapi.PathTitles,
	fleetapi.PathIncidents, fleetapi.PathSiteHistory,
}

// Origin makes a request of some origin node with an operator's credential, as *originapi.Client does.
type Origin interface {
	Do(context.Context, originapi.Request) (*http.Response, error)
}

// Gateway shows the page to a browser on the operator's own machine. The browser never holds the
// operator's credential and need not trust the cluster's authority. It gets a secret address that
// can only read, and that dies with the gateway.
//
// The secret is in the path, since a cookie for 127.0.0.1 would go to every other port there too.
type Gateway struct {
	origin   Origin
	secret   string
	listener net.Listener
}

// Listen opens a gateway on a loopback port, or on any free one for port 0.
func Listen(ctx context.Context, origin Origin, port int) (*Gateway, error) {
	listener, err := wire.Listen(ctx, fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, err
	}
	return &Gateway{origin: origin, secret: rand.Text(), listener: listener}, nil
}

// URL gives the page's secret address.
func (g *Gateway) URL() string { return "http://" + g.listener.Addr().String() + "/" + g.secret + Path }

// Serve answers the browser until ctx ends.
func (g *Gateway) Serve(ctx context.Context) error {
	return wire.PlayerLimits().Serve(ctx, g.listener, nil, wire.Handler(g.forward))
}

func (g *Gateway) forward(w http.ResponseWriter, r *http.Request) error {
	protect(w.Header())
	secret, rest, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if subtle.ConstantTimeCompare([]byte(secret), []byte(g.secret)) != 1 {
		return wire.Errorf(http.StatusForbidden, "open the address that roadside console printed")
	}
	target := url.URL{Path: "/" + rest, RawQuery: r.URL.RawQuery}
	isPage := strings.HasPrefix(target.Path, Path) && !strings.Contains(target.Path, "..")
	if r.Method != http.MethodGet || !isPage && !slices.Contains(readPaths, target.Path) {
		return wire.Errorf(http.StatusForbidden, "the console only shows the cluster's state")
	}
	if isPage { // It comes from this program, so that it can say that the origin is down.
		http.StripPrefix("/"+secret+Path, Handler()).ServeHTTP(w, r)
		return nil
	}
	answer, err := g.origin.Do(r.Context(), originapi.Request{Method: http.MethodGet, Path: target.RequestURI()})
	if err != nil {
		return plainly(err)
	}
	defer answer.Body.Close()
	w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
	if _, err := io.Copy(w, answer.Body); err != nil {
		panic(http.ErrAbortHandler) // so that the browser does not take a part for the whole
	}
	return nil
}

// plainly passes on what a node said, and sums up failures to dial, which have a line for each node.
func plainly(err error) error {
	failure, ofNetwork := errors.AsType[*net.OpError](err)
	if ofNetwork && failure.Op == "dial" && wire.Status(err) == 0 {
		return wire.Errorf(http.StatusBadGateway, "no origin node can be reached (%v)", failure.Err)
	}
	return wire.Errorf(cmp.Or(wire.Status(err), http.StatusBadGateway), "%v", err)
}
