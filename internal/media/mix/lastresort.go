package mix

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// lastResortRate is the bits a second of all that a passenger must fetch to avoid a stall: 1/32 of the largest picture that
	// is cut. A separate sound has lastResortSoundRate of them.
	lastResortRate, lastResortSoundRate = 190e3, 46e3
	// smallEnough is how many times its last resort a rung may be, and serve as one.
	smallEnough = 1.5
)

// A Want is a ladder that has no last resort, and no rung that is small enough to serve as one.
type Want struct {
	// Largest and Smallest are the positions of its rungs in the manifest.
	Largest, Smallest int
	IsSound           bool
	// BitRate is what its last resort should have.
	BitRate float64
}

// Wants gives those of a title's Ladders, and then those of the sounds that go with them.
func Wants(m *title.Manifest, ladders []title.Ladder) (wants []Want) {
	if len(ladders) == 0 {
		return nil
	}
	top := m.Playlist(m.Entry)
	for i, l := range slices.Concat(ladders, separateSounds(m, top)) {
		last := l[len(l)-1]
		w := Want{Largest: l[0].Track, Smallest: last.Track, IsSound: i >= len(ladders), BitRate: lastResortRate}
		hasSeparateSound := func(v hls.Rendition) bool {
			return v.Role == hls.Variant && v.Path == last.Playlist && top.HasSeparateSound(v)
		}
		switch {
		case w.IsSound:
			w.BitRate = lastResortSoundRate
		case slices.ContainsFunc(top.Renditions, hasSeparateSound):
			w.BitRate -= lastResortSoundRate
		}
		shape := m.Tracks[last.Track].Shape()
		if !last.LastResort && 8*float64(shape.Bytes)/shape.Seconds > smallEnough*w.BitRate {
			wants = append(wants, w)
		}
	}
	return wants
}

// Lack says why one of a title's Ladders has no last resort, or gives "" if none wants one.
func Lack(m *title.Manifest, ladders []title.Ladder) title.Lack {
	wants := Wants(m, ladders)
	if len(wants) == 0 || wants[0].IsSound {
		return ""
	}
	track := wants[0].Smallest
	media := opening(m, m.Playlist(m.Entry), m.Tracks[track].Playlist)
	if media != nil && readRung(m, track, media).checkClear() != nil {
		return title.LackKey
	}
	return cmp.Or(m.Lack, title.LackAsking)
}
