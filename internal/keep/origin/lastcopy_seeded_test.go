package origin_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// A medium is where a lone node keeps its titles. With no peer, nothing hides the loss of a copy.
type medium interface {
	// files lists its packs or keys.
	files() []string
	read(file string) []byte
	write(file string, data []byte)
	// kill stops the node as a crash would.
	kill()
	// damageSpare damages one copy of a chunk, if it can leave another.
	damageSpare(chunk title.Object)
	// failReads lasts until end is called.
	failReads() (end func())
	// settled is nil once a title's chunks have got to where they stay.
	settled(chunks []title.Object) error
}

// mishaps does random things to a node whose titles share chunks.
type mishaps struct {
	medium
	t      *testing.T
	c      *origintest.Cluster
	random *rand.Rand
	backup string
	pool   []title.Object
	live   map[string][]title.Object
	named  int
}

func TestNoOperationTakesALiveChunksLastGoodCopy(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]func(*mishaps){"disk": placeOnDisk, "bucket": placeInBucket} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				m := &mishaps{t: t, random: rand.New(rand.NewPCG(seed, 0)), backup: t.TempDir(), live: map[string][]title.Object{}}
				_, m.pool = origintest.Draft("pool", seed, 30, 500)
				place(m)
				m.run()
			})
		}
	}
}

func (m *mishaps) run() {
	steps := map[string]func(){
		"publish": m.publish, "purge": m.purge, "damage": m.damage, "read-errors": m.uploadDuringReadErrors,
		"mend": m.loseAndMend, "restore": m.restore, "salvage": m.salvage,
	}
	order := strings.Fields("publish publish purge purge purge damage damage read-errors read-errors mend restore salvage")
	m.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	m.c.StartAll()
	for _, step := range append([]string{"publish", "publish"}, order...) {
		m.t.Log("step:", step)
		steps[step]()
		m.c.AwaitHealed()
		for _, chunks := range m.live {
			m.c.Await(func() error { return m.settled(chunks) })
		}
		m.requireCopies(step)
	}
	for name, chunks := range m.live {
		requirePlays(m.t, m.c, name, chunks)
	}
}

// requireCopies looks while the node is stopped, so that no chunk is on the move.
func (m *mishaps) requireCopies(step string) {
	m.kill()
	for name, chunks := range m.live {
		for i, chunk := range chunks {
			require.NotEmpty(m.t, filesWith(m, chunk.Data), "%s took chunk %d of %s", step, i, name)
		}
	}
	m.c.StartAll()
}

func filesWith(in medium, data []byte) []string {
	return slices.DeleteFunc(in.files(), func(file string) bool { return !bytes.Contains(in.read(file), data) })
}

func damageIn(in medium, file string, chunk title.Object) {
	data := in.read(file)
	data[bytes.Index(data, chunk.Data)]++
	in.write(file, data)
}

