package ap

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	mbps = 1e6 / 8
	// modemQueue is that of a usual home or mobile link.
	modemQueue = 200 * time.Millisecond
	// gridNeighbours hold the film, each behind an uplink of 20 Mbps.
	gridNeighbours = 30
	// mostHeld is the chunks that each of them stores, which is 2.3 GB in all.
	mostHeld = 25
)

// originBeyond gives an origin whose servers can also be reached over a line. The caller has a network namespace of its own.
func originBeyond(t testing.TB, c delayline.Conditions) (*testOrigin, *delayline.Line) {
	line, err := delayline.Open(t.Context(), 0, c)
	require.NoError(t, err)
	t.Cleanup(func() { _ = line.Close() })
	return newOriginOn(t, network{listen: func(t testing.TB) net.Listener {
		listener, err := wire.Listen(t.Context(), line.Near.String()+":0")
		require.NoError(t, err)
		return listener
	}}), line
}

// A cell is a real `roadside-ap` process behind a backhaul, of which it is told only the rate.
type cell struct {
	*testOrigin
	b       *testing.B
	line    *delayline.Line
	rate    float64
	chunks  int
	address string
	process *exec.Cmd
}

// BenchmarkBackhaulCell moves chunks over one backhaul. bench/backhaul.sh gives it a namespace and its settings.
func BenchmarkBackhaulCell(b *testing.B) {
	var megabits, milliseconds, lasting float64
	_, err := fmt.Sscan(os.Getenv("CELL"), &megabits, &milliseconds, &lasting)
	if err != nil {
		b.Log("this benchmark is run by bench/backhaul.sh")
		return
	}
	for name, move := range map[string]func(*cell){"plain": (*cell).plain, "fill": (*cell).fill, "origin": (*cell).fromOrigin, "neighbours": (*cell).fromNeighbours} {
		b.Run(name, func(b *testing.B) {
			c := &cell{b: b, rate: megabits * mbps, chunks: int(megabits * mbps * lasting / fullChunk)}
			c.testOrigin, c.line = originBeyond(b, delayline.Conditions{Rate: c.rate, RoundTrip: seconds(milliseconds / 1000), Queue: modemQueue})
			move(c)
		})
	}
}

func (c *cell) measure(move func()) {
	used := func() float64 {
		if c.process == nil {
			return 0
		}
		return cpuSeconds(c.b, c.process)
	}
	began, before := time.Now(), used()
	move()
	size := float64(c.chunks) * fullChunk
	c.b.ReportMetric(size/time.Since(began).Seconds()/mbps, "Mbps")
	c.b.ReportMetric((used()-before)*1e9/size, "cpu-ms/MB")
}

// plain is one new TCP connection that brings as many bytes, without even TLS.
func (c *cell) plain() {
	listener := c.network.listen(c.b)
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			content := net.Buffers(slices.Repeat([][]byte{make([]byte, fullChunk)}, c.chunks))
			_, _ = content.WriteTo(conn)
			_ = conn.Close()
		}
	}()
	c.measure(func() {
		conn, err := new(net.Dialer).DialContext(c.b.Context(), "tcp", c.line.Across(listener.Addr().String()))
		require.NoError(c.b, err)
		defer conn.Close()
		got, _ := io.Copy(io.Discard, conn)
		require.EqualValues(c.b, int64(c.chunks)*fullChunk, got)
	})
}

// start returns when the access point serves a part.
func (c *cell) start(part duty.Part) {
	dir := c.b.TempDir()
	require.NoError(c.b, c.issue(trust.RoleAP, "0").Save(filepath.Join(dir, "ap.pem")))
	c.address = freeAddress(c.b)
	c.process = exec.CommandContext(c.b.Context(), os.Getenv("ROADSIDE_AP"), "--dir", dir, "--origin", c.line.Across(c.testOrigin.address), "--listen", c.address,
		"--backhaul-mbps", fmt.Sprint(c.rate/mbps), "--radio-ap-mbps", "600", "--radio-link-mbps", "600", "--log-level", os.Getenv("LOG_LEVEL"))
	c.process.Stderr, c.process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.b, c.process.Start())
	c.b.Cleanup(func() { _ = c.process.Wait() })
	c.place(0, 1, part)
}

