package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/serve"
	"velmora.example/roadside.git/internal/store"
)

const (
	// uploadStall allows for a peer whose viewers leave it only the floor of its backhaul.
	uploadStall = 20 * time.Second

	// A peer is left alone for a while after it did not answer, was too slow, or sent wrong bytes. The
	// more that it costs to find out again, the longer.
	deadRest = 10 * time.Second
	slowRest = time.Minute
	liarRest = 10 * time.Minute
)

// upload gives a peer any verified chunk, offered or not.
func (d *Daemon) upload(w http.ResponseWriter, r *http.Request) error {
	request, err := apapi.ReadChunkRequest(r)
	if err != nil {
		return err
	}
	select {
	case d.uploads <- struct{}{}:
		defer func() { <-d.uploads }()
	default:
		apapi.Refuse(w, serve.BackhaulBusy)
		return nil
	}
	reader, err := d.open(request.Request.Chunk)
	if err != nil {
		apapi.Refuse(w, serve.NotHeld)
		return nil //nolint:nilerr // The refusal is the answer.
	}
	defer reader.Close()
	size := int64(reader.Chunk().Size)
	if request.Request.From >= size {
		apapi.Refuse(w, serve.Malformed)
		return nil
	}
	request.Admit(w, apapi.Answer{}, size)
	out := newStream(w, uploadStall, func() {})
	defer out.close()
	_ = d.pour(r, out, reader, request.Request.From, request.End(size)) // If it fails, the peer sees a short body.
	return nil
}

// pour writes a range of a chunk at the uplink's pace.
func (d *Daemon) pour(r *http.Request, out *stream, reader *store.Reader, from, to int64) error {
	sent, most := d.metrics.sentBytes.WithLabelValues("peer"), pieceFor(d.backhaul.rate())
	for from < to {
		piece, err := d.slice(reader, from, min(most, to-from))
		if err != nil {
			return err
		}
		// Paying first keeps an upload from ending, and giving up its place, a piece too early.
		d.uplink.pay(len(piece))
		if err := d.uplink.wait(r.Context()); err != nil {
			return err
		}
		if err := out.write(piece); err != nil {
			return err
		}
		from += int64(len(piece))
		sent.Add(float64(len(piece)))
		d.uplink.hear(d.contacts.delay(r))
	}
	return nil
}

// peerAddress gives a peer's address, unless it is unknown or being left alone.
func (d *Daemon) peerAddress(ctx context.Context, peer int32) (string, bool) {
	d.mu.Lock()
	resting := time.Now().Before(d.shunned[peer])
	d.mu.Unlock()
	a := d.agent.Load()
	if resting || a == nil {
		return "", false
	}
	found, err := a.Peer(ctx, peer)
	return found.Address, err == nil
}

func (d *Daemon) peerFailed(peer int32, err error) {
	if _, refused := apapi.Refused(err); !refused {
		d.log.Debug("a peer did not answer", "peer", peer, "error", err)
		d.metrics.failures.WithLabelValues("peer").Inc()
		d.shun(peer, deadRest)
	}
}

func (d *Daemon) shun(peer int32, rest time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if until := time.Now().Add(rest); peer != holder.Origin && until.After(d.shunned[peer]) {
		d.shunned[peer] = until
	}
}
