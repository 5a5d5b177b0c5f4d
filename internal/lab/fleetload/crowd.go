// Package fleetload loads an origin's control plane with many real agents in one process. Each has
// its own credential and connection, and speaks for a stand-in that stores nothing. Use it only on
// an origin that was set up for the purpose: it takes over the access points' credentials.
package fleetload

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	enrolling  = 32
	startEvery = time.Millisecond
	// contactEvery is how often a vehicle leaves an access point at the reference city's peak.
	contactEvery = 4 * time.Second
)

// Crowd is a set of agents.
type Crowd struct {
	bundle   *trust.Bundle
	stations []*station
	tablets  tablets
	dials    atomic.Int64
	up, down atomic.Int64
	tables   sync.Map // a hash of the packed table, to a function that gives it decoded

	mu sync.Mutex
	// switches has the times at which agents took the newest number.
	number   placement.Number
	switches []time.Time
}

// Enrol gets a credential for each of the access points, none of which may ever have connected.
func Enrol(ctx context.Context, operator *originapi.Client, bundle *trust.Bundle, aps []fleetapi.AP) (*Crowd, error) {
	names := make([]string, len(aps))
	for i, ap := range aps {
		if names[i] = ap.Name; ap.Health != fleetapi.HealthNew {
			return nil, fmt.Errorf("the access point %q is in use, and a stand-in would report copies that nobody holds", ap.Name)
		}
	}
	tokens, err := fleetapi.NewClient(operator).Tokens(ctx, names)
	if err != nil {
		return nil, err
	}
	c := &Crowd{bundle: bundle, stations: make([]*station, len(aps)), tablets: tablets{guides: newOutcomes(), starts: newOutcomes()}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(enrolling)
	for i, ap := range aps {
		group.Go(func() error {
			credential, err := operator.Enrol(ctx, bundle, trust.Token(tokens[i].Token))
			if err == nil {
				c.stations[i] = c.newStation(ap, originapi.New(operator.URLs, credential, originapi.Options{Dial: c.dial}))
			}
			return err
		})
	}
	return c, group.Wait()
}

func (c *Crowd) newStation(ap fleetapi.AP, origin *originapi.Client) *station {
	s := &station{began: time.Now(), crowd: c, index: ap.Index, origin: origin, report: duty.Report{
		Incarnation: rand.Uint64(), Capacity: int64(ap.StorageGB * 1e9), Idle: int64(scenario.BytesPerSecond(ap.BackhaulMbps)),
		TakesPatches: true,
	}}
	s.agent = agent.New(agent.Config{
		Origin: origin, Bundle: c.bundle, Index: ap.Index, Address: "stand-in.invalid:1", Station: s, OpenTable: c.openTable,
		Log: slog.New(slog.DiscardHandler),
	})
	return s
}

// openTable decodes each table once. An access point has a processor of its own for that, and
// thousands that shared one would miss their heartbeats. Each agent still downloads it.
func (c *Crowd) openTable(packed []byte, find func(placement.Digest) *placement.TableFile) (*placement.TableFile, error) {
	open, _ := c.tables.LoadOrStore(crc32.ChecksumIEEE(packed), sync.OnceValues(func() (*placement.TableFile, error) { return agent.OpenTable(packed, find) }))
	return open.(func() (*placement.TableFile, error))() //nolint:forcetypeassert // It holds nothing else.
}

// Run runs the agents until ctx ends.
func (c *Crowd) Run(ctx context.Context) {
	var agents sync.WaitGroup
	defer agents.Wait()
	for i, s := range c.stations {
		agents.Go(func() {
			if pause.For(ctx, time.Duration(i)*startEvery) {
				agents.Go(func() { c.tablets.run(ctx, s) })
				s.agent.Run(ctx)
			}
		})
	}
	contacts := time.NewTicker(contactEvery)
	defer contacts.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case at := <-contacts.C:
			for _, s := range c.stations {
				s.agent.Contact(rand.Uint64(), at.Add(-15*time.Second), at)
			}
		}
	}
}

func (c *Crowd) switched(number placement.Number, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.number.Less(number) {
		c.number, c.switches = number, nil
	}
	if c.number == number {
		c.switches = append(c.switches, at)
	}
}

// Sample is the state of a crowd at one moment.
type Sample struct {
	UnixS     float64 `json:"unix_s"`
	Agents    int     `json:"agents"`
	Connected int     `json:"connected"`
	// UpBytes and DownBytes have crossed all the agents' connections so far, TLS included.
	UpBytes   int64 `json:"up_bytes"`
	DownBytes int64 `json:"down_bytes"`
	// Dials counts the connections that they have tried to open since the sample before.
	Dials  int64    `json:"dials"`
	Guides Outcomes `json:"guides"`
	Starts Outcomes `json:"starts"`
	// Switched agents have taken the active placement. Once that is all of them, the times are
	// from just before its activation was committed, by the leader's clock.
	Placement  string  `json:"placement,omitempty"`
	Switched   int     `json:"switched"`
	SwitchP50S float64 `json:"switch_p50_s,omitzero"`
	SwitchP99S float64 `json:"switch_p99_s,omitzero"`
	SwitchMaxS float64 `json:"switch_max_s,omitzero"`
}

// Sample describes the crowd. Active is the origin's active placement, or nil.
func (c *Crowd) Sample(active *fleetapi.Placement) Sample {
	s := Sample{UnixS: float64(time.Now().UnixMilli()) / 1e3, Agents: len(c.stations), UpBytes: c.up.Load(), DownBytes: c.down.Load()}
	s.Dials = c.dials.Swap(0)
	s.Guides, s.Starts = c.tablets.guides.take(), c.tablets.starts.take()
	for _, station := range c.stations {
		if station.agent.Connected() {
			s.Connected++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if active == nil || active.Number != c.number.String() {
		return s
	}
	if s.Placement, s.Switched = active.Number, len(c.switches); s.Switched == s.Agents {
		slices.SortFunc(c.switches, time.Time.Compare)
		after := func(share float64) float64 {
			return c.switches[min(int(share*float64(s.Agents)), s.Agents-1)].Sub(active.Since).Seconds()
		}
		s.SwitchP50S, s.SwitchP99S, s.SwitchMaxS = after(0.5), after(0.99), after(1)
	}
	return s
}

func (c *Crowd) dial(ctx context.Context, network, address string) (net.Conn, error) {
	c.dials.Add(1)
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return countedConn{conn, c}, nil
}

type countedConn struct {
	net.Conn
	crowd *Crowd
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.crowd.down.Add(int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.crowd.up.Add(int64(n))
	return n, err
}
