package cluster

import (
	"context"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/offer/ap"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	// preloadRate is the chunks a second, for each processor, that a machine's access points fill
	// before links are shaped. Much more would starve the origin, and the leader would lose them all.
	preloadRate = 500
	// lastWords is the time that an access point without power gets to trace the transfers it lost.
	lastWords = 300 * time.Millisecond
)

// An apNode is an access point behind the shapers of its backhaul and its radio.
type apNode struct {
	*spec
	daemon                  *ap.Daemon
	backhaul                *shape.Link
	uplink, downlink, radio *shape.Pipe
	links                   tabletLinks
	airtimes                airtimes
	trace                   *trace.Writer
	offers                  ap.OfferWatch
	shaped                  atomic.Bool
	last                    conditions
}

// IsChunk reports whether the answer to a request, to an access point or the origin, is chunk bytes.
func IsChunk(r *http.Request) bool {
	return apapi.IsChunk(r) || strings.HasPrefix(r.URL.Path, originapi.PathChunks)
}

func openAP(ctx context.Context, s *spec, record history.Sink) (_ daemon, err error) {
	scale := shape.Scale(s.Physics.ChunkBytes)
	n := &apNode{
		spec: s, uplink: shape.NewPipe(scale, shape.Unlimited), downlink: shape.NewPipe(scale, shape.Unlimited),
		radio: shape.NewRadio(scale, scenario.BytesPerSecond(s.Physics.RadioAPMbps)), offers: ap.NewOfferWatch(),
	}
	n.links = tabletLinks{scale: scale, rate: scenario.BytesPerSecond(s.Physics.RadioLinkMbps), open: map[string]*tabletLink{}}
	n.backhaul = shape.NewLink(ctx, shape.Config{Scale: scale, LastResort: s.Physics.LastResortBytes(), Up: []*shape.Pipe{n.uplink}, Down: []*shape.Pipe{n.downlink}, OnControl: n.traceControl})
	config := ap.Config{
		Dir: s.Dir, Origins: s.Origins, Address: s.Address, Quota: s.quota(),
		Links: serve.Config{
			RadioRate: s.RadioGuess * scenario.BytesPerSecond(s.Physics.RadioAPMbps), LinkRate: s.RadioGuess * scenario.BytesPerSecond(s.Physics.RadioLinkMbps),
			BackhaulRate: scenario.BytesPerSecond(s.Physics.BackhaulMbps), RadioRTT: s.Physics.RadioRTTMs / 1000, BackhaulRTT: s.Physics.BackhaulRTTMs / 1000,
		},
		Dial: n.backhaul.Dial, PromptBlobs: !s.KernelShaped, History: record,
		Preloading: func() bool { return !n.shaped.Load() }, OnTransfer: n.traceTransfer,
		WrapTransport: func(next http.RoundTripper) http.RoundTripper {
			return &depot{s.Depot, &n.shaped, n.backhaul.Transport(next, IsChunk)}
		},
		RadioBusy:   func(tablet string) time.Duration { return n.airtimes.of(tablet).busy() },
		WrapHandler: func(next http.Handler) http.Handler { return shape.Handler(n.airtimes.handler(next), n.pipesFor) },
	}
	if score.Audited(int32(s.Index)) {
		config.OnOffers = n.offers.Note
	}
	if config.Credential, err = trust.LoadCredential(s.Credential); err != nil {
		return nil, err
	}
	if config.Listener, err = wire.Listen(ctx, s.Listen); err != nil {
		return nil, err
	}
	if n.trace, err = trace.Create(s.Records, s.Name); err != nil {
		return nil, err
	}
	config.LicenceServer, err = licence.NewServer(s.LicenceServer, n.backhaul.Dial)
	if err != nil {
		return nil, err
	}
	n.daemon, err = ap.New(config)
	return n, err
}

func (n *apNode) pipesFor(r *http.Request) []*shape.Pipe {
	switch {
	case apapi.IsPeerChunk(r):
		return []*shape.Pipe{n.uplink}
	case apapi.IsChunk(r):
		signal := passOf(r).Signal(&n.Physics)
		return []*shape.Pipe{n.radio.At(signal), n.links.of(r).At(signal)}
	}
	return nil
}

func (n *apNode) run(ctx context.Context) error {
	go n.offers.Follow(ctx, n.daemon, func(at time.Time, copies []chunk.ID) {
		n.record(trace.Entry{Offering: &trace.Offering{At: trace.At(at), AP: int32(n.Index), Chunks: copies}})
	})
	return n.daemon.Run(ctx)
}

func (n *apNode) apply(c conditions) {
	if c.Dark {
		n.backhaul.PowerOff()
		n.record(trace.Entry{Offering: &trace.Offering{At: trace.At(time.Now()), AP: int32(n.Index)}})
		time.Sleep(lastWords)
		return
	}
	if !c.Shaped {
		n.daemon.SetBackhaul(preloadRate * float64(runtime.NumCPU()) / float64(n.Neighbours) * float64(n.Physics.ChunkBytes))
	} else if !n.shaped.Swap(true) {
		n.backhaul.SetRTT(time.Duration(n.Physics.BackhaulRTTMs * float64(time.Millisecond)))
		n.daemon.SetBackhaul(scenario.BytesPerSecond(n.Physics.BackhaulMbps))
	}
	if c.Shaped && c.Backhaul > 0 && !n.KernelShaped {
		n.uplink.SetRate(c.Backhaul)
		n.downlink.SetRate(c.Backhaul)
	}
	n.backhaul.Silence(shape.Everywhere, c.Shaped && c.Backhaul == 0)
	for _, address := range slices.Concat(n.last.Unreachable, c.Unreachable) {
		n.backhaul.Silence(address, slices.Contains(c.Unreachable, address))
	}
	if c.Outages != nil {
		c.Outages[shape.Everywhere] = c.Outages[n.Address]
		n.backhaul.SetOutages(c.Outages)
	}
	n.last = c
}

func (n *apNode) traceTransfer(t ap.Transfer) {
	kind := score.Pull
	if t.Fill {
		kind = score.Fill
	}
	n.record(trace.Entry{Transfer: &trace.Transfer{
		Kind: kind, AP: int32(n.Index), From: t.From, Chunk: t.Chunk, First: trace.At(t.First), Last: trace.At(t.Last), Bytes: t.Bytes,
	}})
}

// traceControl leaves out handshakes with peers, which tell it nothing of the city.
func (n *apNode) traceControl(c shape.Control) {
	if slices.Contains(n.Origins, c.From) && n.shaped.Load() {
		n.record(trace.Entry{Transfer: &trace.Transfer{
			Kind: score.ControlBytes, AP: int32(n.Index), View: score.None, From: score.Origin, First: trace.At(c.First), Last: trace.At(c.Last), Bytes: c.Bytes,
		}})
	}
}

func (n *apNode) record(e trace.Entry) {
	n.trace.Add(e)
	n.trace.Flush()
}
