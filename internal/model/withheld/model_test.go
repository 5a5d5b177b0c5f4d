package withheld_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	. "velmora.example/roadside.git/internal/model/withheld"
)

var seeds = flag.Int("seeds", 200, "the number of histories that TestDevicesFollowTheModel tries")

// TestDevicesFollowTheModel drives real lists through restores, rotations, partitions, nodes that lag, wrong clocks, restarts,
// lost disks, and sites that leave parts out. After each move, on the device that it touched:
//
//   - What any version that it has heard purges or revokes is refused.
//   - No view begins against the last word that it has heard, on a grant that did not allow for that.
//   - Nothing else is ended, and a device that has caught up bars nothing that the origin grants.
//   - Once it has handed back, the origin honours each last word of an operator's that it has heard.
func TestDevicesFollowTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			moves := slices.Concat(
				slices.Repeat([]func(){w.changeTerms, w.grant, w.siteMeetsOrigin, w.tabletMeetsSite}, 6),
				slices.Repeat([]func(){w.publish, w.remake, w.purge, w.endCredential, w.limitAge, w.siteMeetsLaggingNode, w.tabletMeetsThief, w.restart}, 2),
				[]func(){w.backUp, w.restore, w.forgetPurges, w.rotate, w.setClock, w.loseDisk, w.revokeMany, w.meetOtherCluster},
			)
			for range 300 {
				pick(w, moves)()
			}
		})
	}
}

const cluster Cluster = 7

// origin is a catalogue. Its copy is a backup, or the mirror of a node that lags.
type origin struct {
	version Version
	entries map[Key]Entry
	titles  map[chunk.TrackID]Title
	// purgedAt has the move of each purge that is listed.
	purgedAt map[chunk.TrackID]int64
}

func (o origin) clone() origin {
	return origin{o.version, maps.Clone(o.entries), maps.Clone(o.titles), maps.Clone(o.purgedAt)}
}

type device struct {
	*List
	step int
	// heard has the latest entries of all the versions that it has reached, and seen the latest stamps in any part.
	heard map[Key][]Entry
	seen  map[Key]Stamp
	// seenOpen has the latest stamp with which any part has had a version open. A publish opens one under the same.
	seenOpen map[Key]Stamp
	// ended has the serials that those versions revoke.
	ended map[string]bool
	// reached has its highest revision in each era.
	reached map[uint32]int64
}

// granted is a grant, with the stamps that its origin knew.
type granted struct {
	Grant
	title chunk.TrackID
	known map[Key]Stamp
}

// A word is an operator's on one of a title's terms, or on a version, whatever the list makes of it.
type word struct {
	Entry
	list Version
	move int64
}

type credential struct {
	subject string
	since   Stamp
	isEnded bool
}

type world struct {
	t      *testing.T
	random *rand.Rand
	now    int64
	step   int
	// move counts the commits, and stands for the time of grants and purges.
	move int64

	origin
	states         map[Version]origin
	backups, nodes []origin
	sites, tablets []*device

	grants []granted
	words  map[Key]word
	// horizon is the latest move that any has passed, and lost has the versions that a restore has lacked.
	horizon     int64
	lost        map[chunk.TrackID]bool
	credentials map[string]*credential
	// sources has the version from which each remake was made.
	sources map[chunk.TrackID]Edition
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: 1000, origin: origin{Version{Cluster: cluster, Era: 1}, map[Key]Entry{}, map[chunk.TrackID]Title{}, map[chunk.TrackID]int64{}},
		states: map[Version]origin{}, words: map[Key]word{}, lost: map[chunk.TrackID]bool{}, credentials: map[string]*credential{},
		sources: map[chunk.TrackID]Edition{},
	}
	for range 3 {
		w.sites, w.tablets = append(w.sites, newDevice(0)), append(w.tablets, newDevice(0))
		w.publish()
	}
	w.backUp()
	return w
}

func newDevice(step int) *device {
	d := &device{List: new(List), step: step, seen: map[Key]Stamp{}, seenOpen: map[Key]Stamp{}}
	d.forget()
	d.Keep(cluster)
	return d
}

func (d *device) forget() {
	d.heard, d.ended, d.reached = map[Key][]Entry{}, map[string]bool{}, map[uint32]int64{}
}

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

func (w *world) anyDevice() *device { return pick(w, slices.Concat(w.sites, w.tablets)) }

// keysAt is as in package trust: of three steps, the second switches and the third retires.
func keysAt(step int) Keys { return Keys{InUse: 1 + (step+1)/3, Oldest: 1 + step/3} }

