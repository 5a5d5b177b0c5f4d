package origin_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

var handBackSeeds = flag.Int("hand-back-seeds", 4, "the number of histories that TestHandBacksFollowTheModel tries")

// TestHandBacksFollowTheModel takes a real origin through publishes, new details, last resorts, purges, restores, salvages
// and rollbacks. Sites hand back late, in any order and in pieces, and lose answers. The model knows only what operators did:
//
//   - A title keeps its film, byte for byte, unless an operator has purged it while it was withdrawn since the last restore,
//     or has purged it as held.
//   - Once a site has handed back, no title is live against the last withdrawal that it knew, or under a lower rating than it knew.
//   - Whatever is held plays once it is let back.
func TestHandBacksFollowTheModel(t *testing.T) {
	for seed := range uint64(*handBackSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				m := newRestoreModel(t, seed)
				moves := slices.Concat(
					slices.Repeat([]func(){m.publish, m.meet, m.purgeAll}, 4),
					slices.Repeat([]func(){m.withdraw, m.handBackBadly, m.letBackReplaced}, 2),
					[]func(){m.addLastResort, m.backUp, m.restore, m.restore, m.salvage, m.rollBack, m.reopen, m.decideByName},
				)
				for range 100 {
					oneOf(m.random, moves)()
					m.checkKept()
				}
				m.checkAllPlay()
			})
		})
	}
}

