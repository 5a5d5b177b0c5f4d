package holder

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// MostUploads at a time are few, so that a peer which would get a thin share asks elsewhere.
	MostUploads = 3

	// maxRestSeconds bounds the wait of a lane whose feeds have all refused, which doubles each time.
	maxRestSeconds = 4
)

// want is a chunk to fill.
type want struct {
	id    chunk.ID
	bytes int64
	// rank is the place in the order of filling.
	rank int32
	tier uint8
	// byValue marks a copy of a release's later steps. Those go by their margins.
	byValue bool
	margin  uint8
}

// Priority orders the lanes that are filled ahead by value, from their next chunk's margin and the rounds in which
// all their feeds have just refused. A busy uplink costs a lane little, and a feed that lags soon puts it behind the others.
func Priority(margin, refusals int) int { return 8*margin - refusals*refusals }

// sortWants puts wants in the order of filling. Within a tier, those ahead go batch by batch, as a
// chain takes them, or by margin, as steps do. Then come the chunks that the most peers wait for, so that a feed tends to have
// a chunk by the time that it is asked, and then the most valuable.
func sortWants(wants []want, s *setting) {
	for i := range wants {
		w, p := &wants[i], s.parts[wants[i].tier]
		c, _ := p.share.Find(w.id)
		w.rank = int32(w.tier)<<24 | int32(p.feedsOf(c.Lane).Depth)<<8 | int32(^c.Level)
		w.byValue = w.tier == ahead && c.Batch == placement.ByValue
		switch {
		case w.byValue:
			w.margin = uint8(placement.Margin(c.Level, p.share.Reach()[p.share.ReachOf(c.Lane)].Level()))
			w.rank |= int32(^w.margin) << 16
		case w.tier == ahead:
			w.rank |= int32(c.Batch) << 16
		}
	}
	slices.SortFunc(wants, func(a, b want) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.id.Track, b.id.Track), cmp.Compare(a.id.Index, b.id.Index))
	})
	for i := range wants {
		wants[i].rank = int32(i)
	}
}

// backlog is what one tier lacks of one lane. All of it comes from the same feeds.
type backlog struct {
	wants []want // the next one last
	// feeds are those of the named that were helpful when it last had a turn. After the origin has failed it, all are.
	named, feeds []int32
	originFailed bool
	// misses counts the refusals since the last success, and so picks the feed.
	feed, misses int
	// refusedAt is when all its feeds last refused, or 0 since a success.
	refusedAt, restUntil float64
}

func (s *backlog) head() *want { return &s.wants[len(s.wants)-1] }

func (s *backlog) pop() want {
	w := *s.head()
	s.wants = s.wants[:len(s.wants)-1]
	return w
}

// sift leaves out the feeds that are no help now.
func (s *backlog) sift(helps func(ap int32) bool) {
	if s == nil || helps == nil {
		return
	}
	feeds := slices.DeleteFunc(slices.Clone(s.named), func(ap int32) bool { return !s.originFailed && !helps(ap) })
	if !slices.Equal(feeds, s.feeds) {
		s.feeds, s.feed, s.misses = feeds, 0, 0
	}
}

func (s *backlog) priority() int {
	return Priority(int(s.head().margin), s.misses/max(len(s.feeds), 1))
}

// flight is a fill under way. It has no backlog if the setting no longer wants it.
type flight struct {
	want    want
	backlog *backlog
	began   float64
	// charge is what it has taken of the origin's allowance.
	charge int64
}

// queue picks the next chunk and its source.
type queue struct {
	backlogs    []*backlog
	flying      map[chunk.ID]flight
	flyingBytes int64
	ration      Ration
	aside       aside
	// inSteps says that a release's later steps are being filled.
	inSteps bool
}

// reset takes the wants in the order of filling.
func (q *queue) reset(wants []want, s *setting) {
	if q.flying == nil {
		q.flying = map[chunk.ID]flight{}
	}
	for id, f := range q.flying {
		q.flying[id] = flight{want: f.want, began: f.began, charge: f.charge}
	}
	unfinished := q.aside.empty() || slices.ContainsFunc(q.backlogs, func(s *backlog) bool { return len(s.wants) > 0 })
	q.backlogs, q.inSteps = nil, len(wants) > 0 && wants[len(wants)-1].byValue
	byLane, total := map[[2]int32]*backlog{}, int64(0)
	for _, w := range slices.Backward(wants) {
		p := s.parts[w.tier]
		c, _ := p.share.Find(w.id)
		key := [2]int32{int32(w.tier), c.Lane}
		st := byLane[key]
		if st == nil {
			feeds := p.feedsOf(c.Lane).Peers()
			st = &backlog{named: feeds, feeds: feeds}
			byLane[key], q.backlogs = st, append(q.backlogs, st)
		}
		if f, ok := q.flying[w.id]; ok {
			q.flying[w.id] = flight{want: w, backlog: st, began: f.began, charge: f.charge}
		} else {
			st.wants = append(st.wants, w)
		}
		if w.tier != ahead {
			total += w.bytes
		}
	}
	q.ration.Renew(total, unfinished, s.urgent)
}

