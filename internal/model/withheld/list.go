package withheld

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

const (
	// A list is wanted whole again after leastChanges parts, and one more for every entriesPerChange entries. That drops
	// what the origin has forgotten, and bounds the signatures that a start checks.
	leastChanges     = 500
	entriesPerChange = 16
)

// ErrOtherCluster refuses the parts of an origin that has the same keys, and is not the device's.
var ErrOtherCluster = errors.New("the list of what is withheld is another cluster's")

// A List is what one device or node has heard. The zero value has heard nothing. It is not safe for concurrent use.
type List struct {
	// Slack is how many more changes it takes before it is wanted whole. Draw it, so that a fleet does not ask at once.
	Slack int

	cluster Cluster
	// chain is a whole list and the changes since, of which changes came after the list was last taken whole.
	chain   []*Part
	changes int
	// signer is the oldest among the chain's, and oldest the latest Oldest with which it came whole.
	signer, oldest int
	// entries are in force. Beside the chain's, they are those which came out of sequence, and those which a restore undid.
	entries map[slot]held
	// horizons has the key of each that has been in force.
	horizons []Key
	// undone counts those of an earlier era than the chain that can be handed back.
	undone int
	// latest is the part of the highest version, in the chain or not.
	latest *Part
	// rivals are of another branch.
	rivals []*Part
}

// held is an entry, and the part that brought it.
type held struct {
	*Entry
	part *Part
}

// Keep has a list that knows of no cluster take only this one's parts. Otherwise it keeps to the first that it hears.
func (l *List) Keep(cluster Cluster) { l.cluster = cmp.Or(l.cluster, cluster) }

// Cluster gives 0 until one is known.
func (l *List) Cluster() Cluster { return l.cluster }

// Version gives that up to which the list has every entry.
func (l *List) Version() Version {
	if len(l.chain) == 0 {
		return Version{}
	}
	return l.chain[len(l.chain)-1].To
}

// Proven is Latest, unless the key that signed that has been retired.
func (l *List) Proven(keys Keys) Version {
	if l.latest == nil || l.latest.isRetired(keys.Oldest) {
		return Version{}
	}
	return l.latest.To
}

// Latest gives the highest version that has been heard of.
func (l *List) Latest() Version {
	if l.latest == nil {
		return Version{}
	}
	return l.latest.To
}

// A Change is what some parts would do to a list.
type Change struct {
	// Parts are those that are news, in order.
	Parts []*Part
	// Whole is set if they replace the list, and EndsViews if they have a new purge or revocation.
	Whole, EndsViews bool
	// To is the list's Version after it.
	To Version

	// Of the Parts, the first are chained, and the last are rivals.
	chained, rivals int
	oldest          int
}

// Consider finds what is news in some parts, whose signatures have been checked. It changes nothing, so that the caller
// can save them before it calls Apply.
func (l *List) Consider(parts []*Part, keys Keys) (c Change, err error) {
	if len(parts) == 0 {
		return c, nil
	}
	cluster := cmp.Or(l.cluster, parts[0].To.Cluster)
	if slices.ContainsFunc(parts, func(p *Part) bool { return p.To.Cluster != cluster && p.Signed != nil }) {
		return c, ErrOtherCluster
	}
	has := l.Version()
	parts, rivals := l.split(parts, keys)
	if runs := runsOf(parts); len(runs) > 0 && l.yieldsTo(runs, keys) {
		c.Parts, c.Whole, c.oldest = slices.Clone(runs), true, overruledBelow(runs, keys)
		parts = parts[len(runs):]
	} else {
		parts = slices.DeleteFunc(parts, func(p *Part) bool { return has != Version{} && !has.Less(p.To) && !p.IsExtract })
		if len(parts) > 0 && len(l.chain) > 0 && parts[0].follows(has) {
			c.Parts = slices.Clone(runsOf(parts))
			parts = parts[len(c.Parts):]
		}
	}
	c.To, c.chained = has, len(c.Parts)
	if c.chained > 0 {
		c.To = c.Parts[c.chained-1].To
	}
	for _, p := range parts {
		if p.Signed == nil || l.Latest().Less(p.To) || l.hasNews(p, func(Entry) bool { return true }) {
			c.Parts = append(c.Parts, p)
		}
	}
	c.EndsViews = slices.ContainsFunc(c.Parts, func(p *Part) bool { return l.hasNews(p, Entry.EndsViews) })
	c.Parts, c.rivals = append(c.Parts, rivals...), len(rivals)
	return c, nil
}

