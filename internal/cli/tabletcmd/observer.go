package tabletcmd

import (
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/model/activity"
	"velmora.example/roadside.git/tablet"
)

func logJoin(name string) { slog.Info("joined an access point", "ap", name) }

// observer writes what the tablet does to log, unless that is nil.
func observer(log *activity.Writer) tablet.Observer {
	if log == nil {
		return tablet.Observer{Named: logJoin}
	}
	return tablet.Observer{
		Named: logJoin,
		Joined: func(ap int32) {
			log.Add(activity.Entry{Kind: activity.Joined, End: time.Now(), AP: ap})
		},
		Verdict: func(took time.Duration) {
			now := time.Now()
			log.Add(activity.Entry{Kind: activity.Verdict, Start: now.Add(-took), End: now, AP: tablet.Unknown})
		},
		Transfer: func(t tablet.Transfer) {
			log.Add(activity.Entry{
				Kind: activity.Kind(t.Source), Start: t.First, End: t.Last, AP: t.AP,
				Label: t.Label, Title: t.Title, Chunk: t.Chunk, Rung: t.Rung, Bytes: t.Bytes,
			})
		},
	}
}