func oneOf[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// A keptFilm is what one catalogue must have of a title.
type keptFilm struct {
	seed uint64
	// withdrawal is the operator's word that lets a routine purge take it, or nil.
	withdrawal *operatorsWord
}

// An operatorsWord withdraws a title, lifts that, or raises its rating.
type operatorsWord struct {
	list        withheld.Version
	isWithdrawn bool
	age         *int
}

type savedState struct {
	dir   string
	films map[string]keptFilm
}

type modelSite struct {
	listSite
	// reached has its highest revision in each era.
	reached map[uint32]int64
}

func (s modelSite) knows(word *operatorsWord) bool {
	return word != nil && s.reached[word.list.Era] >= word.list.Revision
}

type restoreModel struct {
	t      *testing.T
	c      *origintest.Cluster
	random *rand.Rand
	sites  []modelSite
	names  []string
	eras   backup.EraNote

	films          map[string]keptFilm
	backups, disks []savedState
	// withdrawals and ratings have the last word on each title, in whichever era.
	withdrawals, ratings map[string]*operatorsWord
}

func newRestoreModel(t *testing.T, seed uint64) *restoreModel {
	m := &restoreModel{
		t: t, c: origintest.Start(t, 1, nil), random: rand.New(rand.NewPCG(seed, 0)), names: []string{"a", "b", "c"},
		films: map[string]keptFilm{}, withdrawals: map[string]*operatorsWord{}, ratings: map[string]*operatorsWord{},
	}
	m.eras = backup.EraNote(filepath.Join(filepath.Dir(t.TempDir()), "era")) // It is restoreInPlace's.
	for _, name := range m.names {
		m.sites = append(m.sites, modelSite{enrolListSite(t, m.c, name), map[uint32]int64{}})
		m.publish()
	}
	m.backUp()
	m.salvage()
	return m
}

func (m *restoreModel) entry(name string) originapi.Title {
	entry, err := m.c.Operator.Title(m.t.Context(), name)
	require.NoError(m.t, err)
	return entry
}

func (m *restoreModel) manifest(entry originapi.Title) *title.Manifest {
	manifest, err := title.Decode(m.c.Operator.Download(m.t.Context(), []title.Hash{entry.Manifest})[entry.Manifest])
	require.NoError(m.t, err)
	return manifest
}

func (m *restoreModel) isClosed() bool {
	awaited, err := m.c.Operator.Awaited(m.t.Context())
	require.NoError(m.t, err)
	return awaited.Needed > 0
}

func (m *restoreModel) word(word operatorsWord) *operatorsWord {
	word.list = listVersionOf(m.t, m.c)
	return &word
}

// opened notes that a title is live with some film.
func (m *restoreModel) opened(before originapi.Title, seed uint64) {
	m.films[before.Name] = keptFilm{seed: seed}
	wasPurged := before.State == originapi.Unknown && before.Version > 0
	if wasPurged || before.State == originapi.Withdrawn && before.Held == "" || before.Held == originapi.HeldTakenDown {
		m.withdrawals[before.Name] = m.word(operatorsWord{})
	}
}

// publish brings one of a few cuts, so that films come back and numbers collide. As a publisher does, it takes the rating over.
func (m *restoreModel) publish() {
	if m.isClosed() {
		return
	}
	place := m.random.IntN(len(m.names))
	before, seed := m.entry(m.names[place]), uint64(10*place+m.random.IntN(3))
	draft, objects := origintest.Draft(before.Name, seed, 3, 2000)
	draft.Details.Series = oneOf(m.random, []string{"one", "two"})
	isRaised := false
	switch {
	case before.State == originapi.Unknown: // It is rated afresh.
		draft.Details.Age, m.ratings[before.Name] = new(0), nil
	case before.Held == "":
		draft.Details.Age = m.manifest(before).Details.Age
		if isRaised = draft.Details.Age != nil && *draft.Details.Age < 18 && m.random.IntN(4) == 0; isRaised {
			draft.Details.Age = new(*draft.Details.Age + 6)
		}
	}
	m.t.Logf("publish %s, cut %d, raised: %v, over %s %s %d", before.Name, seed, isRaised, before.State, before.Held, before.Version)
	m.c.Publish(draft, objects)
	m.opened(before, seed)
	if before.State == originapi.Unknown && before.Version == 0 && m.withdrawals[before.Name] != nil { // It lifts what the origin has heard.
		m.withdrawals[before.Name] = nil
	}
	if isRaised {
		m.ratings[before.Name] = m.word(operatorsWord{age: draft.Details.Age})
	}
}

func (m *restoreModel) addLastResort() {
	entry := m.entry(oneOf(m.random, m.names))
	if entry.State != originapi.Live || m.isClosed() {
		return
	}
	m.t.Log("last resort for", entry.Name)
	draft, objects := origintest.Draft(entry.Name, m.films[entry.Name].seed, 3, 2000)
	rung, more := origintest.Draft(entry.Name, 1000+entry.Version, 3, 200)
	rung.Tracks[0].Playlist = "small.m3u8"
	draft.Details, draft.Tracks = m.manifest(entry).Details, append(draft.Tracks, rung.Tracks...)
	require.NoError(m.t, m.c.Operator.Upload(m.t.Context(), append(objects, more...)))
	_, err := m.c.Operator.CommitOnce(m.t.Context(), draft, originapi.Commit{Change: changeOf(m.t, m.c, entry.Name), RemakeOf: entry.Manifest})
	require.NoError(m.t, err)
}

func (m *restoreModel) withdraw() {
	name := oneOf(m.random, m.names)
	if film, exists := m.films[name]; exists {
		m.t.Log("withdraw", name)
		withdraw(m.t, m.c, name)
		film.withdrawal = m.word(operatorsWord{isWithdrawn: true})
		m.films[name], m.withdrawals[name] = film, film.withdrawal
	}
}

func (m *restoreModel) purgeAll() {
	m.t.Log("routine purge")
	purgeRoutinely(m.t, m.c)
	for _, name := range m.names {
		if m.films[name].withdrawal != nil && m.entry(name).State == originapi.Unknown {
			m.purged(name)
		}
	}
}

func (m *restoreModel) purged(name string) {
	delete(m.films, name)
	m.withdrawals[name] = m.word(operatorsWord{isWithdrawn: true})
}

func (m *restoreModel) letBack(entry originapi.Title) {
	m.t.Logf("let back %s, %s", entry.Name, entry.Held)
	letBack(m.t, m.c, entry.Name)
	m.opened(entry, m.films[entry.Name].seed)
}

func (m *restoreModel) letBackReplaced() {
	for _, name := range m.names {
		if entry := m.entry(name); entry.Held == originapi.HeldReplaced && !m.isClosed() {
			m.letBack(entry)
		}
	}
}

func (m *restoreModel) decideByName() {
	switch entry := m.entry(oneOf(m.random, m.names)); {
	case entry.Held == "" || m.isClosed():
	case m.random.IntN(2) == 0:
		m.letBack(entry)
	default:
		m.t.Log("purge held", entry.Name)
		require.NoError(m.t, m.c.Operator.PurgeHeld(m.t.Context(), changeOf(m.t, m.c, entry.Name)))
		m.purged(entry.Name)
	}
}

func (m *restoreModel) reopen() {
	m.t.Log("reopen")
	reopen(m.c)
}

func (m *restoreModel) backUp() {
	m.t.Log("backup", len(m.backups))
	m.backups = append(m.backups, savedState{m.t.TempDir(), maps.Clone(m.films)})
	save(m.t, m.c, m.backups[len(m.backups)-1].dir)
}

func (m *restoreModel) restore() {
	number := m.random.IntN(len(m.backups))
	m.t.Log("restore", number)
	lost := m.c.Configs[0].Dir
	restoreInPlace(m.t, m.c, m.backups[number].dir)
	require.NoError(m.t, os.RemoveAll(lost)) // Each has etcd's log, of 64 MB.
	m.films = maps.Clone(m.backups[number].films)
	m.doubtWithdrawals()
}

// salvage first takes a snapshot of the disk.
func (m *restoreModel) salvage() {
	m.t.Log("salvage, with disk", len(m.disks))
	m.c.Stop(0)
	m.disks = append(m.disks, savedState{copyOf(m.t, m.c, 0), maps.Clone(m.films)})
	m.salvageStopped()
}

// rollBack puts a disk back, and salvages it, as a node that has seen that advises.
func (m *restoreModel) rollBack() {
	number := m.random.IntN(len(m.disks))
	m.t.Log("roll back to disk", number)
	m.c.Stop(0)
	require.NoError(m.t, os.RemoveAll(m.c.Configs[0].Dir))
	m.c.Configs[0].Dir, m.films = m.disks[number].dir, maps.Clone(m.disks[number].films)
	m.c.Configs[0].Dir = copyOf(m.t, m.c, 0)
	m.salvageStopped()
}

func (m *restoreModel) salvageStopped() {
	_, err := origin.Refounding{Storage: m.c.Configs[0].Storage, Bundle: m.c.Authority.Bundle, LastEra: m.eras}.Salvage(m.t.Context())
	require.NoError(m.t, err)
	m.c.StartAll()
	m.doubtWithdrawals()
}

// doubtWithdrawals begins an era.
func (m *restoreModel) doubtWithdrawals() {
	for name, film := range m.films {
		m.films[name] = keptFilm{seed: film.seed}
	}
}

func (m *restoreModel) catchUp() modelSite {
	number := m.random.IntN(len(m.sites))
	m.t.Log("site", number)
	site := m.sites[number]
	require.NoError(m.t, site.CatchUp(m.t.Context(), site.origin))
	site.reached[site.Version().Era] = site.Version().Revision
	return site
}

// badLine brings the origin a request's parts one by one, in any order. It may break at any, and lose the answer.
type badLine struct {
	withhold.Server
	random *rand.Rand
}

var errBrokenLine = errors.New("the line is broken")

func (l badLine) Return(ctx context.Context, r originapi.Return) error {
	for _, i := range l.random.Perm(len(r.Parts)) {
		err := l.Server.Return(ctx, originapi.Return{Parts: r.Parts[i : i+1]})
		if err != nil {
			return err
		} else if l.random.IntN(2) == 0 {
			break
		}
	}
	return errBrokenLine
}

func (m *restoreModel) handBackBadly() {
	site := m.catchUp()
	err := site.HandBack(m.t.Context(), badLine{site.origin, m.random}, site.Version())
	m.t.Log("hands back badly:", err)
	require.True(m.t, err == nil || errors.Is(err, errBrokenLine), err)
}

func (m *restoreModel) meet() {
	site := m.catchUp()
	site.meet()
	for _, name := range m.names {
		entry, withdrawal, rating := m.entry(name), m.withdrawals[name], m.ratings[name]
		m.t.Logf("has handed back: %s is %s %s %d", name, entry.State, entry.Held, entry.Version)
		if entry.State != originapi.Live {
			continue
		}
		require.False(m.t, site.knows(withdrawal) && withdrawal.isWithdrawn, "%s is live, though it was taken down", name)
		if site.knows(rating) {
			require.False(m.t, m.manifest(entry).Details.Suits(new(*rating.age-1)), "%s has a lower rating than %d", name, *rating.age)
		}
	}
}

func (m *restoreModel) checkKept() {
	for _, name := range m.names {
		film, exists := m.films[name]
		entry := m.entry(name)
		require.Equal(m.t, exists, entry.State != originapi.Unknown, "whether %s is in the catalogue", name)
		if !exists {
			continue
		}
		draft, _ := origintest.Draft(name, film.seed, 3, 2000)
		require.Equal(m.t, draft.Tracks[0].Chunks, m.manifest(entry).Tracks[0].Chunks, name)
		missing, err := m.c.Operator.Missing(m.t.Context(), title.Hashes(draft.Tracks[0].Chunks))
		require.NoError(m.t, err)
		require.Empty(m.t, missing, name)
	}
}

func (m *restoreModel) checkAllPlay() {
	for _, site := range m.sites {
		site.meet()
	}
	m.purgeAll()
	for name, film := range m.films {
		if entry := m.entry(name); entry.Held != "" {
			m.letBack(entry)
		}
		requireFilm(m.t, m.c, m.sites[0].listSite, name, film.seed)
	}
}
