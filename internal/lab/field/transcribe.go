package field

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/activity"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/tablet"
)

// transcribe turns the programs' own logs into a trace, for drill.Judge.
func (s *Street) transcribe(c *cluster.Cluster) error {
	out, err := trace.Create(c.Records(), drill.StreetRecord(s.drill.Part()))
	if err != nil {
		return err
	}
	read := func(n *cluster.Node, each func(activity.Entry)) {
		readErr := activity.Read(n.Activity(), each)
		if !errors.Is(readErr, fs.ErrNotExist) { // A drill that failed early has said why.
			err = errors.Join(err, readErr)
		}
	}
	for i, n := range c.APs {
		read(n, func(e activity.Entry) { transcribeAP(out, int32(i), e) })
	}
	for i, n := range c.Tablets {
		finds := &finds{street: s, ahead: s.live.Vehicles[i].Contacts}
		read(n, func(e activity.Entry) { transcribeTablet(out, finds, e) })
		err = errors.Join(err, traceRider(out, filepath.Join(c.Records(), n.Name+cluster.HistoryExtension), int32(i)))
	}
	return errors.Join(err, out.Close())
}

// traceRider notes the number by which a vehicle's tablet goes in its history.
func traceRider(out *trace.Writer, path string, vehicle int32) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	first, err := history.NewReader(file).Next()
	if errors.Is(err, io.EOF) {
		return nil
	}
	out.Add(trace.Entry{Rider: &trace.Rider{Tablet: first.Tablet, Vehicle: vehicle}})
	return err
}

func transfer(kind score.Kind, e activity.Entry) *trace.Transfer {
	return &trace.Transfer{Kind: kind, Chunk: chunk.ID{Track: e.Track, Index: e.Chunk}, First: trace.At(e.Start), Last: trace.At(e.End), Bytes: e.Bytes}
}

func transcribeAP(out *trace.Writer, ap int32, e activity.Entry) {
	if e.Kind == activity.Offers {
		if score.Audited(ap) {
			out.Add(trace.Entry{Offering: &trace.Offering{At: trace.At(e.End), AP: ap, Chunks: e.Copies}})
		}
		return
	}
	t := transfer(score.Pull, e)
	if e.Kind == activity.Fill {
		t.Kind = score.Fill
	}
	t.AP, t.From = ap, e.AP
	out.Add(trace.Entry{Transfer: t})
}

func transcribeTablet(out *trace.Writer, finds *finds, e activity.Entry) {
	switch e.Kind {
	case activity.Verdict: // The history has it too.
	case activity.Joined:
		took, first := finds.joined(e)
		if first {
			out.Add(trace.Entry{Find: &trace.Wait{Seconds: took}})
		}
	default:
		t := transfer(drill.KindOf(tablet.Source(e.Kind)), e)
		t.AP, t.View, t.Rung = e.AP, e.Label, e.Rung
		out.Add(trace.Entry{Transfer: t})
	}
}

// finds matches one tablet's joins with its vehicle's contacts.
type finds struct {
	street *Street
	ahead  []scenario.Contact
}

// joined gives the seconds from the Wi-Fi's association until a join, if that is its contact's first.
func (f *finds) joined(e activity.Entry) (took float64, first bool) {
	at := e.End.Sub(f.street.drill.Zero).Seconds()
	i := slices.IndexFunc(f.ahead, func(c scenario.Contact) bool {
		return c.AP == e.AP && float64(c.Enter) <= at && at <= float64(c.Leave)
	})
	if i < 0 {
		return 0, false
	}
	took = at - float64(f.ahead[i].Enter) - f.street.city.JoinS
	f.ahead = f.ahead[i+1:]
	return took, true
}
