package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// After each hedgeWait that has brought less than so many bytes, one more peer is asked too.
const (
	// patientBytes is for healing. Asking more peers makes a slow link no faster, so it only goes round one that trickles.
	patientBytes = 32 << 10
	// urgentBytes is for a caller who waits.
	urgentBytes = math.MaxInt64
)

// silentWait takes the place of hedgeWait for a caller who waits, while not one byte has come. A peer that is
// paused must not use up a wait of a second or two.
const silentWait = 200 * time.Millisecond

// Fetch gets checked objects from the peers, for as long as bytes keep coming. It returns those that
// it got, with an error if a peer that might have the rest did not answer.
func (s *Shelf) Fetch(ctx context.Context, hashes []title.Hash) ([]title.Object, error) {
	return s.fetch(ctx, s.group.Others(), hashes, patientBytes, s.ask)
}

// A sender sends a peer the request for some objects.
type sender func(context.Context, peer.Peer, []title.Hash) (*http.Response, error)

func (s *Shelf) fetch(ctx context.Context, from []peer.Peer, hashes []title.Hash, enoughBytes int64, ask sender) ([]title.Object, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked := slices.Clone(from)
	rand.Shuffle(len(unasked), func(i, j int) { unasked[i], unasked[j] = unasked[j], unasked[i] })
	h := &haul{hashes: hashes, got: map[title.Hash]bool{}}
	ended := make(chan error, len(unasked))
	hedge := time.NewTicker(hedgeWait)
	defer hedge.Stop()
	silence := time.NewTicker(silentWait)
	defer silence.Stop()
	var failures []error
	for asking, askNext := 0, true; ; {
		found, wanted := h.progress()
		if len(wanted) == 0 {
			return found, nil
		}
		if askNext && len(unasked) > 0 {
			node := unasked[0]
			unasked = unasked[1:]
			asking++
			go func() { ended <- fetchFrom(ctx, node, wanted, ask, h) }()
		}
		if asking == 0 {
			return found, errors.Join(failures...)
		}
		select {
		case err := <-ended:
			failures = append(failures, err)
			asking--
			askNext = true
		case <-hedge.C:
			askNext = h.moved.Swap(0) < enoughBytes
		case <-silence.C:
			askNext = enoughBytes == urgentBytes && !h.begun.Load()
		}
	}
}

func (s *Shelf) ask(ctx context.Context, node peer.Peer, hashes []title.Hash) (*http.Response, error) {
	request, err := wire.CBOR.Marshal(hashes)
	if err != nil {
		return nil, err
	}
	return s.group.Send(ctx, node, http.MethodPost, s.path+pathFetch, [][]byte{request})
}

func fetchFrom(ctx context.Context, node peer.Peer, hashes []title.Hash, ask sender, into *haul) error {
	resp, err := ask(ctx, node, hashes)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	batch := io.TeeReader(resp.Body, into)
	for range hashes {
		object, err := title.ReadObject(batch)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		into.keep(object)
	}
	_, _ = io.CopyN(io.Discard, resp.Body, 1) // Reaching the end frees the connection.
	return nil
}

// haul gathers the objects of one fetch as they arrive.
type haul struct {
	hashes []title.Hash
	moved  atomic.Int64
	begun  atomic.Bool

	mu    sync.Mutex
	got   map[title.Hash]bool
	found []title.Object
}

// Write counts the bytes that have come.
func (h *haul) Write(p []byte) (int, error) {
	h.moved.Add(int64(len(p)))
	if len(p) > 0 {
		h.begun.Store(true)
	}
	return len(p), nil
}

func (h *haul) keep(object title.Object) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.got[object.Hash] && slices.Contains(h.hashes, object.Hash) {
		h.got[object.Hash] = true
		h.found = append(h.found, object)
	}
}

func (h *haul) progress() (found []title.Object, wanted []title.Hash) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.found), slices.DeleteFunc(slices.Clone(h.hashes), func(hash title.Hash) bool { return h.got[hash] })
}
