package cluster

import (
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/base/strictjson"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// How much of its present rate a link queues: Wi-Fi drivers keep little, cellular networks much, and cheap modems more.
	radioQueue, cellularQueue, modemQueue = 100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second
	// leastQueue, in bytes, holds two bunches of frames, and so TCP's first flight, on the slowest link.
	leastQueue = 2 * airFrames * 1500
	// radioUplink is a tablet's rate in sending, as a share of that in receiving.
	radioUplink = 0.7
)

// Roughness is what the shipped programs' links suffer beyond their scenario. The zero value is nothing.
type Roughness struct {
	// A loss is the share of frames that are lost, each way.
	RadioLoss    float64 `json:"radio_loss"`
	CellularLoss float64 `json:"cellular_loss"`
	// BackhaulLoss has pairs of a share of the sites and their loss. The other sites lose nothing.
	BackhaulLoss [][]float64 `json:"backhaul_loss"`
	// These are the least and the most that a round trip wanders between, in place of the scenario's steady one.
	RadioRTTMs    []float64 `json:"radio_rtt_ms"`
	CellularRTTMs []float64 `json:"cellular_rtt_ms"`
	BackhaulRTTMs []float64 `json:"backhaul_rtt_ms"`
	// BackhaulQueueMs, unless 0, replaces a cheap modem's queue.
	BackhaulQueueMs float64 `json:"backhaul_queue_ms"`
}

// LoadRoughness gives the set that is named clean or rough, or else reads a JSON file.
func LoadRoughness(name string) (r Roughness, err error) {
	switch name {
	case "clean":
		return r, nil
	case "rough":
		return Roughness{
			RadioLoss: 0.003, RadioRTTMs: []float64{5, 60}, CellularLoss: 0.005,
			BackhaulLoss: [][]float64{{1.0 / 3, 0.005}, {0.1, 0.02}},
		}, nil
	}
	text, err := os.ReadFile(name)
	if err != nil {
		return r, fmt.Errorf("links are clean, rough or a JSON file: %w", err)
	}
	if err = strictjson.Unmarshal(text, &r); err == nil {
		err = r.check()
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w", name, err)
	}
	return r, nil
}

func (r *Roughness) check() error {
	const longestMs = 60_000
	within := func(value, most float64) bool { return value >= 0 && value <= most }
	if !within(r.RadioLoss, 1) || !within(r.CellularLoss, 1) {
		return errors.New("radio_loss and cellular_loss must be from 0 to 1")
	}
	var sites float64
	for _, pair := range r.BackhaulLoss {
		if len(pair) != 2 || !within(pair[0], 1+1e-9-sites) || !within(pair[1], 1) {
			return errors.New("backhaul_loss must list pairs of a share of the sites and a loss from 0 to 1, whose shares add up to 1 at most")
		}
		sites += pair[0]
	}
	for _, pair := range [][]float64{r.RadioRTTMs, r.CellularRTTMs, r.BackhaulRTTMs} {
		if pair != nil && (len(pair) != 2 || !within(pair[0], pair[1]) || pair[1] > longestMs) {
			return fmt.Errorf("a round trip must be a pair of the least and the most, from 0 to %d ms, not %v", longestMs, pair)
		}
	}
	if !within(r.BackhaulQueueMs, longestMs) {
		return fmt.Errorf("backhaul_queue_ms must be from 0 to %d", longestMs)
	}
	return nil
}

// Radio gives both ways of a tablet's Wi-Fi, at a share of its best rate.
func (r *Roughness) Radio(p *scenario.Physics, share float64) (up, down delayline.Conditions) {
	way := func(share float64) delayline.Conditions {
		c := link(share*scenario.BytesPerSecond(min(p.RadioLinkMbps, p.RadioAPMbps)), radioQueue, r.RadioLoss, p.RadioRTTMs, r.RadioRTTMs)
		c.AirRate = share * scenario.BytesPerSecond(p.RadioAPMbps)
		return c
	}
	return way(share * radioUplink), way(share)
}

// Cellular gives both ways of a tablet's modem, at a share of its best rate.
func (r *Roughness) Cellular(p *scenario.Physics, share float64) (up, down delayline.Conditions) {
	c := link(share*scenario.BytesPerSecond(p.CellularLinkMbps), cellularQueue, r.CellularLoss, p.CellularRTTMs, r.CellularRTTMs)
	return c, c
}

// backhaul gives one way of a site's backhaul.
func (r *Roughness) backhaul(p *scenario.Physics, rate, loss float64) delayline.Conditions {
	queue := modemQueue
	if r.BackhaulQueueMs > 0 {
		queue = milliseconds(r.BackhaulQueueMs)
	}
	return link(rate, queue, loss, p.BackhaulRTTMs, r.BackhaulRTTMs)
}

// backhaulLosses deals each site its loss. The shares are as exact as they can be.
func (r *Roughness) backhaulLosses(sites int, seed draw.Seed) []float64 {
	losses, order := make([]float64, sites), seed.For("lossy sites").Rand().Perm(sites)
	for _, pair := range r.BackhaulLoss {
		count := min(int(math.Round(pair[0]*float64(sites))), len(order))
		for _, site := range order[:count] {
			losses[site] = pair[1]
		}
		order = order[count:]
	}
	return losses
}

func link(rate float64, queue time.Duration, loss, steadyMs float64, wanderMs []float64) delayline.Conditions {
	c := delayline.Conditions{Rate: rate, Loss: loss, RoundTrip: milliseconds(steadyMs)}
	if rate > 0 {
		c.Queue = max(queue, milliseconds(1000*leastQueue/rate))
	}
	if wanderMs != nil {
		c.RoundTrip, c.Wander = milliseconds(wanderMs[0]), milliseconds(wanderMs[1]-wanderMs[0])
	}
	return c
}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
