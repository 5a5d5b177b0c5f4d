//go:build linux

package outside

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// The ways to begin a view, the links by which it goes on, and what happens in between.
const (
	byLease, byOutline    = "lease", "outline"
	byWiFi, byCellular    = "Wi-Fi", "cellular"
	withdrawal, rotation  = "withdrawal", "rotation"
	newSetting, restarted = "new setting", "restart"
)

// everyPair has each of the changes just before each other one.
var everyPair = []string{
	withdrawal, rotation, withdrawal, newSetting, withdrawal, restarted, rotation, newSetting, rotation, restarted, newSetting, restarted, withdrawal,
}

const (
	// A long film's manifest is large enough to have an outline.
	shortFilm, longFilm = 8, 1000
	// firstRating is that of the first films. Each later one is a year lower, so that a lowered limit bars only those that have begun.
	firstRating = 18
)

// TestViewsGoOn begins views in each way before each change. After the next change too, each must go on by one link alone.
func TestViewsGoOn(t *testing.T) {
	p := built(t, given)
	p.aps, p.titles = 4, 2
	if p.dir != "" {
		p.dir = filepath.Join(p.dir, "views")
	}
	recordRun(t, p, (*town).crossViews)
}

// A ride is one view, on a tablet of its own.
type ride struct {
	way, link, film, view string
	tablet                *node
	wiFi, modem           vehicle
}

func (t *town) crossViews(ctx context.Context, progress func(string)) (failures error) {
	t.originFlags = []string{"--longest-lease", "15m"}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err := t.build(ctx)
	if err == nil {
		err = errors.Join(t.publishFilms(ctx), t.openSafe(ctx, &clients))
	}
	var earlier []*ride
	for i := 0; i < len(everyPair) && err == nil; i++ {
		var later []*ride
		if i+1 < len(everyPair) {
			later, err = t.beginRides(ctx, i, &clients)
		}
		if err == nil {
			err = t.makeChange(ctx, i, slices.Concat(earlier, later))
		}
		failure := eachRide(earlier, func(r *ride) error { return errors.Join(t.goOn(ctx, r), r.tablet.kill()) })
		if failure != nil {
			failures = errors.Join(failures, fmt.Errorf("after a %s and a %s:\n%w", everyPair[i-1], everyPair[i], failure))
		}
		for _, r := range later { // It was out of reach at the first change, and hears of the second as it comes.
			t.reach(ctx, r, r.link)
		}
		earlier = later
		progress(everyPair[i])
	}
	return errors.Join(failures, err)
}

func eachRide(rides []*ride, do func(*ride) error) error {
	failures := make([]error, len(rides))
	var all sync.WaitGroup
	for i, r := range rides {
		all.Go(func() {
			err := do(r)
			if err != nil {
				failures[i] = fmt.Errorf("begun by %s, and on by %s (%s): %w", r.way, r.link, filepath.Base(r.tablet.log), err)
			}
		})
	}
	all.Wait()
	return errors.Join(failures...)
}

func filmName(chunks, change int) string { return fmt.Sprintf("film-%d-%d", chunks, change) }

func filmChunk(index int) []byte { return bytes.Repeat(fmt.Appendf(nil, "x%9d", index), 20) }

func (t *town) publishFilms(ctx context.Context) error {
	_, err := t.roadside(ctx, "release", "hold")
	err = errors.Join(err, t.publishFilmsOf(ctx, shortFilm))
	_, released := t.roadside(ctx, "release", "start")
	settled := t.await(ctx, func(s *fleetapi.Status) bool { return s.Settled })
	_, held := t.roadside(ctx, "release", "hold") // The long ones are relayed.
	err = errors.Join(err, released, settled, held, t.publishFilmsOf(ctx, longFilm))
	_, leased := t.roadside(ctx, "lease", "15m")
	return errors.Join(err, leased)
}

func (t *town) publishFilmsOf(ctx context.Context, chunks int) error {
	dir, playlist := t.path("packages", filmName(chunks, 0)), []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n")
	err := os.MkdirAll(dir, 0o700)
	for i := range chunks {
		playlist = fmt.Appendf(playlist, "#EXTINF:4,\n%s\n", segment(i))
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, segment(i)), filmChunk(i), 0o600))
	}
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, "index.m3u8"), append(playlist, "#EXT-X-ENDLIST\n"...), 0o600))
	list := []byte("title,path,age\n")
	for i := range len(everyPair) - 1 {
		list = fmt.Appendf(list, "%s,%s,%d\n", filmName(chunks, i), dir, firstRating-i)
	}
	err = errors.Join(err, os.WriteFile(dir+".csv", list, 0o600))
	if err != nil {
		return err
	}
	_, err = t.roadside(ctx, publish, dir+".csv")
	return err
}

// reach leaves a ride one link, or none.
func (t *town) reach(ctx context.Context, r *ride, link string) {
	r.wiFi.enter(ctx, map[string]string{byWiFi: t.aps[0].address}[link])
	r.modem.enter(ctx, map[string]string{byCellular: t.origins[0].address}[link])
}

