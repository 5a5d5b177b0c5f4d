package tablet

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/model/guide"
)

// onStreet is where an access point stands on a straight street, 330 m from the next.
func onStreet(ap int32) Position { return Position{Lon: 10, Lat: 50 + 0.003*float64(ap)} }

// street stores the atlas of 20 access points, with lines that go from the first to the last.
func (w *world) street(lines ...string) *title.Hash {
	var sites []atlas.Site
	for ap := range int32(20) {
		sites = append(sites, atlas.Site{AP: ap, Position: onStreet(ap)})
	}
	a := atlas.New(sites)
	for _, name := range lines {
		a.AddLine(atlas.Line{Name: name, Direction: "0", Towards: "North"}, []Position{onStreet(0), onStreet(19)})
	}
	digest := title.Sum(a.Encode())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blobs[digest] = a.Encode()
	return &digest
}

func (w *world) apOnStreet(index int32, digest *title.Hash) *fakeAP {
	a := w.ap(&fakeAP{index: index})
	a.atlas.Store(digest)
	return a
}

func (r *rider) putRoute(body string) (int, string) {
	answer := httptest.NewRecorder()
	r.Handler().ServeHTTP(answer, fromLoopback(httptest.NewRequest(http.MethodPut, "http://localhost/route", strings.NewReader(body))))
	return answer.Code, answer.Body.String()
}

func TestARouteIsTakenInEveryForm(t *testing.T) {
	w := newWorld(t)
	here := w.apOnStreet(16, w.street("500"))
	r := w.rider().goTo(here)
	polyline := atlas.EncodePolyline([]Position{onStreet(16), onStreet(19)})
	for _, body := range []string{
		"[17, 18, 19]",
		"\uFEFF" + `{"type": "Feature", "geometry": {"type": "LineString", "coordinates": [[10, 50.048], [10, 50.057]]}}` + "\r\n",
		fmt.Sprintf(`{"polyline": %q}`, polyline),
		`{"line": "500"}`, `{"line": 500, "direction": 0}`, `{"line": "500", "direction": "0", "towards": "north"}`,
	} {
		status, answer := r.putRoute(body)
		require.Equal(t, http.StatusOK, status, "%s: %s", body, answer)
		require.JSONEq(t, "[17, 18, 19]", answer, body)
	}

	for body, cause := range map[string]string{
		`{"line": "500", "directon": 1}`: "directon", `{"line": "500", "direction": 2}`: "0 or 1", `{}`: "polyline",
		`[[10, 50], [10, 51]]`: "GeoJSON", `{"polyline": "10,50"}`: "not an encoded polyline", `{"type": "Point"}`: "no LineString",
		`null`: "null", `[17, null]`: "indexes", `{"line": "500", "direction": null}`: "null", `{"line": "500", "precision": 6}`: "needs a polyline",
		`{"type": "LineString", "coordinates": [[10, 50.048], [null, 50.057]]}`:                              "null",
		`{"type": "LineString", "coordinates": [[10, 50.048], [0, 50.057]]}`:                                 "leaps 714 km to position 2",
		`{"type": "MultiLineString", "coordinates": [[[10, 50], [10, 50.057]], [[10, 50.01], [10, 50.02]]]}`: "don't follow on",
		fmt.Sprintf(`{"polyline": %q, "precision": 0}`, polyline):                                            "precision is from",
		fmt.Sprintf(`{"polyline": %q}`, polyline+`\\gE\\gE`):                                                 "escaped once too often",
	} {
		status, answer := r.putRoute(body)
		require.Equal(t, http.StatusBadRequest, status, body)
		require.Contains(t, answer, cause)
	}
	r.locked(func() { require.Equal(t, []int32{17, 18, 19}, r.trip.Route(), "a malformed request changes nothing") })

	status, answer := r.putRoute(`{"line": "501"}`)
	require.Equal(t, http.StatusUnprocessableEntity, status)
	require.Contains(t, answer, "no line")
	r.locked(func() { require.Empty(t, r.trip.Route(), "the vehicle has left its old route") })

	here.atlas.Store(w.street("500", "501"))
	status, _ = r.putRoute(`{"line": "501"}`)
	require.Equal(t, http.StatusOK, status, "a line that is not known makes the tablet look for a newer atlas")
}