// yieldsTo reports whether some runs are a whole list that replaces the chain. None replaces a later one, so a node that
// lags undoes nothing. What a retired key signed may be a thief's, and counts for nothing against a list from after its retirement.
func (l *List) yieldsTo(runs []*Part, keys Keys) bool {
	end, oldest := runs[len(runs)-1].To, overruledBelow(runs, keys)
	if runs[0].From != 0 || runs[0].Signed == nil {
		return false
	}
	if has := l.Version(); has.Compare(end, nil) == Same && len(l.chain) > 0 && l.Wants(keys) == has {
		return false
	}
	for _, p := range slices.Backward(l.chain) {
		if p.Signer >= oldest {
			return !end.Less(p.To)
		}
	}
	return true
}

// overruledBelow gives the oldest generation that some parts and the device both still accept.
func overruledBelow(parts []*Part, keys Keys) (oldest int) {
	for _, p := range parts {
		oldest = max(oldest, p.Oldest)
	}
	return min(oldest, keys.Oldest)
}

func (l *List) hasNews(p *Part, counts func(Entry) bool) bool {
	for i := range p.Entries {
		next := held{&p.Entries[i], p}
		old, isHeld := l.entries[next.slot()]
		isSame := isHeld && old.Since == next.Since && old.At == next.At && old.Serial == next.Serial
		if counts(*next.Entry) && !isSame && l.admits(next) {
			return true
		}
	}
	return false
}

// Apply makes a change that Consider has just given.
func (l *List) Apply(c Change) {
	if len(c.Parts) == 0 {
		return
	}
	if l.entries == nil {
		l.entries = map[slot]held{}
	}
	if c.Whole {
		l.begin(c.Parts[c.chained-1].To, c.oldest)
		l.signer, l.changes = c.Parts[0].Signer, -c.chained
	}
	for _, p := range c.Parts[:c.chained] {
		l.chain, l.changes = append(l.chain, p), l.changes+1
		l.signer = min(l.signer, p.Signer)
		if c.Whole { // Only then does what a retired key signed go.
			l.oldest = max(l.oldest, p.Oldest)
		}
	}
	own := len(c.Parts) - c.rivals
	for _, p := range c.Parts[:own] {
		l.Keep(p.To.Cluster)
		l.noteLatest(p)
		l.putAll(p)
	}
	l.rivals = append(l.rivals, c.Parts[own:]...)
	if c.Whole {
		l.rivals = l.Rivals(Keys{Oldest: c.oldest})
	}
	if c.Whole || l.undone > 0 {
		l.undone = len(l.Owed(Keys{}))
	}
}

// begin drops all that a whole list speaks for. That leaves what a restore may have undone, and what is later than the list.
func (l *List) begin(whole Version, oldest int) {
	chain := l.chain
	l.chain, l.oldest, l.latest = nil, 0, nil
	maps.DeleteFunc(l.entries, func(_ slot, h held) bool {
		isSpokenFor := h.part.To.Era == whole.Era && h.Revision <= whole.Revision && !h.part.IsExtract
		return isSpokenFor || h.part.isRetired(oldest)
	})
	for _, p := range chain {
		if p.To.Era < whole.Era && !p.isRetired(oldest) { // What has just gone may have stood in the way of these.
			l.putAll(p)
		}
	}
	for _, h := range l.entries {
		l.noteLatest(h.part)
	}
}

func (l *List) noteLatest(p *Part) {
	if p.Signed != nil && l.Latest().Less(p.To) {
		l.latest = p
	}
}

// admits reports whether an entry replaces the one in force. Revisions order those of one era, and stamps all others.
func (l *List) admits(next held) bool {
	old, isHeld := l.entries[next.slot()]
	switch {
	case next.Kind == Terms && l.voids(next.Track, Forever):
		return false
	case !isHeld:
		return true
	case next.Kind != Purge && old.part.To.Era == next.part.To.Era:
		return old.Revision <= next.Revision
	case old.part.To.Era > next.part.To.Era:
		return !old.Covers(*next.Entry)
	}
	return next.Covers(*old.Entry)
}

