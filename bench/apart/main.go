// Command apart measures publishing and healing between three origin nodes that are far apart. bench/apart.sh runs it.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/netns"
)

const (
	nodeCount = 3
	// queue is each link's, and frames the most of 1,500 bytes that cross it together. Each is lost by itself.
	queue, frames      = 50 * time.Millisecond, 44
	chunks, chunkBytes = 80, 3_000_000
	plainTime          = 10 * time.Second
)

// bench is one run. Its methods panic if the set-up fails.
type bench struct {
	roadside, dir string
	link          delayline.Conditions
	internet      delayline.Internet
	publisher     *netns.Host
	nodes         []*netns.Host
	addresses     string
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	b := new(bench)
	flag.StringVar(&b.roadside, "roadside", "", "the program")
	flag.StringVar(&b.dir, "dir", "", "a folder for the titles and the nodes")
	titles := flag.Int("titles", 0, "how many of 240 MB to publish")
	mbps, loss := flag.Float64("mbps", 0, "each machine's link, each way"), flag.Float64("loss", 0, "percent of packets, each way")
	trip := flag.Duration("trip", 0, "the round trip between any two machines")
	flag.Parse()
	check(netns.Enter())
	// A packet crosses its sender's link and then its receiver's.
	b.link = delayline.Conditions{Rate: *mbps * 1e6 / 8, RoundTrip: *trip / 2, Queue: queue, Loss: 1 - math.Sqrt(1-*loss/100)}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	b.connect(ctx)
	b.write(*titles)
	bbr, cubic := b.plain(ctx, "bbr", 1), b.plain(ctx, "cubic", 8)
	published, healed := b.publishAndHeal(ctx)
	packets, late := b.internet.Lag()
	best := max(bbr, cubic)
	fmt.Fprintf(os.Stdout, "%7.0f %7.0f %7.0f %5.2f %7.0f %5.2f %6.1f\n", bbr, cubic, published, published/best, healed, healed/best, 100*float64(late)/float64(packets))
}

func (b *bench) connect(ctx context.Context) {
	network := must(netns.New(ctx))
	add := func() *netns.Host {
		host := must(network.AddUnwiredHost(ctx))
		port := b.internet.AddPort(host.IP, false)
		port.Set(b.link, b.link)
		device := netns.Device{Name: "wan", Address: host.IP, Reaches: netip.MustParsePrefix("0.0.0.0/0"), Frames: frames, CongestionControl: "cubic"}
		check(host.Attach(ctx, device, port.Open))
		return host
	}
	b.publisher = add()
	var addresses []string
	for range nodeCount {
		host := add()
		b.nodes, addresses = append(b.nodes, host), append(addresses, host.IP.String()+":7400")
	}
	b.addresses = strings.Join(addresses, ",")
}

// write makes titles of random bytes, which need no encoding.
func (b *bench) write(titles int) {
	for title := range titles {
		dir := filepath.Join(b.dir, "release", "title"+strconv.Itoa(title))
		check(os.MkdirAll(dir, 0o700))
		playlist, content := "#EXTM3U\n#EXT-X-TARGETDURATION:4\n", make([]byte, chunkBytes)
		for index := range chunks {
			name := strconv.Itoa(index) + ".bin"
			must(rand.Read(content[1:])) // The first byte is that of no container.
			check(os.WriteFile(filepath.Join(dir, name), content, 0o600))
			playlist += "#EXTINF:4,\n" + name + "\n"
		}
		check(os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(playlist+"#EXT-X-ENDLIST\n"), 0o600))
	}
}

func megabits(bytes int64, began time.Time) float64 {
	return float64(bytes) * 8e-6 / time.Since(began).Seconds()
}

// plain gives the Mbps of so many TCP connections from the publisher to a node. It is 0 if the kernel denies the algorithm.
func (b *bench) plain(ctx context.Context, algorithm string, connections int) float64 {
	var listener net.Listener
	check(b.nodes[0].Do(func() (err error) {
		listener, err = wire.Listen(ctx, b.nodes[0].IP.String()+":0")
		return err
	}))
	defer listener.Close()
	var senders, receivers []net.Conn
	for range connections {
		check(b.publisher.Do(func() error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
			senders = append(senders, conn)
			return err
		}))
		receivers = append(receivers, must(listener.Accept()))
	}
	var came atomic.Int64
	var moving sync.WaitGroup
	began := time.Now()
	for i, sender := range senders {
		moving.Go(func() { pour(sender, algorithm, began.Add(plainTime)) })
		moving.Go(func() {
			defer receivers[i].Close()
			check(receivers[i].SetDeadline(began.Add(plainTime)))
			bytes, _ := io.Copy(io.Discard, receivers[i]) // It ends at the deadline.
			came.Add(bytes)
		})
	}
	moving.Wait()
	return megabits(came.Load(), began)
}

func pour(conn net.Conn, algorithm string, until time.Time) {
	defer conn.Close()
	err := conn.SetDeadline(until)
	if algorithm != "cubic" { // The route has chosen that.
		link.OnSocket(conn, func(fd int) { err = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) })
	}
	for block := make([]byte, 1<<20); err == nil; {
		_, err = conn.Write(block)
	}
}

func (b *bench) command(ctx context.Context, host *netns.Host, args ...string) *exec.Cmd {
	argv := host.Command(append([]string{b.roadside}, args...))
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = b.dir, append(os.Environ(), "ROADSIDE_ORIGIN="+b.addresses)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (b *bench) operate(ctx context.Context, args ...string) {
	output, err := b.command(ctx, b.publisher, args...).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("roadside %v: %v: %s", args, err, output))
	}
}

func (b *bench) data(node int) string { return filepath.Join(b.dir, "origin"+strconv.Itoa(node+1)) }

// start begins a node on an empty folder.
func (b *bench) start(ctx context.Context, node int) (stop func()) {
	check(os.RemoveAll(b.data(node)))
	cmd := b.command(ctx, b.nodes[node], "origin", "--keys", "keys/origin.pem", "--peers", b.addresses, "--node", strconv.Itoa(node+1), "--data", b.data(node))
	log := must(os.Create(b.data(node) + ".log"))
	defer log.Close()
	cmd.Stderr = log
	check(cmd.Start())
	return func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
}

// size gives the bytes of a folder's large files.
func size(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil && info.Size() > 100_000 { // Files come and go meanwhile.
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// publishAndHeal gives the Mbps of a whole publish command, and of a replaced node from its first batch on.
func (b *bench) publishAndHeal(ctx context.Context) (published, healed float64) {
	check(os.RemoveAll(filepath.Join(b.dir, "keys")))
	b.operate(ctx, "init")
	defer b.start(ctx, 0)()
	defer b.start(ctx, 1)()
	stopThird := b.start(ctx, 2)
	b.operate(ctx, "nodes", "--wait")
	b.operate(ctx, "release", "hold")
	bytes, began := size(filepath.Join(b.dir, "release")), time.Now()
	b.operate(ctx, "publish", "release")
	published = megabits(bytes, began)
	b.operate(ctx, "nodes", "--wait")

	stopThird()
	defer b.start(ctx, 2)()
	await := func(least int64) (has int64) {
		for ; has < least; has = size(filepath.Join(b.data(2), "titles")) {
			time.Sleep(20 * time.Millisecond)
		}
		return has
	}
	had := await(1)
	began = time.Now()
	healed = megabits(await(bytes)-had, began)
	b.operate(ctx, "nodes", "--wait")
	return published, healed
}
