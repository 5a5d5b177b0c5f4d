package announce

import (
	"context"
	"log/slog"
	"slices"

	"github.com/mdlayher/genetlink"

	"velmora.example/roadside.git/internal/base/pause"
)

// From the kernel's nl80211.h.
const wifiFamily, stationsGroup, newStation = "nl80211", "mlme", 19

// watchJoins signals each station that begins to join a radio of this machine's, until ctx ends. That needs no privilege.
// A machine with no radio has no signals.
func watchJoins(ctx context.Context) <-chan struct{} {
	joins := make(chan struct{}, 1)
	conn, err := genetlink.Dial(nil)
	if err != nil {
		return nil
	}
	family, err := conn.GetFamily(wifiFamily)
	group := slices.IndexFunc(family.Groups, func(g genetlink.MulticastGroup) bool { return g.Name == stationsGroup })
	if err != nil || group < 0 || conn.JoinGroup(family.Groups[group].ID) != nil {
		slog.Debug("the site hears of no station's join, so it announces itself only once a second")
		_ = conn.Close()
		return nil
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	go func() {
		for ctx.Err() == nil {
			events, _, err := conn.Receive()
			if err != nil { // Events were lost in a flood.
				pause.For(ctx, sendEvery)
			}
			if slices.ContainsFunc(events, func(m genetlink.Message) bool { return m.Header.Command == newStation }) {
				select {
				case joins <- struct{}{}:
				default:
				}
			}
		}
	}()
	return joins
}