func TestARouteThatIsGivenOutOfRangeIsFollowedFromWhereTheVehicleTurnsUp(t *testing.T) {
	w := newWorld(t)
	digest := w.street("500")
	r := w.rider()
	status, _ := r.putRoute(`{"line": "500"}`)
	require.Equal(t, http.StatusAccepted, status)
	ahead := func(ap, first int32) {
		r.goTo(w.apOnStreet(ap, digest)).until(func() bool { return len(r.trip.Route()) > 0 && r.trip.Route()[0] == first })
	}
	ahead(2, 3)
	ahead(15, 16) // after a long dark stretch
	ahead(14, 16) // The Wi-Fi goes back to one for a moment.
	ahead(77, 16) // one in a side street
	ahead(0, 1)   // the next run

	r.SetRoute([]int32{40, 41})
	ahead(5, 40)
}

func TestAFollowerKeepsItsPlaceOnARouteThatComesBack(t *testing.T) {
	f := follower{passes: []int32{1, 2, 3, 4, 5, 6, 5, 4, 3, 2, 1}}
	for i, step := range [][2]int32{{1, 1}, {1, 1}, {2, 2}, {1, 2}, {4, 4}, {5, 5}, {6, 6}, {5, 7}, {3, 9}, {1, 11}} {
		f.pass(step[0])
		require.EqualValues(t, step[1], f.next, "step %d", i)
	}
}

func TestANewAtlasKeepsTheTabletsPlaceOnTheWayBack(t *testing.T) {
	w := newWorld(t)
	old := w.street()
	stops := []*fakeAP{w.apOnStreet(0, old), w.apOnStreet(1, old), w.apOnStreet(2, old), w.apOnStreet(3, old)}
	r := w.rider().goTo(stops[0])
	_, err := r.Follow(r.limit(), Route{Course: []Position{onStreet(0), onStreet(3), onStreet(0)}})
	require.NoError(t, err)
	r.goTo(stops[1]).goTo(stops[2]).goTo(stops[3]).goTo(stops[2])
	r.until(func() bool { return len(r.follower.ahead()) == 2 })

	newer := w.street("500")
	stops[2].atlas.Store(newer)
	r.locked(func() {
		r.follower.askDue = time.Time{}
		r.refreshAtlas()
	})
	r.until(func() bool { return r.follower.digest == *newer })
	r.locked(func() { require.Equal(t, []int32{1, 0}, r.follower.ahead()) })
}

func TestOnALoopTheRoadAheadHasNoEnd(t *testing.T) {
	w := newWorld(t)
	digest := w.street()
	r := w.rider().goTo(w.apOnStreet(3, digest))
	// It goes up the street, and comes back by another with no access point. Its terminus is out of their reach.
	beside := func(ap int32) Position { return Position{Lon: 10.01, Lat: onStreet(ap).Lat} }
	lap, err := r.Follow(r.limit(), Route{Course: []Position{beside(0), onStreet(0), onStreet(3), beside(3), beside(0)}})
	require.NoError(t, err)
	require.Equal(t, []int32{0, 1, 2, 3}, lap)
	for _, ap := range []int32{0, 1, 2, 3, 0, 2, 3, 1} {
		r.goTo(w.apOnStreet(ap, digest)).until(func() bool { return len(r.trip.Route()) > 0 && r.trip.Route()[0] == (ap+1)%4 })
		r.locked(func() {
			require.GreaterOrEqual(t, len(r.trip.Route()), guide.KnownHops-1)
			for i, ahead := range r.trip.Route() {
				require.Equal(t, (ap+1+int32(i))%4, ahead)
			}
		})
	}
}
