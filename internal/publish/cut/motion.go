package cut

import (
	"context"
	"math"
	"math/big"
	"slices"
	"strings"
)

const (
	// Slides and stills are repeated at minRate: players need frames in every chunk, and each
	// costs a packet. Above maxRate, tablets' decoders fall behind.
	minRate, maxRate = 10, 60
	// rateSlack covers containers that round times to milliseconds.
	rateSlack = 0.05
	// A faster part counts if it keeps up fasterBy times the usual rate over burstFrames, which a camera's
	// jitter doesn't, and if it has fastShare of all frames.
	fasterBy, burstFrames, fastShare = 1.15, 12, 0.01
	// cinemaRate is enough for any motion, so a rate above maxRate is divided evenly if that leaves as much.
	cinemaRate = 47.9
	// pulldownCycle is the frames in which telecine spreads out four of a film, by repeating two fields.
	pulldownCycle = 5
)

// scan is how a recording's lines make up its frames.
type scan int

const (
	progressive scan = iota
	// interlaced frames hold two moments each. Others may be among them.
	interlaced
	// telecined frames hold a film's, whose fields can be put together again.
	telecined
)

// fieldOrder is in the words of ffmpeg's filters.
type fieldOrder string

const (
	asFlagged   fieldOrder = "auto"
	topFirst    fieldOrder = "tff"
	bottomFirst fieldOrder = "bff"
)

// motion is how a recording moves, and the steady frame rate that keeps that.
type motion struct {
	scan  scan
	order fieldOrder
	rate  *big.Rat
}

// whole gives the filters that make whole frames of those that are flagged as having fields.
func (m motion) whole() []string {
	bwdif := "bwdif=deint=interlaced:parity=" + string(m.order)
	switch m.scan {
	case interlaced:
		return []string{bwdif + ":mode=send_field"}
	case telecined:
		return []string{"fieldmatch=combmatch=full:order=" + string(m.order), bwdif + ":mode=send_frame"}
	}
	return nil
}

func (m motion) perSecond() float64 { return toFloat(m.rate) }

// steady gives the filters that repeat and drop whole frames to make the rate, without end.
func (m motion) steady() string {
	const fill = ":start_time=0:eof_action=pass,tpad=stop=-1:stop_mode=clone"
	if m.scan == telecined {
		return "fps=" + times(m.rate, pulldownCycle, pulldownCycle-1).String() + fill + ",decimate"
	}
	return "fps=" + m.rate.String() + fill
}

func times(rate *big.Rat, by, over int64) *big.Rat {
	return new(big.Rat).Mul(rate, big.NewRat(by, over))
}

func findMotion(ctx context.Context, dir string, r recording, frames []frame) (motion, error) {
	var shown, secondFields []float64
	flagged := map[fieldOrder]bool{}
	for i, f := range frames {
		shown = append(shown, f.at)
		if f.order != "" && i+1 < len(frames) {
			secondFields = append(secondFields, (f.at+frames[i+1].at)/2)
			flagged[f.order] = true
		}
	}
	rate := steadyRate(r.picture, shown)
	if len(flagged) == 0 {
		return motion{scan: progressive, rate: rate}, nil
	}
	seen := fieldLog{combed: map[fieldOrder]int{}}
	arguments := slices.Concat(r.input(), words("-map 0:%d -vf idet,metadata=print:direct=1:file=%s -noautoscale -f null -", r.picture.Index, toOutput))
	err := job{program: "ffmpeg", arguments: arguments, output: seen.hear, overruns: r.overruns()}.run(ctx, dir)
	order := asFlagged
	if len(flagged) == 1 { // Encoders often set one order for all, and the wrong one makes all motion shudder.
		order = seen.order()
	}
	const telecineRate = 30
	if math.Round(toFloat(rate)) == telecineRate && seen.isTelecine() {
		return motion{telecined, order, times(rate, pulldownCycle-1, pulldownCycle)}, err
	}
	return motion{interlaced, order, steadyRate(r.picture, slices.Concat(shown, secondFields))}, err
}