func (w *world) commit(entries ...Entry) {
	w.move++
	w.version.Revision += 1 + w.random.Int64N(3)
	for _, e := range entries {
		e.Revision = w.version.Revision
		w.entries[e.Key] = e
		if e.Kind == Purge {
			delete(w.entries, Key{Kind: Terms, Track: e.Track})
			w.purgedAt[e.Track] = w.move
		}
	}
	w.states[w.version] = w.clone()
	w.nodes = append(w.nodes[max(len(w.nodes)-5, 0):], w.states[w.version])
}

func (w *world) stamp() Stamp { return Stamp{Era: w.version.Era, Count: w.version.Revision + 1} }

func (w *world) limitAge() {
	w.commit(Entry{Key: Key{Kind: AgeLimit}, Since: w.stamp(), Age: pick(w, []*int{nil, new(0), new(12), new(16)})})
}

// endCredential revokes a subject, or enrols it again.
func (w *world) endCredential() {
	entry := Entry{Key: Key{Kind: Credential, Subject: fmt.Sprint("tablet/", w.random.IntN(4))}, Since: w.stamp()}
	for _, c := range w.credentials {
		c.isEnded = c.isEnded || c.subject == entry.Subject
	}
	if w.random.IntN(3) > 0 {
		entry.Serial = fmt.Sprint(len(w.credentials))
		w.credentials[entry.Serial] = &credential{subject: entry.Subject, since: entry.Since}
	}
	w.commit(entry)
}

// revokeMany makes the list long enough for runs of several parts.
func (w *world) revokeMany() {
	if len(w.entries) > 100 && w.random.IntN(4) > 0 {
		return
	}
	for batch := range 2 {
		var entries []Entry
		for i := range 70 {
			entries = append(entries, Entry{Key: Key{Kind: Credential, Subject: fmt.Sprint("ap/", batch, "-", i)}, Since: w.stamp()})
		}
		w.commit(entries...)
	}
}

// setClock puts the origin's anywhere. No device's own clock has a say.
func (w *world) setClock() { w.now = 850 + w.random.Int64N(300) }

func withholds(e Entry, now int64) bool {
	return e.Withdrawn || now < e.From || e.Until != 0 && now >= e.Until
}

func (w *world) grantOf(t Title) (g granted, isOpen bool) {
	if len(t.Editions) == 0 {
		return g, false
	}
	g = granted{Grant{First: t.Editions[len(t.Editions)-1].First, Given: w.version, At: w.move}, t.ID, map[Key]Stamp{}}
	for _, key := range append(g.terms(), Key{Kind: AgeLimit}) {
		g.known[key] = w.entries[key].Since
	}
	return g, !withholds(Entry{Withdrawn: t.Withdrawn, From: t.From, Until: t.Until}, w.now)
}

func (g granted) terms() []Key {
	return []Key{{Kind: Terms, Track: g.First}, {Kind: Withdrawal, Track: g.title}, {Kind: StartDate, Track: g.title}, {Kind: EndDate, Track: g.title}}
}

func (w *world) grant() {
	if g, isOpen := w.grantOf(w.anyTitle()); isOpen {
		w.grants = append(w.grants, g)
		d := w.anyDevice()
		w.t.Logf("%p is offered a view", d)
		w.check(d)
	}
}

func (w *world) backUp() { w.backups = append(w.backups, w.clone()) }

// restore opens at once, as for an operator who gives up every site. Its revisions begin again.
func (w *world) restore() {
	era := w.version.Era + 1 + w.random.Uint32N(100)
	w.origin = pick(w, w.backups).clone()
	for _, g := range w.grants {
		w.lost[g.First] = w.lost[g.First] || !w.keeps(g.title, g.First)
	}
	w.version = Version{Cluster: cluster, Era: era}
	loaded := slices.SortedFunc(maps.Values(w.entries), func(a, b Entry) int { return compareKeys(a.Key, b.Key) })
	for i, e := range loaded {
		e.Revision = 1 // A title's entries are of one record.
		if e.Kind == Credential {
			e.Revision += int64(i / 100)
		}
		w.entries[e.Key], w.version.Revision = e, max(w.version.Revision, e.Revision)
	}
	w.commit()
}

func compareKeys(a, b Key) int { return slices.Compare([]byte(fmt.Sprint(a)), []byte(fmt.Sprint(b))) }

// rotate takes a step. Before the third, a device either catches up, or sleeps through it. What that one alone knew may be a
// thief's, and is not held against it.
func (w *world) rotate() {
	for _, d := range slices.Concat(w.sites, w.tablets) {
		if keysAt(w.step+1).Oldest == keysAt(w.step).Oldest {
			break
		}
		if w.random.IntN(3) == 0 {
			d.forget()
		} else {
			w.catchUp(d)
		}
	}
	w.step++
}

