package cut

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
)

// Whatever its container, each stream is followed from the file to the title: its packets, at the times that the file
// gives them, then what is decoded of those, and then what is converted. Each must agree with the one before.

// stepSlack is by how many seconds they may differ, however long the film is.
const stepSlack = 0.25

// span is a stretch of time, in seconds.
type span struct{ from, to float64 }

// noSpan is what any span widens.
var noSpan = span{math.Inf(1), math.Inf(-1)}

func (s span) shifted(by float64) span { return span{s.from + by, s.to + by} }
func (s span) widened(by float64) span { return span{s.from - by, s.to + by} }
func (s span) with(other span) span    { return span{min(s.from, other.from), max(s.to, other.to)} }
func (s span) within(other span) span  { return span{max(s.from, other.from), min(s.to, other.to)} }
func (s span) has(at float64) bool     { return at >= s.from && at <= s.to }
func (s span) isEmpty() bool           { return s.to <= s.from }

// coverage is the times at which a stream has something, in order. Gaps too short to notice are closed.
type coverage []span

func coverageOf(spans []span) (c coverage) {
	byStart := func(a, b span) int { return cmp.Compare(a.from, b.from) }
	for _, s := range slices.SortedFunc(slices.Values(spans), byStart) {
		if last := len(c) - 1; last >= 0 && s.from <= c[last].to+stepSlack {
			c[last] = c[last].with(s)
		} else {
			c = append(c, s)
		}
	}
	return c
}

func (c coverage) isNear(at float64) bool {
	i, _ := slices.BinarySearchFunc(c, at, func(s span, at float64) int { return cmp.Compare(s.to+stepSlack, at) })
	return i < len(c) && c[i].from-stepSlack <= at
}

func (c coverage) whole() span {
	if len(c) == 0 {
		return noSpan
	}
	return c[0].with(c[len(c)-1])
}

// account is what has become of the picture or a sound, on ffmpeg's clock.
type account struct {
	stream
	// given has the time of each packet that is to be played and says when. isAllTimed is set if all do.
	given      []span
	isAllTimed bool
	decoded    []span
	converted  span
}

// frameForEachPacket has the codecs in which no packet merely says that the picture stays as it is.
var frameForEachPacket = []string{"h264", "hevc", "mpeg1video", "mpeg2video", "vp9", "av1", "mjpeg", "prores", "dnxhd", "dvvideo"}

// discrepancy says how a stream differs in the part that is published, if it does. Ragged ends need not be decoded.
func (a account) discrepancy(film span, hasRaggedEnds bool) string {
	given, decoded := coverageOf(a.given), coverageOf(a.decoded)
	due := film
	if hasRaggedEnds {
		due = film.within(decoded.whole())
	}
	isAllDecoded := !a.isPicture() || slices.Contains(frameForEachPacket, a.Codec)
	for _, packet := range a.given {
		if isAllDecoded && due.has(packet.from) && !decoded.isNear(packet.from) {
			return fmt.Sprintf("would lack what it has at %.1f s", packet.from-film.from)
		}
	}
	for _, frame := range a.decoded {
		if a.isPicture() && a.isAllTimed && film.has(frame.from) && !given.isNear(frame.from) {
			return fmt.Sprintf("would show a frame at %.1f s that belongs elsewhere", frame.from-film.from)
		}
	}
	want, got := decoded.whole().within(film), a.converted.within(film)
	switch {
	case math.Abs(got.from-want.from) > stepSlack:
		return fmt.Sprintf("would begin at %.1f s instead of %.1f s", got.from-film.from, want.from-film.from)
	case got.to < want.to-stepSlack || got.to > want.to+stepSlack && !a.isPicture(): // A last frame may get a second field.
		return fmt.Sprintf("would end at %.1f s instead of %.1f s", got.to-film.from, want.to-film.from)
	}
	return ""
}

// openAccount notes the packets of one of r.timed(). They are the file's own, unless its clock has jumps that are closed.
func openAccount(r recording, t timeline, s stream) account {
	packets, origin := r.airings[s.Index].packets, t.origin
	if r.clock.isMended() {
		packets, origin = t.copied[s.Index].packets, 0
	}
	a := account{stream: s, isAllTimed: true, decoded: t.decoded(s), converted: noSpan}
	for _, p := range packets {
		a.isAllTimed = a.isAllTimed && p.saysShown
		if p.saysShown && !p.isHidden {
			a.given = append(a.given, span{p.shown, p.shown}.shifted(-origin))
		}
	}
	return a
}

// checkAccounts refuses a conversion whose picture or sounds are not the file's. The encoder was given frames over the
// span encoded, on the title's clock.
func checkAccounts(ctx context.Context, dir string, r recording, t timeline, encoded span) error {
	var accounts []account
	if r.picture.Disposition.Cover == 0 { // Cover art has no time.
		a := openAccount(r, t, r.picture)
		a.converted = encoded.shifted(t.start)
		accounts = append(accounts, a)
	}
	for _, s := range r.sounds {
		written, err := readAirings(ctx, dir, recording{path: soundFile(s)})
		if err != nil {
			return err
		}
		a := openAccount(r, t, s)
		for _, p := range written[0].packets {
			a.converted = a.converted.with(p.span().shifted(t.start))
		}
		accounts = append(accounts, a)
	}
	for _, a := range accounts {
		if how := a.discrepancy(t.film(), r.capture || r.Capture || t.ragged); how != "" {
			return misread(r, a.stream, how)
		}
	}
	return nil
}

func misread(r recording, s stream, how string) error {
	return fmt.Errorf("ffmpeg doesn't read %s as it is: %s %s. Export the film again as a plain MP4, and publish that", r.path, s, how)
}
