//go:build linux

package outside

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	publish, withdraw, purge = "publish", "withdraw", "purge"
	editionTag               = "# edition "
)

// published is a title, and the number of attempts to publish it.
type published struct {
	name     string
	mu       sync.Mutex
	editions int
}

// content gives a chunk's bytes. Their number varies, and every fourth chunk is the same in all editions.
// They repeat, so that saved folders are small, and with a prime period, so that a misplaced piece shows.
func content(title string, edition, index int) []byte {
	if index%4 == 3 {
		edition = 0
	}
	source := rand.NewChaCha8([32]byte([]byte(sum(fmt.Appendf(nil, "%s %d %d", title, edition, index)))))
	size, pattern := chunkBytes*3/4+rand.New(source).IntN(chunkBytes/2), make([]byte, 61)
	_, _ = source.Read(pattern) // It never fails.
	data := bytes.Repeat(pattern, size/len(pattern)+1)[:size]
	data[0] = 'x' // Never the first byte of a container that publishing would inspect.
	return data
}

func titleName(i int) string { return fmt.Sprint("film", i) }

func segment(index int) string { return fmt.Sprintf("%d.bin", index) }

func writePackage(dir, title string, edition int) (hashes []string, err error) {
	err = os.MkdirAll(dir, 0o700)
	playlist := fmt.Sprintf("#EXTM3U\n%s%d\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n", editionTag, edition)
	for i := range titleChunks {
		data := content(title, edition, i)
		hashes, playlist = append(hashes, sum(data)), playlist+"#EXTINF:4.0,\n"+segment(i)+"\n"
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, segment(i)), data, 0o600))
	}
	return hashes, errors.Join(err, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(playlist+"#EXT-X-ENDLIST\n"), 0o600))
}

// change runs one command on a title, and records its answer.
func (t *town) change(ctx context.Context, verb string, p *published) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c, args := change{Verb: verb, Title: p.name}, []string{verb, p.name}
	if verb == publish {
		p.editions++
		c.Edition, args = p.editions, []string{publish, t.path("packages", p.name), "--json"}
		if c.Hashes, err = writePackage(args[1], p.name, c.Edition); err != nil {
			return err
		}
	}
	starved := t.starvation(t.origins[0])
	c.From = t.now()
	out, err := t.roadside(ctx, args...)
	if err == nil && verb == publish {
		var result struct{ Version uint64 }
		err = json.Unmarshal(out, &result)
		c.Version = result.Version
	}
	c.To, c.Err, c.Killed, c.Starved = t.now(), text(err), ctx.Err() != nil, starved()
	note(t.recorder, &t.Changes, c)
	if err == nil {
		t.lookUp(ctx, rand.IntN(len(t.each)), p.name)
	}
	return err
}

func (t *town) publishAll(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(4)
	for i := range t.plan.titles {
		p := &published{name: titleName(i)}
		t.titles = append(t.titles, p)
		group.Go(func() error { return t.change(ctx, publish, p) })
	}
	return group.Wait()
}

// operate keeps changing the catalogue. A command may fail, and the judge allows for that.
func (t *town) operate(ctx context.Context, rng *rand.Rand) {
	for rest(ctx, rng, t.longestFault/10, t.longestFault/2) {
		// Most changes go to a few titles, so that reads often meet them. Only the first is ever purged.
		p := pick(rng, t.titles[:pick(rng, []int{3, len(t.titles)})])
		switch roll := rng.IntN(20); {
		case roll < 13:
			_ = t.change(ctx, publish, p)
		case roll < 16:
			_ = t.change(ctx, withdraw, p)
		case roll < 18:
			_ = t.change(ctx, purge, t.titles[0])
		default:
			_, _ = t.roadside(ctx, pick(rng, []string{"replan", "rollback"}))
		}
	}
}

// lookUp asks one origin node for a title's current version.
func (t *town) lookUp(ctx context.Context, origin int, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	from, nonce := t.now(), originapi.NewNonce()
	answer, err := t.each[origin].Lookup(ctx, name, nonce)
	if err != nil {
		return false
	}
	word, err := originapi.OpenLookup(t.bundle, answer, name, nonce)
	if err != nil {
		word.State = originapi.State(err.Error())
	}
	note(t.recorder, &t.Lookups, lookup{span{from, t.now()}, t.origins[origin].name, name, string(word.State), word.Version})
	if _, known := t.manifests.Load(word.Manifest); known || word.State != originapi.Live {
		return true
	}
	m, err := t.each[origin].Manifest(ctx, word.Manifest)
	if err != nil {
		return false
	}
	entry := manifest{Title: name, Version: word.Version, Track: m.Tracks[0].ID}
	for _, c := range m.Tracks[0].Chunks {
		entry.Hashes = append(entry.Hashes, c.Hash.String())
	}
	t.passes.Store(entry.Track, answer)
	if _, known := t.manifests.LoadOrStore(word.Manifest, true); !known {
		note(t.recorder, &t.Manifests, entry)
	}
	return true
}

// readBack asks one origin node for a chunk, with a client that verifies nothing.
func (t *town) readBack(ctx context.Context, origin int, c change, index int, alone bool) bool {
	r := read{span: span{From: t.now()}, Node: t.origins[origin].name, Title: c.Title, Edition: c.Edition, Want: c.Hashes[index], Alone: alone}
	resp, err := t.each[origin].Do(ctx, originapi.Request{Method: http.MethodGet, Path: originapi.PathChunks + r.Want})
	if r.Status = wire.Status(err); err == nil {
		if r.Got, err = sumOf(resp.Body); errors.Join(err, resp.Body.Close()) == nil {
			r.Status = resp.StatusCode
		}
	}
	r.To = t.now()
	note(t.recorder, &t.Reads, r)
	return r.Status == http.StatusOK
}

func (t *town) status(ctx context.Context, origin int) (fleetapi.Status, error) {
	from := t.now()
	s, err := fleetapi.NewClient(t.each[origin]).Status(ctx)
	if err != nil || s.Active == nil {
		return s, err
	}
	r := report{span: span{from, t.now()}}
	if _, err := fmt.Sscanf(s.Active.Number, "%d.%d", &r.Active.Era, &r.Active.Serial); err != nil {
		return s, err
	}
	if s.Repair != nil {
		r.Repair = s.Repair.Stage
	}
	note(t.recorder, &t.Reports, r)
	var outlook fleetapi.Outlook
	if t.each[origin].Call(ctx, wire.CBOR, http.MethodGet, fleetapi.PathOutlook, nil, &outlook) == nil {
		t.sawRecord(ctx, outlook.Record)
	}
	return s, nil
}

// question keeps asking one origin node about titles, their bytes and the status.
func (t *town) question(ctx context.Context, rng *rand.Rand, origin int) {
	for rest(ctx, rng, 20*time.Millisecond, pollEvery) {
		changes := noted(t.recorder, &t.Changes)
		switch c := pick(rng, changes[len(changes)-pick(rng, []int{2, len(changes)}):]); rng.IntN(3) {
		case 0:
			t.lookUp(ctx, origin, c.Title)
		case 1:
			if c.Verb == publish && c.Err == "" {
				t.readBack(ctx, origin, c, rng.IntN(titleChunks), false)
			}
		default:
			_, _ = t.status(ctx, origin)
		}
	}
}

func (t *town) must(p promise, what string, do func() error) {
	from := t.now()
	err := do()
	note(t.recorder, &t.Duties, duty{span{from, t.now()}, p, what, text(err)})
}