func (w *world) sign(o origin, has Version) []*Part {
	after, lacks := Start(o.version, has)
	if !lacks {
		return nil
	}
	changed := slices.DeleteFunc(slices.Collect(maps.Values(o.entries)), func(e Entry) bool { return e.Revision <= after })
	run := Run(after, o.version, nil, changed, keysAt(w.step))
	for _, p := range run {
		p.Signer, p.Signed = keysAt(w.step).InUse, []byte("signed")
	}
	return run
}

// offer gives a device some parts, unless one has a signature that it refuses.
func (w *world) offer(d *device, parts []*Part) {
	d.step = w.step // Any handshake tells it.
	if slices.ContainsFunc(parts, func(p *Part) bool { return p.Signer < keysAt(d.step).Oldest }) {
		return
	}
	before := d.Version()
	change, err := d.Consider(parts, keysAt(d.step))
	require.NoError(w.t, err)
	d.Apply(change)
	for _, p := range parts {
		w.t.Logf("%p at %v, step %d, is offered %d to %v by key %d, and is then at %v", d, before, d.step, p.From, p.To, p.Signer, d.Version())
		for _, e := range p.Entries {
			if d.seen[e.Key].Less(e.Since) {
				d.seen[e.Key] = e.Since
			}
			if e.Kind == Terms && !e.Withdrawn && d.seenOpen[e.Key].Less(e.Since) {
				d.seenOpen[e.Key] = e.Since
			}
			if had := d.heard[e.Key]; had != nil && had[0].Since == e.Since && !e.EndsViews() { // A merge may have tightened one.
				d.heard[e.Key] = append(had, e)
			}
		}
	}
	if d.Version() != before {
		w.hear(d)
	}
	w.check(d)
}

// hear holds a device to all that the origin had at its version, whatever it was sent. One that has slept through a rotation
// is held to nothing until the whole list has come again.
func (w *world) hear(d *device) {
	_, chain, _ := d.Parts()
	if slices.ContainsFunc(chain, func(p *Part) bool { return p.Signer < keysAt(w.step).Oldest }) {
		return
	}
	state, exists := w.states[d.Version()]
	require.True(w.t, exists)
	d.reached[state.version.Era] = max(d.reached[state.version.Era], state.version.Revision)
	for key, e := range state.entries {
		switch had := d.heard[key]; {
		case had == nil || had[0].Since.Less(e.Since):
			d.heard[key] = []Entry{e}
		case had[0].Since == e.Since && key.Kind != Credential:
			d.heard[key] = append(had, e)
		}
	}
	for serial, c := range w.credentials {
		e := state.entries[Key{Kind: Credential, Subject: c.subject}]
		d.ended[serial] = d.ended[serial] || c.since.Less(e.Since)
	}
}

func (w *world) catchUp(d *device) {
	for range 2 {
		w.offer(d, w.sign(w.origin, d.Wants(keysAt(w.step))))
		w.merge(d.Owed(keysAt(w.step)))
	}
	require.Equal(w.t, w.version, d.Version())
	require.Empty(w.t, d.Owed(keysAt(w.step)))
	for key, heard := range d.heard {
		_, isPurged := w.words[Key{Kind: Purge, Track: key.Track}]
		if !isPurged && w.entries[key].Since.Less(heard[0].Since) {
			w.t.Fatalf("%v has not come back to the origin", key)
		}
	}
	for _, t := range w.titles {
		w.checkHonoured(d, t)
		if g, isOpen := w.grantOf(t); isOpen {
			require.Equal(w.t, Open, d.Bars(g.Grant, w.now), "it bars what the origin grants")
			require.Nil(w.t, d.AgeLimit(g.Given, ""), "it overrules the settings of a fresh grant")
		}
	}
}

// siteMeetsOrigin may be cut off before it has handed anything back.
func (w *world) siteMeetsOrigin() {
	site := pick(w, w.sites)
	if w.random.IntN(2) == 0 {
		w.catchUp(site)
	} else {
		w.offer(site, w.sign(w.origin, site.Wants(keysAt(w.step))))
	}
}

// siteMeetsLaggingNode gets a whole list or some changes, which may be of an earlier era.
func (w *world) siteMeetsLaggingNode() {
	site, node := pick(w, w.sites), pick(w, w.nodes)
	w.offer(site, w.sign(node, pick(w, []Version{{}, site.Version(), pick(w, w.nodes).version})))
}

func (w *world) tabletMeetsSite() {
	tablet, site := pick(w, w.tablets), pick(w, w.sites)
	if tablet.Behind(site.Version(), keysAt(w.step)) {
		w.offer(tablet, site.After(tablet.Wants(keysAt(w.step))))
	}
	w.offer(site, tablet.After(site.Version()))
}

