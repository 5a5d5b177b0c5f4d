// Package origintest runs an origin's nodes inside a test, on real folders. The sockets are real too, except
// under InVirtualTime.
package origintest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// Patience is how long a test waits for what must happen, on a loaded machine.
const Patience = 90 * time.Second

// Cluster is an origin. Nodes are counted from 0 here.
type Cluster struct {
	// Authority's Bundle shows a tablet's credential. Its Public one is a stranger's.
	Authority *trust.Authority
	Addresses []string
	// Operator reaches every node, with an operator's credential.
	Operator *originapi.Client
	// Configs are used at each Start, and may be changed before it.
	Configs []origin.Config

	t       testing.TB
	ports   []*port
	running []*run
	cuts    sync.Map // of link
	// etcd and etcdDir are set if the cluster was made by Outside.
	etcd    *MovableEtcd
	etcdDir string
}

type run struct {
	node *origin.Node
	stop func() error
	done chan error
}

type link struct{ from, to string }

// Start runs a cluster until the test ends, and returns once every node is ready. Mount may be nil.
func Start(t testing.TB, nodes int, mount origin.Mount) *Cluster {
	return Embedded.Start(t, nodes, mount)
}

// New makes a cluster's keys and ports, and starts nothing.
func New(t testing.TB, nodes int) *Cluster {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	authority.Bundle, err = authority.TabletBundle("test")
	require.NoError(t, err)
	c := &Cluster{Authority: authority, t: t, running: make([]*run, nodes)}
	for range nodes {
		p := newPort(t)
		c.ports, c.Addresses = append(c.ports, p), append(c.Addresses, p.Addr().String())
	}
	dir := t.TempDir()
	for i := range nodes {
		c.Configs = append(c.Configs, origin.Config{
			Storage: origin.Storage{Dir: filepath.Join(dir, peer.Name(i+1))}, Authority: authority, Peers: c.Addresses, Number: i + 1,
			WrapHandler: c.cutter(peer.Name(i + 1)), Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
		})
	}
	c.Operator = c.Client(c.Credential(trust.RoleOperator, "test"))
	t.Cleanup(func() {
		var all sync.WaitGroup
		for i, r := range c.running {
			if r != nil {
				all.Go(func() {
					if err := r.stop(); err != nil {
						t.Errorf("node %d: %v", i, err)
					}
				})
			}
		}
		all.Wait()
	})
	return c
}

// Credential issues a credential.
func (c *Cluster) Credential(role trust.Role, name string) *trust.Credential {
	credential, err := c.Authority.Issue(role, name)
	require.NoError(c.t, err)
	return credential
}

// Client makes a patient client of every node, or an impatient one of only the given nodes.
func (c *Cluster) Client(who trust.Dialer, only ...int) *originapi.Client {
	addresses, options := c.Addresses, originapi.Options{Patience: Patience}
	if len(only) > 0 {
		addresses, options = nil, originapi.Options{}
		for _, i := range only {
			addresses = append(addresses, c.ports[i].Addr().String())
		}
	}
	client := originapi.New(addresses, who, options)
	c.t.Cleanup(client.Close)
	return client
}

// StartAll starts the nodes that are stopped, and waits until all are ready.
func (c *Cluster) StartAll() {
	var all []int
	for i, r := range c.running {
		if all = append(all, i); r == nil {
			c.Start(i)
		}
	}
	c.AwaitReady(all...)
}

// Start starts nodes, and does not wait for them.
func (c *Cluster) Start(nodes ...int) {
	for _, i := range nodes {
		config := c.Configs[i]
		config.Listener = c.ports[i].open()
		ctx, cancel := context.WithCancel(context.Background())
		node, err := origin.New(ctx, config)
		require.NoError(c.t, err)
		done := make(chan error, 1)
		go func() { done <- node.Run(ctx) }()
		c.running[i] = &run{node: node, done: done, stop: func() error { cancel(); return <-done }}
	}
}

// Stop stops nodes.
func (c *Cluster) Stop(nodes ...int) {
	for _, i := range nodes {
		r := c.running[i]
		c.running[i] = nil
		require.NoError(c.t, r.stop())
	}
}

