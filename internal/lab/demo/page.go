package demo

import (
	"embed"
	"net/http"
	"path"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/play/hlsjs"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/tablet"
)

//go:embed page
var page embed.FS

// ClipPath is where any HLS player can open the clip, on a tablet of its own.
const ClipPath = "/clip.m3u8"

// PassengerPath is where the passenger's page is, on a tablet that lasts as long as the demo.
const PassengerPath = "/passenger/"

// town is what the page draws. Trips has each vehicle's contacts.
type town struct {
	Nodes  []scenario.Node
	Roads  []scenario.Road
	APs    []scenario.AP
	Trips  [][]scenario.Contact
	Rungs  []rung // of the clip, largest first
	ChunkS float64
}

type rung struct {
	Resolution string
	Chunks     []int32 // their sizes
}

func (d *Demo) town(*http.Request) (town, error) {
	t := town{Nodes: d.city.Nodes, Roads: d.city.Roads, APs: d.city.APs, ChunkS: d.city.ChunkS}
	for _, v := range d.live.Vehicles {
		t.Trips = append(t.Trips, append([]scenario.Contact{}, v.Contacts...))
	}
	for _, r := range d.clip.Manifest.Ladders()[0] {
		var sizes []int32
		for _, c := range d.clip.Manifest.Tracks[r.Track].Chunks {
			sizes = append(sizes, c.Size)
		}
		t.Rungs = append(t.Rungs, rung{r.Resolution, sizes})
	}
	return t, nil
}

func (d *Demo) handler(rides *rides, passengers *tablet.Tablet) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /page/", http.FileServerFS(page))
	mux.Handle("GET /page/hls.js/", http.StripPrefix("/page/hls.js", http.FileServerFS(hlsjs.Files)))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, page, "page/index.html") })
	mux.Handle(PassengerPath, http.StripPrefix(path.Clean(PassengerPath), passengers.Handler()))
	mux.Handle("GET /town", wire.Query(wire.JSON, d.town))
	mux.Handle("GET "+ClipPath, wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		ride, err := rides.begin()
		if err == nil {
			http.Redirect(w, r, "/rides/"+ride.id+tablet.TitlePath(clipName), http.StatusFound)
		}
		return err
	}))
	mux.Handle("GET /rides/{id}/progress", wire.Query(wire.JSON, func(r *http.Request) (progress, error) {
		ride, err := rides.find(r.PathValue("id"))
		if err != nil {
			return progress{}, err
		}
		return ride.progress(d.seconds(time.Now())), nil
	}))
	mux.Handle("GET /rides/{id}/", wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		ride, err := rides.find(r.PathValue("id"))
		if err == nil {
			ride.hls.ServeHTTP(w, r)
		}
		return err
	}))
	return mux
}
