package catalogue

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"velmora.example/roadside.git/internal/api/trust"
)

// ending is one change to the list of revocations.
type ending struct {
	subject, serial string
	since           trust.ListVersion
	revision        int64
	// spent is set if the whole list may leave it out.
	spent bool
}

// endings is the history of the list in one era, by revision. It only grows, so a copy never changes.
type endings []ending

func (e endings) revision() int64 {
	if len(e) == 0 {
		return 0
	}
	return e[len(e)-1].revision
}

// list gives what has changed after a version, or the whole list for one of another era.
func (e endings) list(era uint32, after trust.ListVersion) trust.RevocationList {
	list := trust.RevocationList{
		Version: trust.ListVersion{Era: era, Revision: e.revision()}, Only: map[string]string{}, Since: map[string]trust.ListVersion{},
	}
	if after.Era == era {
		known := sort.Search(len(e), func(i int) bool { return e[i].revision > after.Revision })
		list.From, e = trust.ListVersion{Era: era, Revision: e[:known].revision()}, e[known:]
	}
	for _, change := range e {
		listed := !change.spent || !list.Whole()
		setOrDelete(list.Only, change.subject, change.serial, listed)
		setOrDelete(list.Since, change.subject, change.since, listed)
	}
	return list
}

// mostSigned bounds the memory for answers, whatever versions the access points claim to have.
const mostSigned = 64

// publisher signs the list of revocations, and its changes, for devices.
type publisher struct {
	mu sync.Mutex
	// ofAPs has those of all that tablets are told of.
	all, ofAPs endings
	// signed has the answers so far, by the version that they follow. A fleet has only a few.
	signed map[trust.ListVersion]func() *trust.RevocationList
}

// add needs the lock. It passes over changes that it has had, as come when the mirror is read anew.
func (p *publisher) add(changes []ending) {
	slices.SortFunc(changes, func(a, b ending) int { return cmp.Compare(a.revision, b.revision) })
	had := p.all.revision()
	for _, change := range changes {
		if change.revision <= had {
			continue
		}
		p.all, p.signed = append(p.all, change), nil
		if trust.HasRole(change.subject, trust.RoleAP) {
			p.ofAPs = append(p.ofAPs, change)
		}
	}
}

// after needs the lock, and the function that it gives does not.
func (p *publisher) after(authority *trust.Authority, era uint32, has trust.ListVersion) func() *trust.RevocationList {
	if !has.Less(trust.ListVersion{Era: era, Revision: p.all.revision()}) {
		return func() *trust.RevocationList { return nil }
	}
	if has.Era != era {
		has = trust.ListVersion{}
	}
	if p.signed == nil || len(p.signed) > mostSigned {
		p.signed = map[trust.ListVersion]func() *trust.RevocationList{}
	}
	all, ofAPs := p.all, p.ofAPs
	if p.signed[has] == nil {
		p.signed[has] = sync.OnceValue(func() *trust.RevocationList {
			list, public := all.list(era, has), ofAPs.list(era, has)
			if public.Whole() || len(public.Only) > 0 {
				list.Notice = authority.Notice(public)
			}
			return authority.Seal(list)
		})
	}
	return p.signed[has]
}

// RevocationsAfter gives what an access point with some version of the list lacks, which the caller must not
// change. That is nil if it lacks nothing, and the whole list for zero. Call it only once the cluster has its era.
func (c *credentials) RevocationsAfter(authority *trust.Authority, has trust.ListVersion) *trust.RevocationList {
	era := c.Era()
	c.publisher.mu.Lock()
	c.publisher.add(c.takeEndings(authority))
	signed := c.publisher.after(authority, era, has)
	c.publisher.mu.Unlock()
	return signed()
}

// Reached gives a version up to which the mirror has every change of the list.
func (c *credentials) Reached() trust.ListVersion {
	era := c.Era()
	c.mu.RLock()
	defer c.mu.RUnlock()
	return trust.ListVersion{Era: era, Revision: c.revision}
}

// takeEndings gives the rows of ended that have changed since the last call. The caller holds the publisher's lock.
func (c *credentials) takeEndings(authority *trust.Authority) (changes []ending) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for subject := range c.newlyEnded {
		row := c.ended.rows[subject]
		changes = append(changes, ending{
			subject: subject, serial: row.value, since: c.since.rows[subject].value, revision: row.revision, spent: c.spent(authority, subject),
		})
	}
	clear(c.newlyEnded) // Its only other user holds the lock for writing.
	return changes
}

// prunable reports whether a subject's entry may ever leave the list. Only tablets are numerous enough to need
// it, and a rotation renews a credential in the keys' folder even if it is revoked.
func prunable(authority *trust.Authority, subject string) bool {
	return trust.HasRole(subject, trust.RoleTablet) && !inFolder(authority, subject)
}

// spent reports whether access points refuse a subject's ended credentials without being told. The origin
// keeps its own row, and so never renews them. One restored from an older backup may have, for a moment, so the
// count begins again at each restore. It needs the lock.
func (c *credentials) spent(authority *trust.Authority, subject string) bool {
	ended, known := c.endedAt.rows[subject]
	step := max(ended.value, c.restoration(authority).Step)
	return known && step.Outlived(authority.Bundle.Step()) && prunable(authority, subject)
}
