package sim

import (
	"math"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
)

// What access points and tablets are sent beside chunks, in bytes above TCP.
const (
	// handshakeBytes opens a connection, and offerBytes is what a welcome has for each look.
	handshakeBytes, offerBytes = 1100, 400
	// welcomeBytes answers a tablet's heartbeat, and newsBytes an access point's.
	welcomeBytes, newsBytes = 207, 32
	// describeBytes is the origin's answer with the hash of one chunk that is to be filled.
	describeBytes = 205
	// lookupBytes is the origin's signed word on a title's version.
	lookupBytes = 380
	// hashBytes is what a manifest has for each chunk.
	hashBytes = 40
)

const (
	tabletHeartbeat = 0.3
	// findGateway is the mean wait from the Wi-Fi's association until a searching tablet's next try.
	findGateway = 0.15
	// missGateway is the least time from one access point to the next. The tablet's next heartbeat
	// goes unanswered, it waits out the silence, and then it pauses.
	missGateway = tabletHeartbeat/2 + silence + 0.2
	// A station's news is summed into rows of at least leastNews, since a city's heartbeats would
	// fill the log. It takes at most newsShare of the backhaul, and so comes in pieces.
	leastNews, newsShare = 2000, 0.2
	// lookupRetry is the pause before a tablet asks again for a title's version.
	lookupRetry = 0.2
	// realChunkBytes is the size that smaller chunks are taken to be scaled down from. Control bytes are scaled alike.
	realChunkBytes = 3e6
)

// joinSeconds is the time from entering range until a tablet can say hello. TCP and TLS take a round trip each.
func joinSeconds(p *scenario.Physics) float64 { return p.JoinS + findGateway + 2*p.RadioRTTMs/1000 }

func (w *world) scale() float64 { return min(float64(w.city.ChunkBytes)/realChunkBytes, 1) }

func (w *world) scaled(bytes int) float64 { return math.Ceil(float64(bytes) * w.scale()) }

// contactBytes is what a tablet is sent for a contact of so many seconds, whether or not it plays.
func contactBytes(seconds float64) int {
	return handshakeBytes + int(welcomeBytes*(1+seconds/tabletHeartbeat))
}

// tell sends control bytes to a vehicle over the radio. They go ahead of the chunks under way.
func (s *station) tell(k *worker, now float64, v *vehicle, size int) (seconds float64) {
	bytes := k.scaled(size)
	rate, _ := v.radioRate(k, now)
	if rate <= 0 || v.lastView == score.None {
		return 0
	}
	seconds = bytes / rate
	for i := range s.sends {
		s.sends[i].delay(now, seconds/k.radioStreams())
	}
	k.rows.Add(score.Row{Kind: score.ControlBytes, AP: s.ap, View: v.lastView, Start: now, End: now, Bytes: int64(bytes)})
	return seconds
}

// download brings control bytes from the origin over the backhaul, ahead of the chunks under way.
func (s *station) download(k *worker, now float64, size int) (seconds float64) {
	bytes := k.scaled(size)
	seconds = bytes / s.backhaul.rate
	for i := range s.backhaul.pulls {
		s.backhaul.pulls[i].delay(now, seconds)
	}
	s.filled -= min(s.fillRate*seconds, s.filled)
	s.viewerTook += bytes
	k.used.origin.count(bytes, bytes)
	k.rows.Add(score.Row{Kind: score.ControlBytes, AP: s.ap, View: score.None, From: score.Origin, Start: now, End: now, Bytes: int64(bytes)})
	return seconds
}

// hearNews takes, at the end of a step, what the control plane has sent and what filling has needed.
func (s *station) hearNews(k *worker) {
	if !s.reachesOrigin() {
		return
	}
	b, step := &s.backhaul, k.end-k.now
	b.news += newsBytes*step/holder.HeartbeatSeconds + float64(k.plane.News(s.ap))
	if b.news >= leastNews {
		piece := math.Ceil(min(b.news, newsShare*b.rate*step/k.scale(), newsShare*realChunkBytes))
		b.news -= piece
		s.download(k, k.end, int(piece))
	}
}

// noteFilled adds the hash of each chunk filled. Feeds differ from lane to lane, so each chunk from a
// peer is taken to need a new connection.
func (s *station) noteFilled(k *worker, fromOrigin int64) {
	var meanChunk float64
	for rung := range k.city.Rungs() {
		meanChunk += float64(k.city.RungBytes(rung)) / float64(k.city.Rungs())
	}
	fromPeers := max(s.filled-float64(fromOrigin), 0)
	s.backhaul.news += (describeBytes*s.filled + handshakeBytes*fromPeers) / meanChunk
}

// fetchHashes has the station fetch a track's part of its manifest, unless it has it already. It
// can relay nothing of the track until then.
func (s *station) fetchHashes(k *worker, now float64, id chunk.TrackID) {
	b, index := &s.backhaul, int32(id)
	if b.tracks.Has(index) || !s.reachesOrigin() {
		return
	}
	b.tracks = append(b.tracks, make(chunk.Set, max(chunk.Words(index+1)-len(b.tracks), 0))...)
	b.tracks.Add(index)
	title, _ := k.plane.Title(id)
	chunks := k.city.Titles[title].Chunks
	b.tracksAt = now + s.cfg.BackhaulRTT + s.download(k, now, hashBytes*int(chunks))
}

// lookUp has the vehicle ask the origin for its title's version and manifest, over the radio or else
// over cellular. It gives when they have come or, if ok is false, when to ask again. Only a majority of
// the origin's nodes can answer.
func (v *vehicle) lookUp(k *worker, s *station, now float64) (at float64, ok bool) {
	size := lookupBytes + hashBytes*int(v.track.Count)*k.city.Rungs()
	if !k.shared.majority {
		return now + lookupRetry, false
	}
	if v.joined && s.reachesOrigin() {
		return now + 2*(s.cfg.RadioRTT+s.cfg.BackhaulRTT) + s.download(k, now, size) + s.tell(k, now, v, size), true
	}
	v.setCellularRate(k, now)
	if v.cellular.rate <= 0 {
		return now + lookupRetry, false
	}
	// The two ways race, so cellular loses its bytes if an access point is joined first.
	start := now + 2*k.city.CellularRTTMs/1000
	end := start + k.scaled(size)/v.cellular.rate
	join := k.roster.seats[v.index].join
	ok = join <= now || end < join
	if !ok {
		end = join
	}
	bytes := max(end-start, 0) * v.cellular.rate
	k.used.districts[v.cellularDistrict].count(bytes, bytes)
	k.used.origin.count(bytes, bytes)
	k.rows.Add(score.Row{Kind: score.ControlBytes, AP: score.None, View: v.view, Start: min(start, end), End: end, Bytes: int64(bytes)})
	return end, ok
}

// guide has the origin answer a vehicle's question, and charges both links for it.
func (s *station) guide(k *worker, now float64, v *vehicle, ask *guide.Ask) *guide.Answer {
	if !s.reachesOrigin() {
		return nil
	}
	k.known.Answer(ask, &k.answer)
	size := ask.Bytes() + k.answer.Bytes()
	s.download(k, now, size)
	s.tell(k, now, v, size)
	return &k.answer
}