// next gives the first chunk that a peer may have, or that no peer will. Once peers keep refusing,
// it gives one from the origin instead, if the allowance or the wait permits.
func (q *queue) next(now float64, fits func(*want) bool, helps func(ap int32) bool) (Fill, uint8, bool) {
	q.skim()
	q.aside.retry(now)
	var open, refused *backlog
	for _, s := range q.backlogs {
		if len(s.wants) == 0 || !fits(s.head()) {
			continue
		}
		if now >= s.restUntil && (q.ration.PeersOpen(now) || len(s.feeds) == 0) {
			open = earlier(open, s)
		}
		// The origin's bytes go to the chunk that the most peers wait for.
		if len(s.feeds) > 0 && s.misses >= len(s.feeds) && (refused == nil || s.head().rank < refused.head().rank) {
			refused = s
		}
	}
	open.sift(helps)
	switch {
	case open != nil && open.head().tier == ahead && refused != nil && refused.head().tier != ahead && q.ration.InCredit():
		return q.launch(now, refused, duty.Origin) // Filling ahead must not keep a placement waiting.
	case open != nil && len(open.feeds) == 0:
		return q.launch(now, open, duty.Origin)
	case open != nil:
		return q.launch(now, open, open.feeds[open.feed])
	case refused != nil && q.ration.OriginOpen(now, Patience(refused.head().tier != ahead, q.inSteps)):
		return q.launch(now, refused, duty.Origin)
	}
	return Fill{}, 0, false
}

// skim leaves no backlog with a chunk at its head whose track is set aside.
func (q *queue) skim() {
	if len(q.aside.turns) == 0 {
		return
	}
	for _, s := range q.backlogs {
		q.aside.skim(s)
	}
}

// earlier picks the backlog to try first. One that its feeds refused waits for the others' turn.
func earlier(a, b *backlog) *backlog {
	if a != nil && a.head().byValue && b.head().byValue {
		if cmp.Or(cmp.Compare(a.priority(), b.priority()), cmp.Compare(b.head().rank, a.head().rank)) < 0 {
			return b
		}
		return a
	}
	if a == nil || cmp.Or(cmp.Compare(b.head().tier, a.head().tier), cmp.Compare(b.refusedAt, a.refusedAt), cmp.Compare(b.head().rank, a.head().rank)) < 0 {
		return b
	}
	return a
}

func (q *queue) launch(now float64, s *backlog, from int32) (Fill, uint8, bool) {
	w := s.pop()
	f := flight{want: w, backlog: s, began: now}
	if from == duty.Origin {
		f.charge = Charge(w.bytes, len(s.feeds), len(s.named), q.inSteps)
	}
	q.ration.Spend(f.charge)
	q.flying[w.id], q.flyingBytes = f, q.flyingBytes+w.bytes
	return Fill{ID: w.id, Bytes: w.bytes, From: from}, w.tier, true
}

func (q *queue) land(id chunk.ID) flight {
	f := q.flying[id]
	delete(q.flying, id)
	q.flyingBytes -= f.want.bytes
	return f
}

func (q *queue) succeeded(f Fill) {
	s := q.land(f.ID).backlog
	q.aside.filled(f.ID.Track)
	q.ration.Earn(f.Bytes)
	if s != nil {
		s.originFailed = false
	}
	if f.From == duty.Origin {
		return
	}
	q.ration.Fed()
	if s != nil {
		s.misses, s.refusedAt = 0, 0
	}
}

// unknown holds nothing against the fill's source or its lane: the source was never asked.
func (q *queue) unknown(now float64, f Fill) {
	landed := q.land(f.ID)
	s := landed.backlog
	if s == nil {
		return
	}
	q.ration.Spend(-landed.charge)
	s.wants = append(s.wants, landed.want)
	q.aside.add(now, f.ID.Track)
}

func (q *queue) failed(now float64, f Fill) {
	landed := q.land(f.ID)
	s := landed.backlog
	if s == nil {
		return
	}
	if f.From == duty.Origin {
		// It goes to the back, or a chunk that nobody has would keep the rest of its lane from being filled.
		s.wants = slices.Insert(s.wants, 0, landed.want)
		// Its peers get another round first, so an origin that is down is not asked in a loop.
		q.ration.Spend(-landed.charge)
		s.misses, s.restUntil, s.originFailed = 0, now+1, true
		return
	}
	s.wants = append(s.wants, landed.want)
	q.ration.Refused(landed.began, now)
	if len(s.feeds) == 0 || s.feeds[s.feed] != f.From {
		return // Another fill has already moved the backlog on.
	}
	s.feed, s.misses = (s.feed+1)%len(s.feeds), s.misses+1
	if now-landed.began >= PatienceSeconds/2 {
		// A peer that is dark costs a time-out, not a round trip. One of those is as bad as a round.
		s.misses += len(s.feeds) - 1 - (s.misses-1)%len(s.feeds)
	}
	if rounds := s.misses / len(s.feeds); s.misses%len(s.feeds) == 0 {
		s.refusedAt, s.restUntil = now, now+doubled(rounds-1, maxRestSeconds)
	}
}