func (c *cell) fill() {
	f := c.publish("a", 1, c.chunks, fullChunk)
	part := c.part(duty.Origin, f)
	share, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, nil)
	require.NoError(c.b, err)
	c.start(c.partOf(share.Empty(), duty.Origin))
	c.order(0, duty.Order{Record: *c.record(2, part), Active: part})
	eventually(c.b, func() bool { return c.chunkGets.Load() > 0 })
	c.measure(func() {
		require.Eventually(c.b, func() bool { return c.settled(0) }, 10*time.Minute, 10*time.Millisecond)
	})
}

func (c *cell) fromOrigin() { c.relay(0) }

func (c *cell) fromNeighbours() {
	c.chunks = min(c.chunks, mostHeld)
	c.relay(gridNeighbours)
}

// relay has eight tablets ask for two chunks each at a time, and again soon after a refusal.
func (c *cell) relay(neighbours int) {
	f := c.repeating()
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}},
		[]placement.Entry{{Track: f.id, Bytes: fullChunk, Spans: []placement.Span{{End: int32(c.chunks), Level: 1}}}})
	require.NoError(c.b, err)
	c.openNeighbours(table, neighbours)
	c.start(c.partOf(table.Empty(), duty.Origin))
	var visitors []*visitor
	for id := range bidding.Tablet(8) {
		client, err := apapi.Dial(c.b.Context(), apapi.Config{Address: c.address, Trust: c.authority.Bundle})
		require.NoError(c.b, err)
		defer client.Close()
		v := &visitor{client, c.b, id + 1, nil, c.testOrigin}
		visitors = append(visitors, v, v)
	}
	time.Sleep(6 * time.Second) // for its map of holders
	c.measure(func() {
		var next atomic.Int32
		var asking sync.WaitGroup
		for _, v := range visitors {
			asking.Go(func() {
				for i := next.Add(1) - 1; int(i) < c.chunks; i = next.Add(1) - 1 {
					c.insist(v, f, i)
				}
			})
		}
		asking.Wait()
	})
	c.b.ReportMetric(float64(c.chunkGets.Load()), "from-origin")
}

// repeating publishes a film whose chunks have the same bytes.
func (c *cell) repeating() film {
	f := c.publish("a", 1, 1, fullChunk)
	track := &f.manifest.Tracks[0]
	f.chunks, track.Chunks = slices.Repeat(f.chunks, c.chunks), slices.Repeat(track.Chunks, c.chunks)
	f.manifest.SetVersion(2)
	f.id = track.ID
	c.list(track)
	return f
}

func (c *cell) openNeighbours(table *placement.Table, count int) {
	shares := []*placement.Share{table.Empty()}
	c.with(func() { c.peers.Peers = append(c.peers.Peers, slices.Repeat(c.peers.Peers[:1], count)...) })
	var opening, closing sync.WaitGroup
	neighbours := make([]*site, count)
	for index := 1; index <= count; index++ {
		share := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
		shares = append(shares, share)
		opening.Go(func() {
			neighbour := c.site(index, func(config *Config) { config.Quota = 1e10 })
			c.place(index, 1, c.partOf(share, duty.Origin))
			neighbours[index-1] = neighbour
			neighbour.SetBackhaul(20 * mbps)
			c.announce(index, c.line.Across(neighbour.config.Address))
		})
	}
	opening.Wait()
	c.b.Cleanup(func() {
		for _, neighbour := range neighbours {
			closing.Go(neighbour.stop)
		}
		closing.Wait()
	})
	c.with(func() { c.holders = placement.New(table, shares).Index() })
	c.chunkGets.Store(0)
}

func (c *cell) insist(v *visitor, f film, index int32) {
	for {
		got, _, err := v.get(bidding.Request{Chunk: f.chunk(index), Within: 40, Stay: 40, Worth: 1, Relay: true})
		if err == nil && bytes.Equal(got, f.chunks[index]) {
			return
		}
		if !refused(err) {
			c.b.Error("chunk "+strconv.Itoa(int(index)), "is wrong, or failed:", err)
			return
		}
		time.Sleep(500 * time.Millisecond)
	}
}