func anyOf[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (m *mishaps) anyTitle() string { return anyOf(m.random, slices.Sorted(maps.Keys(m.live))) }

func (m *mishaps) publish() {
	m.named++
	name, first := fmt.Sprint("film", m.named), m.random.IntN(10)
	chunks := append(slices.Clone(m.pool[first:first+20]), title.NewObject([]byte("the credits of "+name)))
	m.c.Await(func() error { return publishMissing(m.t.Context(), m.c, name, chunks) })
	m.live[name] = chunks
	save(m.t, m.c, m.backup)
}

func (m *mishaps) purge() {
	m.damage() // No read has found it when the sweep comes.
	name := m.anyTitle()
	credits := m.live[name][20]
	delete(m.live, name)
	purge(m.t, m.c, name)
	require.Eventually(m.t, func() bool { return len(filesWith(m, credits.Data)) == 0 }, origintest.Patience, packPause, "the purge frees nothing")
	m.requireCopies("a purge") // A publish would send them again.
	if len(m.live) < 2 {
		m.publish()
	}
}

func (m *mishaps) damage() {
	m.kill()
	for range 6 {
		m.damageSpare(anyOf(m.random, m.live[m.anyTitle()]))
	}
	m.c.StartAll()
}

func (m *mishaps) uploadDuringReadErrors() {
	m.c.AwaitHealed()
	end := m.failReads()
	defer end()
	_ = m.c.Client(m.c.Credential(trust.RoleOperator, "test"), 0).Upload(m.t.Context(), m.pool) // It may fail, but do no harm.
}

func (m *mishaps) loseAndMend() {
	m.kill()
	chunk := anyOf(m.random, m.live[m.anyTitle()])
	for _, file := range filesWith(m, chunk.Data) {
		damageIn(m, file, chunk)
	}
	m.c.StartAll()
	_, err := m.c.Client(m.c.Credential(trust.RoleOperator, "test"), 0).Chunk(m.t.Context(), chunkOf(chunk))
	require.Error(m.t, err)
	awaitLost(m.t, m.c, 1)
	_, err = backup.Mend(m.t.Context(), m.c.Operator, m.backup)
	require.NoError(m.t, err)
}

func (m *mishaps) restore() {
	save(m.t, m.c, m.backup)
	m.kill()
	m.c.Configs[0].Dir = m.t.TempDir()
	_, err := origin.Refounding{Storage: m.c.Configs[0].Storage, Bundle: m.c.Authority.Bundle, TakeBucket: true}.Restore(m.t.Context(), m.backup, "")
	require.NoError(m.t, err)
	m.c.StartAll()
}

func (m *mishaps) salvage() {
	m.kill()
	salvageLone(m.t, m.c)
	m.c.StartAll()
}

type diskMedium struct {
	m *mishaps
	// staleIndex has hints for the whole pool, which lead to other chunks' slots.
	staleIndex string
}

func placeOnDisk(m *mishaps) {
	d := diskMedium{m, m.t.TempDir()}
	m.c, m.medium = origintest.New(m.t, 1), d
	earlier, err := blob.OpenIndexed(m.t.TempDir(), d.staleIndex, 0)
	require.NoError(m.t, err)
	for _, chunk := range slices.Backward(m.pool) {
		require.NoError(m.t, earlier.Put(m.t.Context(), []title.Object{chunk}))
	}
	require.NoError(m.t, earlier.Close())
}

func (d diskMedium) path(name string) string { return filepath.Join(d.m.c.Configs[0].Dir, name) }

func (d diskMedium) files() []string {
	packs, _ := filepath.Glob(d.path("titles/*.pack")) // The pattern is valid.
	return packs
}

func (d diskMedium) read(file string) []byte {
	data, _ := os.ReadFile(file) // The sweep may have deleted it.
	return data
}

func (d diskMedium) write(file string, data []byte) {
	require.NoError(d.m.t, os.WriteFile(file, data, 0o600))
}

// kill leaves the index as it was long ago, since that is never synced.
func (d diskMedium) kill() {
	d.m.c.Stop(0)
	require.NoError(d.m.t, os.RemoveAll(d.path(origin.IndexName)))
	require.NoError(d.m.t, os.CopyFS(d.path(origin.IndexName), os.DirFS(d.staleIndex)))
}

// damageSpare first doubles the pack, as a crash in mid-heal does.
func (d diskMedium) damageSpare(chunk title.Object) {
	twins := []string{filesWith(d, chunk.Data)[0], d.path(fmt.Sprintf("titles/%012x.pack", 1<<20+d.m.random.IntN(1<<30)))}
	d.write(twins[1], d.read(twins[0]))
	damageIn(d, anyOf(d.m.random, twins), chunk)
}

// failReads puts a loop of links in the place of half the packs. One whose link the node deletes does not come back.
func (d diskMedium) failReads() (end func()) {
	packs := d.files()
	packs = packs[:len(packs)/2]
	for _, pack := range packs {
		require.NoError(d.m.t, os.Symlink(pack, pack+".loop"))
		if os.Link(pack, pack+".away") == nil { // Otherwise it has just been swept.
			require.NoError(d.m.t, os.Rename(pack+".loop", pack))
		}
	}
	return func() {
		for _, pack := range packs {
			if _, err := os.Readlink(pack); err == nil {
				require.NoError(d.m.t, os.Rename(pack+".away", pack))
			}
		}
	}
}

func (diskMedium) settled([]title.Object) error { return nil }

type bucketMedium struct {
	m      *mishaps
	bucket *blobtest.MemoryBucket

	mu sync.Mutex
	// door is the only one whose deletes are carried out.
	door       *blobtest.Door
	unreadable bool
}

func placeInBucket(m *mishaps) {
	b := &bucketMedium{m: m}
	m.c, b.bucket, _ = packing(m.t, 1)
	m.medium = b
	b.changeDoor()
}

func (b *bucketMedium) changeDoor() {
	door := b.bucket.Door(b.m.t)
	door.Hook(func(r *http.Request) int {
		b.mu.Lock()
		defer b.mu.Unlock()
		isChunkRead := r.Method == http.MethodGet && strings.HasPrefix(keyIn(r), "v1/titles")
		if door != b.door || b.unreadable && isChunkRead {
			return http.StatusForbidden
		}
		if r.Method == http.MethodDelete {
			b.bucket.Set(keyIn(r), nil)
			return http.StatusNoContent
		}
		return 0
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	b.door, b.m.c.Configs[0].S3 = door, door.Config
}

func (b *bucketMedium) files() []string {
	return slices.Concat(b.bucket.Keys(looseKeys), b.bucket.Keys(packKeys))
}

func (b *bucketMedium) read(key string) []byte { return b.bucket.Get(key) }

func (b *bucketMedium) write(key string, data []byte) { b.bucket.Set(key, data) }

func (b *bucketMedium) kill() {
	b.m.c.Stop(0)
	b.changeDoor()
}

func (b *bucketMedium) damageSpare(chunk title.Object) {
	packs := slices.DeleteFunc(filesWith(b, chunk.Data), func(key string) bool { return !strings.HasPrefix(key, packKeys) })
	if len(packs) > 1 {
		damageIn(b, anyOf(b.m.random, packs), chunk)
	}
}

func (b *bucketMedium) failReads() (end func()) {
	set := func(unreadable bool) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.unreadable = unreadable
	}
	set(true)
	return func() { set(false) }
}

func (b *bucketMedium) settled(chunks []title.Object) error {
	if keys := b.bucket.Keys(packKey(chunks)); len(keys) != 1 {
		return fmt.Errorf("the pack has the keys %q", keys)
	}
	return nil
}