// fieldLog gathers what ffmpeg's idet filter sees in the frames' fields.
type fieldLog struct {
	frames int
	// repeats counts the frames that repeat a field, and sinceRepeat the frames since the last such.
	repeats, sinceRepeat int
	combed               map[fieldOrder]int
	// unexplained counts the combed frames that are not near a repeat.
	unexplained int
}

func (l *fieldLog) hear(line string) {
	key, value, _ := strings.Cut(line, "=")
	order := fieldOrder(value)
	switch {
	case key == "lavfi.idet.repeated.current_frame":
		l.frames++
		l.sinceRepeat++
		if value != "neither" {
			l.repeats++
			l.sinceRepeat = 0
		}
	case key == "lavfi.idet.single.current_frame" && (order == topFirst || order == bottomFirst):
		l.combed[order]++
		if l.sinceRepeat > pulldownCycle {
			l.unexplained++
		}
	}
}

// order overrules the flags only on evidence that noise can't give.
func (l *fieldLog) order() fieldOrder {
	const odds = 10
	switch {
	case l.combed[topFirst] > odds*(l.combed[bottomFirst]+1):
		return topFirst
	case l.combed[bottomFirst] > odds*(l.combed[topFirst]+1):
		return bottomFirst
	}
	return asFlagged
}

// isTelecine is wary. A film that is taken for video looks right and only costs bytes, while video that is
// taken for a film jerks. Scenes that stand still show no repeats, so half of them will do.
func (l *fieldLog) isTelecine() bool {
	const mostUnexplained = 0.01
	combed := l.combed[topFirst] + l.combed[bottomFirst]
	return l.repeats*pulldownCycle >= l.frames && float64(l.unexplained) <= mostUnexplained*float64(combed)
}

// steadyRate gives the recording's usual frame rate, or a multiple of it that also has room for its fastest part.
func steadyRate(picture stream, shown []float64) *big.Rat {
	shown = slices.Compact(slices.Sorted(slices.Values(shown)))
	// Frames are timed in pairs, since those of a film on a DVD last two fields and three in turn.
	measured := rateAt(shown, 2, 0.5)
	needed := max(minRate, measured)
	fastest := rateAt(shown, burstFrames, 1-fastShare)
	if fastest > fasterBy*measured {
		needed = max(needed, fastest)
	}
	if needed == minRate && measured < minRate/2 { // Such slides have no rhythm to keep.
		return big.NewRat(minRate, 1)
	}
	usual := exactRate(picture, measured)
	rate := times(usual, int64(math.Ceil(needed/measured*(1-rateSlack))), 1)
	if toFloat(rate) <= maxRate {
		return rate
	}
	divided := times(usual, 1, int64(math.Ceil(toFloat(usual)/maxRate)))
	if toFloat(divided) >= cinemaRate {
		return divided
	}
	return big.NewRat(maxRate, 1)
}

// rateAt gives a quantile of the frame rates over so many frames, or 0 for a still.
func rateAt(shown []float64, frames int, quantile float64) float64 {
	frames = min(frames, len(shown)-1)
	if frames < 1 {
		return 0
	}
	var rates []float64
	for i := frames; i < len(shown); i++ {
		rates = append(rates, float64(frames)/(shown[i]-shown[i-frames]))
	}
	slices.Sort(rates)
	return rates[int(quantile*float64(len(rates)-1))]
}

// exactRate gives a measured rate exactly as the header has it, if that agrees. A header may count frames
// where fields are measured, or the frames or fields that telecine would make.
func exactRate(picture stream, measured float64) *big.Rat {
	for _, text := range []string{picture.BaseRate, picture.MeanRate} {
		declared, ok := new(big.Rat).SetString(text)
		if !ok {
			continue
		}
		film := times(declared, pulldownCycle-1, pulldownCycle)
		for _, rate := range []*big.Rat{declared, times(declared, 2, 1), film, times(film, 1, 2)} {
			if math.Abs(toFloat(rate)/measured-1) < rateSlack {
				return rate
			}
		}
	}
	return big.NewRat(max(1, int64(math.Round(measured))), 1)
}
