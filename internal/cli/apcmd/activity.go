package apcmd

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/activity"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/ap"
)

// runLogged runs an access point that writes its transfers and its offers to log.
func runLogged(ctx context.Context, cfg ap.Config, log *activity.Writer) error {
	cfg.OnTransfer = func(t ap.Transfer) {
		kind := activity.Pull
		if t.Fill {
			kind = activity.Fill
		}
		log.Add(activity.Entry{Kind: kind, Start: t.First, End: t.Last, AP: t.From, Track: t.Chunk.Track, Chunk: t.Chunk.Index, Bytes: t.Bytes})
	}
	offers := ap.NewOfferWatch()
	cfg.OnOffers = offers.Note
	daemon, err := ap.New(cfg)
	if err != nil {
		return err
	}
	go offers.Follow(ctx, daemon, func(at time.Time, copies []chunk.ID) {
		log.Add(activity.Entry{Kind: activity.Offers, End: at, AP: duty.Origin, Copies: copies})
	})
	return daemon.Run(ctx)
}
