package ap

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/relay"
)

const (
	// fillStall allows for a peer whose viewers leave it only the floor of its backhaul.
	fillStall = 20 * time.Second
	// relayStall is beyond the pause after which a neighbour lets go by itself.
	relayStall = time.Duration(4 * relay.PauseSeconds * float64(time.Second))
	// A neighbour may keep the uplink for slowReader times as long as its chunk needs, or for as long as it takes
	// at the rate that the neighbour asked for. One that reads more slowly would keep others' viewers waiting.
	slowReader = 8
	// A relay may have relayFlight seconds of its pace on their way. Its acknowledgements wait in our downlink's queue, which a window
	// that went by the round trip would take for its own.
	relayFlight = 0.25
)

// An uploader gives chunks to other access points.
type uploader struct {
	*core
	contacts *contacts
	health   *diskHealth

	uplink   *uplink
	uploads  atomic.Int32
	relaying relayRoom
}

// upload gives a peer any verified chunk for its filling, offered or not.
func (u *uploader) upload(w http.ResponseWriter, r *http.Request) error {
	request, err := apapi.ReadChunkRequest(r)
	if err != nil {
		return err
	}
	known := u.uplink.known()
	defer u.uploads.Add(-1)
	if u.uploads.Add(1) > holder.Uploads(known.Rate()/known.Configured()) {
		apapi.Refuse(w, bidding.BackhaulBusy)
		return nil
	}
	u.sendUp(w, r, &request, fillStall, func(ctx context.Context, bytes int) error {
		// Paying first keeps an upload from ending, and giving up its place, a piece too early.
		u.uplink.pay(bytes)
		return u.uplink.wait(ctx)
	})
	return nil
}

// uploadRelay gives a neighbour an offered copy for its viewers or, for a HEAD, says whether it would. Relays
// have the uplink ahead of filling, and those for which it has no room are told at once to ask elsewhere.
func (u *uploader) uploadRelay(w http.ResponseWriter, r *http.Request) error {
	request, least, err := apapi.ReadRelayRequest(r)
	if err != nil {
		return err
	}
	rate := u.uplink.known().Rate()
	switch {
	case !u.health.offers(request.Request.Chunk):
		apapi.Refuse(w, bidding.NotHeld)
	case !u.relaying.has(least, rate):
		apapi.Refuse(w, bidding.BackhaulBusy)
	case r.Method == http.MethodHead:
		w.Header().Del("Connection") // The request for the chunk follows.
		w.WriteHeader(http.StatusNoContent)
	default:
		parts := u.relaying.take(least, rate)
		if parts == 0 {
			apapi.Refuse(w, bidding.BackhaulBusy)
			return nil
		}
		defer u.relaying.release(parts)
		u.relayUp(w, r, &request, parts, least)
	}
	return nil
}

func (u *uploader) relayUp(w http.ResponseWriter, r *http.Request, request *apapi.ChunkRequest, parts int, least float64) {
	rate := u.uplink.known().Rate()
	slowest, stall := rate/slowReader, relayStall
	if least > 0 {
		slowest = min(slowest, least)
		stall += seconds(wire.UnsentBytes / least) // A write waits for the kernel's queue, however steadily that is taken.
	}
	size := float64(u.store.Size(request.Request.Chunk))
	ctx, cancel := context.WithTimeout(r.Context(), relayStall+seconds(size/slowest))
	defer cancel()
	apapi.TellRate(w, rate*u.relaying.share(parts))
	if c, open := u.contacts.of(r); open {
		c.socket.Paced(int(relayFlight * min(rate*u.relaying.share(parts), 2*least))) // A site asks for half of its own rate.
		defer c.socket.Paced(0)
	}
	var own valve
	u.sendUp(w, r.WithContext(ctx), request, stall, func(ctx context.Context, bytes int) error {
		_, rate := u.uplink.usage()
		own.set(rate * u.relaying.share(parts))
		err := own.wait(ctx)
		own.pay(bytes)
		u.uplink.pay(bytes) // Fills wait that off.
		return err
	})
}

// A turn waits until so many more bytes may go up.
type turn func(ctx context.Context, bytes int) error

// sendUp verifies a chunk, and answers a peer's request for it.
func (u *uploader) sendUp(w http.ResponseWriter, r *http.Request, request *apapi.ChunkRequest, stall time.Duration, await turn) {
	reader, err := u.health.open(r.Context(), request.Request.Chunk)
	if err != nil {
		apapi.Refuse(w, bidding.NotHeld)
		return
	}
	defer reader.close()
	size := reader.size()
	if request.Request.From >= size {
		apapi.Refuse(w, bidding.Malformed)
		return
	}
	request.Admit(w, apapi.Answer{}, size)
	out := newAnswerBody(w, stall, func() {})
	_ = u.pour(r, out, reader, request.Request.From, request.End(size), await) // If it fails, the peer sees a short body.
}

// pour writes a range of a chunk, a piece at each turn.
func (u *uploader) pour(r *http.Request, out *answerBody, reader *reading, from, to int64, await turn) error {
	sent, most := u.metrics.sentBytes.WithLabelValues("peer"), backhaulPiece(u.uplink.known().Rate())
	for from < to {
		piece, err := reader.slice(r.Context(), from, min(most, to-from))
		if err != nil {
			return err
		}
		err = await(r.Context(), len(piece))
		if err != nil {
			return err
		}
		began := time.Now()
		err = out.write(piece)
		u.uplink.wrote(len(piece), time.Since(began))
		if err != nil {
			return err
		}
		from += int64(len(piece))
		sent.Add(float64(len(piece)))
	}
	return nil
}
