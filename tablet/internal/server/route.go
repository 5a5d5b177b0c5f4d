package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/strictjson"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/tablet/internal/route"
)

const (
	// maxRouteBytes holds a day's route as GeoJSON, with a position every few metres.
	maxRouteBytes = 4 << 20
	// routeWait is how long PUT /route waits for the atlas before it answers that the route is kept.
	// It covers the download, and stays under callers' usual timeouts.
	routeWait = 3 * time.Second
)

// routeRequest is a body of PUT /route that is neither a list nor GeoJSON.
type routeRequest struct {
	Polyline  string      `json:"polyline"`
	Precision *int        `json:"precision"`
	Heights   *bool       `json:"heights"`
	Line      word        `json:"line"`
	Direction json.Number `json:"direction"`
	Towards   string      `json:"towards"`
}

// A word is a string that may also be sent as a number, as a line's name often is.
type word string

func (w *word) UnmarshalJSON(value []byte) error {
	if json.Unmarshal(value, (*json.Number)(w)) == nil {
		return nil
	}
	return json.Unmarshal(value, (*string)(w))
}

// readRoute reads a JSON object in any of a route's forms.
func readRoute(body []byte) (route.Route, error) {
	var kind struct {
		Type *string `json:"type"`
	}
	if json.Unmarshal(body, &kind) == nil && kind.Type != nil {
		return route.GeoJSON(body)
	}
	var request routeRequest
	if err := strictjson.Unmarshal(body, &request); err != nil {
		return route.Route{}, err
	}
	if (request.Polyline == "") == (request.Line == "") {
		return route.Route{}, errors.New(`give a "polyline", a "line", GeoJSON, or a list of access points`)
	}
	wanted := route.Route{Line: string(request.Line), Direction: request.Direction.String(), Towards: request.Towards}
	if request.Line != "" && (request.Precision != nil || request.Heights != nil) {
		return route.Route{}, errors.New(`"precision" or "heights" needs a polyline`)
	}
	if request.Line != "" {
		return wanted, nil
	}
	decoded, err := request.decode()
	wanted.Course = decoded.Course
	return wanted, err
}

func (r *routeRequest) decode() (route.Route, error) {
	precision := *cmp.Or(r.Precision, new(atlas.UsualPrecision))
	if r.Heights == nil {
		return route.Polyline(r.Polyline, precision)
	}
	return route.PolylineOf(r.Polyline, precision, *r.Heights)
}

// putRoute answers with the access points ahead.
func (s *Server) putRoute(w http.ResponseWriter, r *http.Request) error {
	var body json.RawMessage
	if err := wire.JSON.Read(r, maxRouteBytes, &body); err != nil {
		return err
	}
	if !bytes.HasPrefix(body, []byte("{")) {
		return s.putIndexes(w, body)
	}
	wanted, err := readRoute(body)
	if err == nil {
		err = wanted.Check()
	}
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "the route: %v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), routeWait)
	defer cancel()
	ahead, err := s.cfg.Router.Follow(ctx, wanted)
	switch {
	case errors.Is(err, route.ErrKept):
		wire.SetType(w, wire.TypeJSON)
		w.WriteHeader(http.StatusAccepted)
		_, _ = w.Write([]byte("[]")) // The caller may be gone.
		return nil
	case err != nil:
		return wire.Errorf(http.StatusUnprocessableEntity, "%v", err)
	}
	return wire.JSON.Write(w, ahead)
}

func (s *Server) putIndexes(w http.ResponseWriter, body []byte) error {
	var ahead []int32
	err := strictjson.Unmarshal(body, &ahead)
	if err != nil || slices.ContainsFunc(ahead, func(ap int32) bool { return ap < 0 }) {
		return wire.Errorf(http.StatusBadRequest, "a list is of access points' indexes, from 0: send coordinates as a GeoJSON LineString")
	}
	s.cfg.Router.SetRoute(ahead)
	return wire.JSON.Write(w, ahead)
}