func (t *town) beginRides(ctx context.Context, change int, clients *sync.WaitGroup) (rides []*ride, err error) {
	for _, way := range []struct {
		name, link string
		chunks     int
	}{{byLease, byWiFi, shortFilm}, {byWiFi, byWiFi, longFilm}, {byCellular, byCellular, shortFilm}, {byOutline, byCellular, longFilm}} {
		for _, link := range []string{byWiFi, byCellular} {
			r := &ride{way: way.name, link: link, film: filmName(way.chunks, change)}
			t.reach(ctx, r, way.link)
			cellular, err := r.modem.listen(ctx, clients)
			if err == nil {
				r.tablet, err = t.addTablet(ctx, &r.wiFi, false, clients, "--origin", cellular)
			}
			if err != nil {
				return nil, err
			}
			rides = append(rides, r)
		}
	}
	begin := func(r *ride) error {
		defer t.reach(ctx, r, "")
		return r.open(ctx, http.StatusOK)
	}
	leased := rides[:2]
	err = errors.Join(eachRide(rides[2:], begin), eachRide(leased, func(r *ride) error { return t.awaitLease(ctx, r.tablet) }))
	if err != nil {
		return nil, err
	}
	err = errors.Join(t.awaitKeptManifest(ctx, leased[0].film), signalAll(t.origins, syscall.SIGSTOP), eachRide(leased, begin))
	return rides, errors.Join(err, signalAll(t.origins, syscall.SIGCONT))
}

func (t *town) awaitKeptManifest(ctx context.Context, film string) error {
	return until(ctx, func(ctx context.Context, _ int) error {
		entry, err := t.each[0].Title(ctx, film)
		if err != nil {
			return err
		}
		for _, ap := range t.aps {
			kept, _ := filepath.Glob(filepath.Join(string(ap.disk), "manifests", entry.Manifest.String()+"*"))
			if len(kept) > 0 {
				return nil
			}
		}
		return errors.New("no access point keeps the manifest of " + film)
	})
}

// open asks for a new view until it gets a status.
func (r *ride) open(ctx context.Context, want int) error {
	return until(ctx, func(ctx context.Context, _ int) error {
		resp, body, err := get(ctx, "http://"+r.tablet.address+"/titles/"+r.film+"/index.m3u8")
		if err != nil {
			return err
		}
		if resp.StatusCode != want {
			return fmt.Errorf("%s: %.300s", resp.Status, body)
		}
		r.view = strings.TrimSuffix(resp.Request.URL.String(), "index.m3u8")
		return nil
	})
}

func (t *town) makeChange(ctx context.Context, change int, rides []*ride) error {
	// In a batch, no change waits for the leases to end.
	operator := originapi.New(strings.Split(t.peers(), ","), t.operator, originapi.Options{Patience: time.Minute, Batch: new(originapi.Batch)})
	defer operator.Close()
	switch everyPair[change] {
	case withdrawal:
		var films []string
		for _, r := range rides {
			films = append(films, r.film)
		}
		slices.Sort(films)
		return operator.WithdrawEach(ctx, slices.Compact(films), func(string, originapi.Title) {})
	case newSetting:
		ageLimit := fleetapi.Setting{Name: "age-limit", Value: fmt.Sprint(firstRating - change - 1)}
		return fleetapi.NewClient(operator).ChangeSettings(ctx, ageLimit, fleetapi.Setting{Name: "cellular-cap", Value: fmt.Sprint(1+change, "GB")})
	case rotation:
		return t.leapSteps(ctx)
	}
	nodes := []*node{t.origins[0], t.aps[0]}
	for _, r := range rides {
		nodes = append(nodes, r.tablet)
	}
	return errors.Join(eachNode(nodes, (*node).kill), eachNode(nodes, (*node).start), t.awaitHealed(ctx))
}

// leapSteps takes the three steps, and waits for no device or lease.
func (t *town) leapSteps(ctx context.Context) error {
	folder, err := trust.OpenFolder(t.path(safe))
	for step := 0; step < lastStep && err == nil; step++ {
		_, err = folder.Advance()
	}
	return errors.Join(err, t.handOutKeys(), eachNode(t.origins, (*node).kill), eachNode(t.origins, (*node).start), t.awaitHealed(ctx))
}

// goOn asks once for chunks that the tablet can't have: it has been asked for none, and so has not read ahead.
func (t *town) goOn(ctx context.Context, r *ride) error {
	err := until(ctx, func(ctx context.Context, _ int) error {
		_, _, err := get(ctx, "http://"+r.tablet.address+"/healthz")
		return err
	})
	if err != nil {
		return err
	}
	for _, index := range []int{shortFilm - 1, 0} {
		resp, body, err := get(ctx, r.view+segment(index))
		if err != nil {
			return err
		}
		if !bytes.Equal(body, filmChunk(index)) {
			return fmt.Errorf("%s: %.300s", resp.Status, body)
		}
	}
	return nil
}