// Failure returns nil if a node has stopped by itself, which it must have done for the given cause.
func (c *Cluster) Failure(node int, cause string) error {
	select {
	case err := <-c.running[node].done:
		c.running[node] = nil
		require.ErrorContains(c.t, err, cause)
		return nil
	default:
		return fmt.Errorf("node %d is still running", node)
	}
}

// Ready says why a started node is not ready, if it isn't.
func (c *Cluster) Ready(node int) error { return c.running[node].node.Ready(c.t.Context()) }

// AwaitReady waits until the nodes are ready.
func (c *Cluster) AwaitReady(nodes ...int) {
	for _, i := range nodes {
		c.Await(func() error { return c.Ready(i) })
	}
}

// AwaitHealed waits until every running node holds all that the catalogue names.
func (c *Cluster) AwaitHealed() {
	c.Await(func() error {
		states, err := c.Operator.Nodes(c.t.Context())
		for i, state := range states {
			if c.running[i] != nil && (!state.Healed || state.Problem != "") {
				return fmt.Errorf("not healed: %+v", state)
			}
		}
		return err
	})
}

// Await calls check until it returns nil.
func (c *Cluster) Await(check func() error) {
	c.t.Helper()
	for giveUp := time.Now().Add(Patience); ; time.Sleep(10 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(giveUp) {
			require.NoError(c.t, err)
			return
		}
	}
}

// Isolate cuts a node off from the other nodes, but not from clients, until Reconnect.
func (c *Cluster) Isolate(node int) {
	for i := range c.ports {
		c.cuts.Store(link{peer.Name(node + 1), peer.Name(i + 1)}, true)
		c.cuts.Store(link{peer.Name(i + 1), peer.Name(node + 1)}, true)
	}
	for _, p := range c.ports {
		p.dropConnections()
	}
}

// Reconnect ends every isolation.
func (c *Cluster) Reconnect() { c.cuts.Clear() }

func (c *Cluster) cutter(name string) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			id, _ := trust.Peer(r.TLS)
			if _, cut := c.cuts.Load(link{id.Name, name}); cut && id.Role == trust.RoleOrigin {
				panic(http.ErrAbortHandler)
			}
			next.ServeHTTP(w, r)
		})
	}
}

// Draft makes a title of one track, with chunks of random bytes.
func Draft(name string, seed uint64, chunks, chunkBytes int) (*title.Manifest, []title.Object) {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	random := rand.NewChaCha8(key)
	objects := make([]title.Object, chunks)
	for i := range objects {
		data := make([]byte, chunkBytes)
		_, _ = random.Read(data) // It never fails.
		objects[i] = title.NewObject(data)
	}
	return DraftOf(name, objects), objects
}

// DraftOf makes a title of one track from the given chunks.
func DraftOf(name string, objects []title.Object) *title.Manifest {
	const playlist = "index.m3u8"
	track := title.Track{Playlist: playlist, Share: 1}
	files := []title.File{{Path: playlist}}
	text := []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n")
	for i, object := range objects {
		track.Chunks = append(track.Chunks, title.Chunk{Hash: object.Hash, Size: int32(len(object.Data)), Micros: 4e6})
		files = append(files, title.File{Path: fmt.Sprintf("s%06d.ts", i), Parts: []title.Part{{Index: int32(i)}}})
		text = fmt.Appendf(text, "#EXTINF:4,\n%s\n", files[i+1].Path)
	}
	files[0].Parts = []title.Part{{Inline: append(text, "#EXT-X-ENDLIST\n"...)}}
	return &title.Manifest{Name: name, Entry: playlist, Tracks: []title.Track{track}, Files: files}
}

// Publish uploads and commits a draft.
func (c *Cluster) Publish(draft *title.Manifest, objects []title.Object) originapi.Title {
	c.t.Helper()
	require.NoError(c.t, c.Operator.Upload(c.t.Context(), objects))
	entry, err := c.Operator.Commit(c.t.Context(), draft, 1)
	require.NoError(c.t, err)
	return entry
}
