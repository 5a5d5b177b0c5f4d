//go:build linux

package outside

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// roadsideOnly ends the name of a tablet with no cellular, whose every byte came from an access point.
const roadsideOnly = " without cellular"

// A contact lasts while a vehicle is in range of one access point.
type contact struct {
	ctx     context.Context
	leave   context.CancelFunc
	address string
	// dropped is closed when the first of its connections ends.
	dropped chan struct{}
	once    sync.Once
}

// A vehicle is in one contact after another.
type vehicle struct{ atomic.Pointer[contact] }

func (v *vehicle) enter(ctx context.Context, address string) {
	inRange, leave := context.WithCancel(ctx)
	if last := v.Swap(&contact{ctx: inRange, leave: leave, address: address, dropped: make(chan struct{})}); last != nil {
		last.leave()
	}
}

// listen gives an address that leads to whatever is in the vehicle's range.
func (v *vehicle) listen(ctx context.Context, group *sync.WaitGroup) (string, error) {
	gateway, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = gateway.Close() })
	group.Go(func() {
		for conn, err := gateway.Accept(); err == nil; conn, err = gateway.Accept() {
			go v.Load().carry(conn)
		}
	})
	return gateway.Addr().String(), nil
}

// addTablet starts a tablet, whose gateway address leads to the access point in its vehicle's range.
func (t *town) addTablet(ctx context.Context, car *vehicle, cellular bool, group *sync.WaitGroup, flags ...string) (*node, error) {
	gateway, err := car.listen(ctx, group)
	if err != nil {
		return nil, err
	}
	n := t.newNode("tablet" + strconv.Itoa(len(t.tablets)))
	n.address = "127.0.0.1:" + strconv.Itoa(7480+len(t.tablets)) // The network is this process's own.
	n.argv = []string{
		"env", "GOMAXPROCS=2", t.binary, "tablet", "--listen", n.address, "--bundle", t.path(bundleFile), "--gateway", gateway,
		"--spool", t.path("spools", n.name), "--physics", t.path("city", "city.json"),
	}
	n.argv = append(n.argv, flags...)
	if !cellular {
		n.name += roadsideOnly
	} else {
		n.argv = append(n.argv, "--origin", t.peers())
	}
	t.tablets = append(t.tablets, n)
	return n, n.start()
}

func (c *contact) carry(near net.Conn) {
	defer c.once.Do(func() { close(c.dropped) })
	defer near.Close()
	far, err := new(net.Dialer).DialContext(c.ctx, "tcp", c.address)
	if err != nil {
		return
	}
	defer far.Close()
	ctx, end := context.WithCancel(c.ctx)
	defer end()
	for _, way := range [][2]net.Conn{{near, far}, {far, near}} {
		go func() {
			_, _ = io.Copy(way[0], way[1]) // Either end sees the cut.
			end()
		}()
	}
	<-ctx.Done()
}

// watch is a player. It opens one title after another, and plays a stretch of each, with a seek.
func (t *town) watch(ctx context.Context, rng *rand.Rand, tablet *node) {
	for rest(ctx, rng, pollEvery, time.Second) {
		changes := noted(t.recorder, &t.Changes)
		name := pick(rng, changes[len(changes)-pick(rng, []int{2, len(changes)}):]).Title
		o, view, err := t.open(ctx, tablet, name)
		if err != nil {
			continue
		}
		var had buffer
		for _, first := range []int{0, rng.IntN(titleChunks)} {
			for i := first; i < min(first+1+rng.IntN(8), titleChunks); i++ {
				t.play(ctx, tablet, o, view, i, &had)
			}
		}
	}
}

// open begins a view, records any answer, and gives the address of the view's files.
func (t *town) open(ctx context.Context, tablet *node, name string) (o opening, view string, err error) {
	o, starved := opening{span: span{From: t.now()}, Tablet: tablet.name, Title: name}, t.starvation(tablet)
	resp, playlist, err := get(ctx, "http://"+tablet.address+"/titles/"+name+"/index.m3u8")
	if err != nil {
		return o, "", err
	}
	_, tag, _ := strings.Cut(string(playlist), editionTag)
	_, _ = fmt.Sscan(tag, &o.Edition) // An error has no edition.
	o.To, o.Status, o.Starved = t.now(), resp.StatusCode, starved()
	note(t.recorder, &t.Openings, o)
	if o.Status != http.StatusOK {
		return o, "", fmt.Errorf("%s: %s: %s", tablet.name, resp.Status, playlist)
	}
	return o, strings.TrimSuffix(resp.Request.URL.String(), "index.m3u8"), nil
}

// A buffer has the chunks before next, and has played them by runsOut.
type buffer struct {
	next    int
	runsOut float64
}

// add takes a chunk that has come, and gives the seconds that were left to play when it was asked for.
func (b *buffer) add(p play) (left float64) {
	const readAgain = 2 // chunks behind, which a tablet takes for no seek
	switch {
	case p.Index == b.next:
		left = max(b.runsOut-p.From, 0)
	case p.Index < b.next && p.Index >= b.next-readAgain:
		return 0
	}
	b.runsOut = max(p.From+left, p.To) + chunkSeconds
	b.next = p.Index + 1
	return left
}

func (t *town) play(ctx context.Context, tablet *node, o opening, view string, index int, had *buffer) {
	p, starved := play{span: span{From: t.now()}, Tablet: tablet.name, Title: o.Title, Edition: o.Edition, Index: index}, t.starvation(tablet)
	resp, body, err := get(ctx, view+segment(index))
	switch p.To, p.Starved = t.now(), starved(); {
	case ctx.Err() != nil:
		return
	case err != nil:
		p.Err = err.Error()
	case resp.StatusCode != http.StatusOK:
		p.Err = resp.Status + ": " + string(body)
	default:
		p.Got = sum(body)
		p.Buffered = had.add(p)
	}
	note(t.recorder, &t.Plays, p)
}

// answer is a response whose body has been read.
type answer struct{ *http.Response }

func get(ctx context.Context, url string) (answer, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return answer{}, nil, err
	}
	resp, err := http.DefaultClient.Do(request)
	if err != nil {
		return answer{}, nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return answer{resp}, body, err
}
