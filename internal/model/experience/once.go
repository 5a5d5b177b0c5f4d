package experience

const (
	// A tablet's reports are numbered in series of seriesLength, each from a random start. So the leader needs one word
	// for a series, and can link a tablet's reports for about an hour only, as access points can by its alias.
	seriesLength = 64
	// mostSeries is 40 minutes' in a city of 240,000 tablets. Between that and twice as many are remembered.
	mostSeries = 1 << 18
)

// NextID gives the ID of the report after one, or of the first after 0.
func NextID(last, random uint64) uint64 {
	if last == 0 || (last+1)%seriesLength == 0 {
		return max(random-random%seriesLength, seriesLength)
	}
	return last + 1
}

// heardIDs has a bit for each report, by series.
type heardIDs struct {
	latest, earlier map[uint64]uint64
	// latestFrom and earlierFrom are when each was begun.
	latestFrom, earlierFrom float64
}

// Remembers reports whether the board still knows each report that it has heard since a time.
func (b *Board) Remembers(since float64) bool { return since >= b.heard.earlierFrom }

// add reports whether an ID is new.
func (h *heardIDs) add(now float64, id uint64) bool {
	if h.latest == nil {
		h.latest = map[uint64]uint64{}
	}
	if len(h.latest) >= mostSeries {
		*h = heardIDs{latest: map[uint64]uint64{}, earlier: h.latest, latestFrom: now, earlierFrom: h.latestFrom}
	}
	series, bit := id/seriesLength, uint64(1)<<(id%seriesLength)
	had := h.latest[series] | h.earlier[series]
	h.latest[series] = had | bit
	return had&bit == 0
}
