package catalogue

import (
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// What the access points and tablets of aa21c153 are told in place of the list, while a fleet is being upgraded.

// PurgedInEra reports whether a title has had a purge since the last restore, for as long as that is on record.
func (c *Library) PurgedInEra(name string) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	lost, isRecorded := c.purges.rows[rowName(chunk.TrackID(withheld.MarkOf(name)))]
	return isRecorded && lost.value.Era+1 == c.mirror.now().Era
}

// RecentPurges gives those after a revision that a pass may have outlasted, and the revision that they lead to.
func (w *Withheld) RecentPurges(after int64) (purges []originapi.Purge, to int64) {
	earliest, _ := w.mirror.Present()
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	for _, row := range w.library.purges.after(after) {
		for _, track := range row.value.Tracks {
			if row.value.At >= earliest.Add(-originapi.PurgeLife).Unix() {
				purges = append(purges, originapi.Purge{Track: track, Era: row.value.Era})
			}
		}
	}
	return purges, w.revision
}

// Revocations gives the sealed changes after a revision, with the notice for tablets, or the whole list for 0. It gives nil if
// there are none.
func (c *Credentials) Revocations(authority *trust.Authority, after int64) *trust.RevocationList {
	c.mirror.mu.RLock()
	all, ofAPs := c.revocations(authority, after, "", false), c.revocations(authority, after, trust.RoleAP, false)
	c.mirror.mu.RUnlock()
	if after > 0 && len(all.Only) == 0 {
		return nil
	}
	if after == 0 || len(ofAPs.Only) > 0 {
		all.Notice = authority.Notice(ofAPs)
	}
	return authority.Seal(all)
}

// ForKeys gives the sealed list that the keys' files carry. It has those that devices' lists have dropped too, since no
// device can hand those back to a restored origin.
func (c *Credentials) ForKeys(authority *trust.Authority) *trust.RevocationList {
	c.mirror.mu.RLock()
	all, ofAPs := c.revocations(authority, 0, "", true), c.revocations(authority, 0, trust.RoleAP, true)
	c.mirror.mu.RUnlock()
	all.Notice = authority.Notice(ofAPs)
	return authority.Seal(all)
}

// revocations takes a role, or none for all. It needs the lock.
func (c *Credentials) revocations(authority *trust.Authority, after int64, role trust.Role, evenSpent bool) trust.RevocationList {
	list := trust.RevocationList{Version: trust.ListVersion{Era: c.mirror.now().Era}, Only: map[string]string{}, Since: map[string]trust.ListVersion{}}
	if after > 0 {
		list.From.Era = list.Version.Era
	}
	for subject, row := range c.ended.rows {
		if role != "" && !trust.HasRole(subject, role) {
			continue
		}
		list.Version.Revision = max(list.Version.Revision, row.revision)
		if row.revision <= after {
			list.From.Revision = max(list.From.Revision, row.revision)
		} else if after > 0 || evenSpent || !c.spent(authority, subject) {
			list.Only[subject], list.Since[subject] = row.value, c.since.rows[subject].value
		}
	}
	return list
}