// tabletMeetsThief is given any of the parts that a stolen site has.
func (w *world) tabletMeetsThief() {
	tablet, site := pick(w, w.tablets), pick(w, w.sites)
	parts := site.After(pick(w, []Version{{}, tablet.Version()}))
	w.offer(tablet, slices.DeleteFunc(parts, func(*Part) bool { return w.random.IntN(3) == 0 }))
}

func (w *world) meetOtherCluster() {
	other := w.clone()
	other.version = Version{Cluster: cluster + 1, Era: w.version.Era + w.random.Uint32N(2), Revision: w.version.Revision + 100}
	d := w.anyDevice()
	_, err := d.Consider(w.sign(other, d.Version()), keysAt(d.step))
	require.ErrorIs(w.t, err, ErrOtherCluster)
	require.False(w.t, d.Behind(other.version, keysAt(d.step)))
}

// restart makes the list again from what would be saved.
func (w *world) restart() {
	d := w.anyDevice()
	version := d.Version()
	w.t.Logf("%p restarts", d)
	earlier, chain, later := d.Parts()
	d.List = newDevice(d.step).List
	for _, parts := range [][]*Part{earlier, chain, later} {
		change, err := d.Consider(parts, keysAt(d.step))
		require.NoError(w.t, err)
		d.Apply(change)
	}
	require.False(w.t, d.Version().Less(version))
	if d.Version() != version { // Parts that came out of sequence have closed a gap.
		w.hear(d)
	}
	w.check(d)
}

func (w *world) loseDisk() {
	d := w.anyDevice()
	*d = *newDevice(w.step)
}

func (w *world) check(d *device) {
	for _, g := range w.grants {
		purge := w.words[Key{Kind: Purge, Track: g.First}]
		_, hasHeardPurge := d.heard[Key{Kind: Purge, Track: g.First}]
		// A horizon can't tell a version that a restore has brought back from a new one, nor a lost one from a purged one.
		hasHeardPurge = (hasHeardPurge || d.hasHeard(purge)) && (purge.move > w.horizon || g.At < purge.move && d.hasHeard(purge))
		mayEnd := purge.move != 0 || w.lost[g.First] && g.At <= w.horizon
		if ends := d.Ends(g.Grant); hasHeardPurge && !ends || ends && !mayEnd {
			w.t.Fatalf("a view of %d is ended: %v, though the device has heard of a purge: %v", g.First, ends, hasHeardPurge)
		}
		// Behind a horizon, a purge that has taken the place of a version's entry may be gone too.
		isBarred := (purge.move == 0 || purge.move > w.horizon) && d.heard[g.terms()[0]] != nil && slices.ContainsFunc(g.terms(), func(key Key) bool {
			return d.mustHeed(key, g.known[key], func(e Entry) bool { return withholds(e, w.now) })
		})
		if (isBarred || hasHeardPurge) && d.Bars(g.Grant, w.now) == Open {
			w.t.Fatalf("a view of %d begins against %v", g.First, d.heard[Key{Kind: Terms, Track: g.First}])
		}
		limit := d.AgeLimit(g.Given, "")
		if d.mustHeed(Key{Kind: AgeLimit}, g.known[Key{Kind: AgeLimit}], func(e Entry) bool { return e.Age != nil && (limit == nil || *e.Age < *limit) }) {
			w.t.Fatalf("a view begins above the age limit of %v", d.heard[Key{Kind: AgeLimit}])
		}
	}
	for serial, c := range w.credentials {
		heard := d.heard[Key{Kind: Credential, Subject: c.subject}]
		isSound := !c.isEnded && heard != nil && heard[0].Since == c.since
		if revokes := d.Revokes(c.subject, serial, Version{}); d.ended[serial] && !revokes || isSound && revokes {
			w.t.Fatalf("the credential %s of %s is refused: %v", serial, c.subject, revokes)
		}
	}
}

// mustHeed reports whether the last word that a device has had on a key is one that a grant did not know, and withholds.
func (d *device) mustHeed(key Key, known Stamp, withholds func(Entry) bool) bool {
	heard := d.heard[key]
	isLast := heard != nil && known.Less(heard[0].Since) && !heard[0].Since.Less(d.seen[key]) && d.seenOpen[key].Less(heard[0].Since)
	return isLast && !slices.ContainsFunc(heard, func(e Entry) bool { return !withholds(e) })
}

func TestAChangeThatComesFirstAfterARetirementDoesNotStandForTheWholeList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	site := w.sites[0]
	w.commit(Entry{Key: Key{Kind: AgeLimit}, Since: w.stamp(), Age: new(0)})
	w.catchUp(site)
	w.restore()
	w.step = 2
	w.offer(site, w.sign(w.origin, Version{})) // It is cut off before it hands the limit back.
	w.step = 3
	w.publish()
	w.offer(site, w.sign(w.origin, site.Version()))
	site.forget()
	w.catchUp(site)
}
