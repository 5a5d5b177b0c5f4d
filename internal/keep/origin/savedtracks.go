package origin

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// Once a manifest is lost, only its saved tracks say which chunks a sweep must spare. Any node's will do, since a
// track's ID is its hash.

const (
	pathSavedTrack = "/peer/v1/saved-track"
	savedTrackWait = 3 * time.Second
)

func (n *Node) serveSavedTrack(r *http.Request, id chunk.TrackID) ([]byte, error) {
	track, err := n.outlines.SavedTrack(r.Context(), id)
	if err != nil {
		return nil, wire.Errorf(http.StatusNotFound, "%s has not saved track %d", n.group.Self.Name, id)
	}
	return track.Encode(), nil
}

// copyTrack reports whether another node has given this one a track.
func (n *Node) copyTrack(ctx context.Context, id chunk.TrackID) bool {
	ctx, cancel := context.WithTimeout(ctx, savedTrackWait)
	defer cancel()
	others := n.group.Others()
	answers := peer.Ask(others, func(node peer.Peer) (*title.Track, error) {
		encoded, err := peer.Call[[]byte](ctx, n.group, node, pathSavedTrack, id)
		if err != nil {
			return nil, err
		}
		return title.DecodeTrack(id, encoded)
	})
	for range others {
		answer := <-answers
		if answer.Err == nil {
			n.outlines.AddTrack(ctx, answer.Value)
			return true
		}
	}
	return false
}
