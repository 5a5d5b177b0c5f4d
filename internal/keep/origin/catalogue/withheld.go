package catalogue

import (
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Withheld reads the list of what is withheld off the catalogue's own records, so the two never disagree, whichever release
// wrote those. An entry's revision is its record's. It also takes back what a restore has lost.
type Withheld struct {
	// IsRetired reports an access point that is out of service. Replace it before any use.
	IsRetired func(name string) bool

	mirror      *mirror
	log         *AuditLog
	credentials *Credentials
	library     *Library
	epochs      *epochs

	// ageLimit has a row for all tablets, and one for each group. They are written with the tablets' settings.
	ageLimit *table[withheld.Entry]
	// closed has the era that is waiting for its access points, and completed the era in which each has handed back all.
	closed, completed *table[uint32]
	// merging holds at most one value. It keeps a fleet that hands back the same parts from spoiling each other's transactions.
	merging chan struct{}
	// merged has each entry that this node has merged, so that the same from another device costs nothing. It
	// belongs to whoever is merging.
	merged map[withheld.Key]withheld.Entry

	// The mirror's lock guards the revision of the last change, and the cluster. A record is deleted only once a later one
	// counts, so every node finds the same revision, however it has come by its records.
	revision int64
	cluster  withheld.Cluster
}

// newWithheld must come after the tables that it looks at.
func newWithheld(m *mirror, log *AuditLog, credentials *Credentials, library *Library) *Withheld {
	w := &Withheld{
		mirror: m, log: log, credentials: credentials, library: library, epochs: newEpochs(m),
		ageLimit: mirrored[withheld.Entry](m, "agelimit", nil),
		closed:   mirrored[uint32](m, closedKind, nil), completed: mirrored[uint32](m, "completed", nil),
		merging: make(chan struct{}, 1), merged: map[withheld.Key]withheld.Entry{},
		IsRetired: func(string) bool { return false },
	}
	for _, recent := range []**recentWrites{&credentials.ended.recent, &library.purges.recent, &library.titles.recent, &library.carried.recent} {
		*recent = new(recentWrites)
	}
	m.takers = append(m.takers, w.notice)
	return w
}

func (w *Withheld) notice(record *mvccpb.KeyValue, deleted bool) error {
	key := string(record.Key)
	name, isTitle := strings.CutPrefix(key, w.library.titles.prefix)
	counts := isTitle && w.library.hasTerms(w.library.titles.rows[name].value)
	for _, prefix := range []string{w.credentials.ended.prefix, w.library.purges.prefix, w.library.tombstones.batches.prefix, w.ageLimit.prefix, w.library.carried.prefix} {
		counts = counts || strings.HasPrefix(key, prefix)
	}
	isFounding := key == w.mirror.cluster.prefix+clusterName
	if isFounding || key == lineageKey {
		w.cluster = withheld.ClusterOf(w.library.lineageWord())
	}
	if !deleted && (counts || isFounding) {
		w.revision = max(w.revision, record.ModRevision)
	}
	return nil
}

// Version gives the list's, as the mirror has it.
func (w *Withheld) Version() withheld.Version {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	return w.version()
}

func (w *Withheld) version() withheld.Version {
	return withheld.Version{Cluster: w.cluster, Era: w.mirror.now().Era, Revision: w.revision, Epoch: w.epochs.history().At(w.revision)}
}

// After gives the entries that have changed after a revision, and the version that they lead to, with its history. With 0 it gives all.
func (w *Withheld) After(authority *trust.Authority, after int64) (to withheld.Version, history withheld.History, entries []withheld.Entry) {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	add := func(e withheld.Entry, revision int64) {
		e.Revision = revision
		entries = append(entries, e)
	}
	for subject, row := range w.credentials.ended.after(after) {
		if after > 0 || !w.credentials.spent(authority, subject) {
			add(w.credentials.credentialEntry(subject), row.revision)
		}
	}
	for _, row := range w.library.purges.after(after) {
		for _, track := range row.value.Tracks {
			add(withheld.Purged(track, row.value.Era), row.revision)
		}
	}
	for _, row := range w.library.titles.after(after) {
		if row.value.State != originapi.Unknown && w.library.hasTerms(row.value) {
			for _, e := range w.library.termsOf(row.value).Entries() {
				add(e, row.revision)
			}
		}
	}
	for _, row := range w.library.carried.after(after) {
		for _, e := range row.value.Entries {
			if !w.library.speaksFor(e.Track) {
				add(e, row.revision)
			}
		}
	}
	for _, row := range w.ageLimit.after(after) {
		add(row.value, row.revision)
	}
	return w.version(), w.epochs.history(), entries
}

// Revocation gives the entry that ends a credential, whether or not the list still has it.
func (w *Withheld) Revocation(id trust.Identity) (of withheld.Version, e withheld.Entry, isEnded bool) {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	e = w.credentials.credentialEntry(id.Subject())
	e.Revision = w.credentials.ended.rows[id.Subject()].revision
	return w.version(), e, e.Revision > 0 && e.Serial != id.Serial
}