func (l *List) putAll(p *Part) {
	for i := range p.Entries {
		next := held{&p.Entries[i], p}
		if l.admits(next) {
			l.entries[next.slot()] = next
		}
		if next.Kind == Horizon && !slices.Contains(l.horizons, next.Key) {
			l.horizons = append(l.horizons, next.Key)
		}
		if next.Kind == Purge && next.Since.Era == Forever {
			delete(l.entries, Key{Kind: Terms, Track: next.Track}.slot())
		}
	}
}

// Wants gives the version whose changes the device should be sent, or zero for the whole list.
func (l *List) Wants(keys Keys) Version {
	if l.isSignedWithOldKeys(keys) || l.changes > leastChanges+l.Slack+len(l.entries)/entriesPerChange {
		return Version{}
	}
	return l.Version()
}

// isSignedWithOldKeys is true from a switch of the keys, and again from their retirement, until the list has come whole.
func (l *List) isSignedWithOldKeys(keys Keys) bool {
	return len(l.chain) > 0 && (l.signer < keys.InUse || l.oldest < keys.Oldest)
}

// Behind reports whether somebody who has a version should be asked for what the list Wants.
func (l *List) Behind(theirs Version, keys Keys) bool {
	isOurs := theirs.Cluster != 0 && l.Compare(theirs) != Foreign
	return isOurs && (l.Version().Less(theirs) || l.isSignedWithOldKeys(keys))
}

// After gives what somebody with a version lacks, in order. It has no rivals.
func (l *List) After(has Version) (parts []*Part) {
	after, lacks := Start(l.Version(), has)
	if lacks {
		first, _ := slices.BinarySearchFunc(l.chain, after+1, func(p *Part, revision int64) int { return cmp.Compare(p.To.Revision, revision) })
		if after == 0 {
			first = 0
		}
		parts = slices.Clone(l.chain[first:])
	}
	if l.Version().Less(l.Latest()) && has.Less(l.Latest()) {
		parts = append(parts, l.partsOf(func(p *Part) bool { return l.Version().Less(p.To) && has.Less(p.To) })...)
	}
	return parts
}

// Owes reports whether the list has entries that a restore has undone, and that the origin may take back.
func (l *List) Owes() bool { return l.undone > 0 }

// Owed gives the parts with those entries. The latest is first, so that the origin hears that a thing was lifted before it
// hears that it was withheld.
func (l *List) Owed(keys Keys) []*Part {
	era := l.Version().Era
	owed := l.partsOf(func(p *Part) bool { return p.To.Era < era && p.Signed != nil && p.Signer >= keys.Oldest })
	slices.Reverse(owed)
	return owed
}

// Parts gives all from which the list can be made again, in three offers: what a restore undid and the extracts, the chain, and what is later or a rival.
func (l *List) Parts() (earlier, chain, later []*Part) {
	has := l.Version()
	earlier = l.partsOf(func(p *Part) bool { return p.To.Era < has.Era || p.Signed == nil || p.IsExtract })
	return earlier, l.chain, append(l.partsOf(func(p *Part) bool { return p.Signed != nil && has.Less(p.To) }), l.rivals...)
}

// partsOf gives, oldest first, some of the parts that have an entry in force or are the latest.
func (l *List) partsOf(wanted func(*Part) bool) []*Part {
	found := map[*Part]bool{}
	if l.latest != nil && wanted(l.latest) {
		found[l.latest] = true
	}
	for _, h := range l.entries {
		if wanted(h.part) {
			found[h.part] = true
		}
	}
	return slices.SortedFunc(maps.Keys(found), func(a, b *Part) int {
		return cmp.Or(cmp.Compare(a.To.Era, b.To.Era), cmp.Compare(a.To.Revision, b.To.Revision), cmp.Compare(a.From, b.From))
	})
}

// Before gives the entries that came in an earlier era than some, in force or in a rival, less those that a key before the oldest signed.
func (l *List) Before(era uint32, oldest int) (entries []Entry) {
	for _, h := range l.entries {
		if h.part.To.Era < era && !h.part.isRetired(oldest) {
			entries = append(entries, *h.Entry)
		}
	}
	for _, p := range l.rivals {
		if p.To.Era < era && !p.isRetired(oldest) {
			entries = append(entries, p.Entries...)
		}
	}
	return entries
}
