package withhold

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A bench is one device, and the origin's keys.
type bench struct {
	*Holder
	t               *testing.T
	authority       *trust.Authority
	keys, dir, path string
	cluster         withheld.Cluster
	credential      string
	inForce         *trust.Revocations
	stop            func()
	returns         []originapi.Return
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, keys: t.TempDir(), dir: t.TempDir(), cluster: withheld.ClusterOf("first"), credential: "1", stop: func() {}}
	var err error
	b.authority, err = trust.Init(b.keys)
	require.NoError(t, err)
	b.path = filepath.Join(b.dir, FileName)
	b.restart()
	t.Cleanup(func() {
		b.stop()
		_ = os.Remove(b.files.sparePath)
	})
	return b
}

func (b *bench) open() *Holder {
	b.inForce = new(trust.Revocations)
	return Open(Config{Dir: b.dir, Bundle: b.authority.Bundle, Credential: b.credential, InForce: b.inForce, Log: slog.New(slog.DiscardHandler)})
}

func (b *bench) restart() {
	b.stop()
	h := b.open()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { h.Run(ctx) })
	b.Holder, b.stop = h, func() {
		cancel()
		running.Wait()
	}
}

// step takes one of a rotation.
func (b *bench) step() {
	folder, err := trust.OpenFolder(b.keys)
	require.NoError(b.t, err)
	_, err = folder.Advance()
	require.NoError(b.t, err)
	b.authority = folder.Authority
	b.restart()
}

func (b *bench) at(era uint32, revision int64) withheld.Version {
	return withheld.Version{Cluster: b.cluster, Era: era, Revision: revision}
}

// sign gives the run that leaves some access points only this serial. With 0 it is a whole list.
func (b *bench) sign(after int64, to withheld.Version, serial string, names ...string) originapi.Parts {
	var entries []withheld.Entry
	for _, name := range names {
		key := withheld.Key{Kind: withheld.Credential, Subject: "ap/" + name}
		entries = append(entries, withheld.Entry{Key: key, Revision: to.Revision, Since: withheld.Stamp{Era: to.Era, Count: to.Revision}, Serial: serial})
	}
	return Sign(b.authority, after, to, nil, entries)
}

func (b *bench) purge(after int64, to withheld.Version, first chunk.TrackID) originapi.Parts {
	entry := withheld.Purged(first, withheld.Forever)
	entry.Revision = to.Revision
	return Sign(b.authority, after, to, nil, []withheld.Entry{entry})
}

func (b *bench) take(offers ...originapi.Parts) {
	for _, parts := range offers {
		require.NoError(b.t, b.Take(parts))
	}
}

func (b *bench) refuses(name, serial string) bool {
	return b.inForce.Revoked(trust.Identity{Role: trust.RoleAP, Name: name, Serial: serial})
}

func (b *bench) ends(first chunk.TrackID) bool {
	return b.Ends(withheld.Grant{First: first, Given: withheld.Version{Era: 1}})
}

func (b *bench) Withheld(context.Context, withheld.Version) (originapi.Parts, error) { return nil, nil }

func (b *bench) Return(_ context.Context, r originapi.Return) error {
	b.returns = append(b.returns, r)
	return nil
}

func TestAChangeCostsTheDiskAndATabletOnlyItself(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	var many []string
	for i := range 2000 {
		many = append(many, fmt.Sprint(i))
	}
	b.take(b.sign(0, b.at(1, 5), "", many...))
	b.restart()
	before, err := os.Stat(b.path)
	require.NoError(t, err)
	change := b.sign(5, b.at(1, 6), "", "stolen")
	b.take(change, change)
	after, err := os.Stat(b.path)
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
	require.Less(t, after.Size()-before.Size(), int64(200))

	b.restart()
	require.True(t, b.refuses("stolen", "1") && b.refuses("1999", "1"))
	require.Equal(t, change, b.After(b.at(1, 5)))
	require.Len(t, b.After(withheld.Version{}), 2)
	require.Empty(t, b.After(b.at(1, 6)))
}

func TestNobodyCanHideAChangeAndNoNodeThatLagsUndoesOne(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.take(b.sign(0, b.at(1, 5), ""), b.sign(6, b.at(1, 7), "", "next"))
	b.restart()
	require.Equal(t, b.at(1, 5), b.Wants())
	require.True(t, b.refuses("next", "1"), "what is signed holds, even out of sequence")
	b.take(b.sign(0, b.at(1, 6), "", "stolen"), b.sign(0, b.at(1, 5), ""))
	require.Equal(t, b.at(1, 6), b.Version())
	require.True(t, b.refuses("stolen", "1") && b.refuses("next", "1"))

	forged := b.sign(6, b.at(1, 8), "", "sound")
	forged[0][len(forged[0])/3] ^= 1
	require.Error(t, b.Take(forged))
	require.False(t, b.refuses("sound", "1"))
}

func TestTheWholeListIsWantedAgainAfterManyChanges(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	h := Open(Config{Bundle: b.authority.Bundle})
	for revision := int64(0); revision == 0 || h.Wants() != (withheld.Version{}); revision++ {
		require.Less(t, revision, int64(1100))
		require.NoError(t, h.Take(b.purge(revision, b.at(1, revision+1), chunk.TrackID(revision+1))))
	}
	require.Greater(t, h.Version().Revision, int64(500))
	require.NoError(t, h.Take(b.purge(0, h.Version(), 7)))
	require.Equal(t, h.Version(), h.Wants())
	require.Len(t, h.After(withheld.Version{}), 1)
	require.False(t, h.Ends(withheld.Grant{First: 8}), "what the origin has forgotten goes")
}

func TestWhatARestoreUndidStaysInForceUntilALaterEntryComes(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	undone := b.sign(5, b.at(1, 9), "", "stolen")
	b.take(b.sign(0, b.at(1, 5), ""), undone, b.sign(0, b.at(2, 1), ""), b.sign(1, b.at(2, 3), "", "later"))
	b.restart()
	require.True(t, b.refuses("stolen", "1") && b.refuses("later", "1"))
	require.NoError(t, b.HandBack(t.Context(), b, b.at(2, 3)))
	require.Equal(t, []originapi.Return{{Parts: undone}, {Completes: 2}}, b.returns)
	require.True(t, b.Owes(b.at(2, 3)))

	b.take(b.sign(3, b.at(2, 9), "2", "stolen"))
	require.True(t, b.refuses("stolen", "1"))
	require.False(t, b.refuses("stolen", "2"), "it was enrolled anew")
	require.False(t, b.Owes(b.at(2, 9)))
}

func TestADeviceThatLostItsListDoesNotVouchForARestore(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.take(b.purge(0, b.at(1, 5), 7))
	b.stop()
	for _, path := range b.files.copies() {
		require.NoError(t, os.WriteFile(path, []byte("damage"), 0o600))
	}
	b.restart()
	require.NoError(t, b.Hear(b.sign(0, b.at(1, 2), "")))
	b.restart()
	require.True(t, b.IsLost(), "a passing tablet may be far behind")
	b.take(b.sign(0, b.at(2, 1), ""))
	b.restart()
	require.False(t, b.IsLost())
	require.NoError(t, b.HandBack(t.Context(), b, b.at(2, 1)))
	require.Empty(t, b.returns)
}

func TestADeviceMovesToAnotherClusterOnlyWhenItIsEnrolledAgain(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	first := b.cluster
	require.True(t, b.Meet(first))
	b.take(b.sign(0, b.at(1, 50), "", "earlier"), b.purge(50, b.at(1, 51), 7))
	b.credential = "2"
	b.restart()
	require.True(t, b.Meet(first))
	require.True(t, b.refuses("earlier", "1"), "its own cluster's new token clears nothing")

	b.cluster = withheld.ClusterOf("second")
	b.restart()
	require.False(t, b.Meet(b.cluster))
	require.ErrorIs(t, b.Take(b.sign(0, b.at(1, 7), "", "stolen")), withheld.ErrOtherCluster)

	b.credential = "3"
	b.restart()
	require.True(t, b.Meet(b.cluster))
	b.take(b.sign(0, b.at(1, 7), "", "stolen"))
	b.restart()
	require.True(t, b.refuses("stolen", "1"))
	require.False(t, b.refuses("earlier", "1") || b.ends(7) || b.Meet(first))
}

func TestAFlippedBitOrATornEndIsRefusedOrChangesNothing(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.take(b.sign(0, b.at(1, 5), "", "stolen"))
	b.restart()
	first, err := os.ReadFile(b.path)
	require.NoError(t, err)
	b.take(b.purge(5, b.at(1, 9), 7))
	b.stop()
	sound, err := os.ReadFile(b.path)
	require.NoError(t, err)
	var harmed [][]byte
	for i := range sound {
		for bit := range 8 {
			flipped := slices.Clone(sound)
			flipped[i] ^= 1 << bit
			harmed = append(harmed, flipped)
		}
		if i != len(first) { // That is the file from before the change.
			harmed = append(harmed, sound[:i])
		}
	}
	require.NoError(t, os.Remove(b.path+".copy"))
	for i, damaged := range harmed {
		require.NoError(t, os.WriteFile(b.path, damaged, 0o600))
		b.Holder = b.open()
		require.True(t, b.IsLost() && b.inForce.Unknown.Load() && b.Wants() == withheld.Version{} || b.refuses("stolen", "1") && b.ends(7), "harm %d", i)
	}

	require.NoError(t, os.WriteFile(b.path+".copy", sound, 0o600))
	b.restart()
	require.False(t, b.inForce.Unknown.Load())
	b.stop()
	require.NoError(t, os.Remove(b.path+".copy"))
	b.restart()
	require.True(t, b.refuses("stolen", "1") && b.ends(7), "the first copy has been mended")
}

func TestNoOlderListReplacesARevocationAtTheThirdStep(t *testing.T) {
	t.Parallel()
	for _, stepsBefore := range []int{1, 2} { // A node that is a step behind may sign it.
		b := newBench(t)
		var revoking originapi.Parts
		for step := 1; step <= 2; step++ {
			b.step()
			if step == stepsBefore {
				revoking = b.sign(5, b.at(1, 6), "", "stolen")
			}
		}
		atTheSwitch := b.sign(0, b.at(1, 5), "")
		b.take(atTheSwitch, revoking)
		b.step()
		b.take(atTheSwitch) // As the stolen one has it.
		b.restart()
		require.True(t, b.refuses("stolen", "1"))
		require.Zero(t, b.Wants(), "an access point fetches the list again for its tablets")
		b.take(b.sign(0, b.at(1, 7), "", "stolen", "next"))
		require.Equal(t, b.at(1, 7), b.Wants())
		require.True(t, b.refuses("stolen", "1") && b.refuses("next", "1"))
	}
}

func TestWhatAThiefSignedGoesWithTheFirstListFromTheThirdStep(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.step()
	forged := b.sign(0, b.at(9, math.MaxInt32), "", "sound")
	b.step()
	atTheSwitch := b.sign(0, b.at(1, 5), "")
	b.take(forged)
	b.step()
	require.ErrorIs(t, b.Take(forged), trust.ErrBadSignature)
	require.Zero(t, b.Latest(), "it proves no rollback")
	b.take(atTheSwitch)
	require.Zero(t, b.Wants())
	b.take(b.sign(0, b.at(1, 5), ""))
	b.restart()
	require.False(t, b.refuses("sound", "1"))
	require.Equal(t, b.at(1, 5), b.Wants())
}

// earlierFiles gives each form of the revocations that a release has saved. All revoke "stolen" in an era.
func (b *bench) earlierFiles(era uint32) map[string][]byte {
	version := trust.ListVersion{Era: era, Revision: 5}
	list := trust.RevocationList{Version: version, Only: map[string]string{"ap/stolen": ""}, Since: map[string]trust.ListVersion{"ap/stolen": version}}
	list.Notice = b.authority.Notice(list)
	pack := func(list *trust.RevocationList) []byte {
		packed, err := fleetapi.Pack(list)
		require.NoError(b.t, err)
		return packed
	}
	sealed, empty := b.authority.Seal(list), b.authority.Seal(trust.RevocationList{Version: trust.ListVersion{Era: era}})
	return map[string][]byte{
		"a sequence":          append(encode(pack(empty)), encode(pack(sealed))...),
		"a tablet's sequence": encode(pack(&trust.RevocationList{Notice: list.Notice})),
		"an access point's":   pack(sealed), "an unsealed one": pack(&list), "a tablet's": encode(list.Notice), "a node's": encode(sealed),
	}
}

func TestTheFilesOfEarlierReleasesAreRead(t *testing.T) {
	t.Parallel()
	purges, err := fleetapi.Pack(map[string]any{"Lineage": "first", "Purges": []originapi.Purge{{Track: 7, Era: 1}}})
	require.NoError(t, err)
	for kind := range newBench(t).earlierFiles(1) {
		b := newBench(t)
		require.NoError(t, os.WriteFile(filepath.Join(b.dir, revocationsFile), b.earlierFiles(1)[kind], 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(b.dir, purgesFile), purges, 0o600))
		for range 2 {
			b.restart()
			require.True(t, b.refuses("stolen", "1") && b.ends(7) && !b.IsLost(), kind)
			require.Zero(t, b.Wants(), kind)
			require.Empty(t, b.After(withheld.Version{}), kind)
		}
		require.NoFileExists(t, filepath.Join(b.dir, revocationsFile))
		require.False(t, b.Meet(withheld.ClusterOf("second")), kind)
		b.take(b.sign(0, b.at(2, 1), ""))
		b.restart()
		require.True(t, b.refuses("stolen", "1") && b.ends(7), "a restore undoes none of it")
	}
}

func TestAFlippedBitInAnEarlierReleasesFileIsRefusedOrChangesNothing(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	purges, err := fleetapi.Pack(map[string]any{"Purges": []originapi.Purge{{Track: 7, Era: 1}}})
	require.NoError(t, err)
	files := map[string][]byte{revocationsFile: b.earlierFiles(1)["a sequence"], purgesFile: purges}
	for name, sound := range files {
		for bit := range 8 * len(sound) {
			for name, sound := range files {
				require.NoError(t, os.WriteFile(filepath.Join(b.dir, name), sound, 0o600))
			}
			damaged := slices.Clone(sound)
			damaged[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, os.WriteFile(filepath.Join(b.dir, name), damaged, 0o600))
			b.Holder = b.open()
			require.True(t, b.inForce.Unknown.Load() || b.refuses("stolen", "1") && b.ends(7), "bit %d of %s", bit, name)
		}
	}
}

// A notice names only access points, and the earliest releases sealed no list.
func TestAnEarlierReleasesFileKeepsWhatItsNoticeLeavesOut(t *testing.T) {
	t.Parallel()
	b, lost := newBench(t), trust.Identity{Role: trust.RoleTablet, Name: "lost", Serial: "1"}
	b.stop()
	list := trust.RevocationList{Version: trust.ListVersion{Era: 1, Revision: 5}, Only: map[string]string{"ap/stolen": ""}}
	list.Notice = b.authority.Notice(list)
	list.Only[lost.Subject()] = ""
	unsealed, err := fleetapi.Pack(&list)
	require.NoError(t, err)
	sealed, err := fleetapi.Pack(b.authority.Seal(list))
	require.NoError(t, err)
	revokesBoth := func(content []byte) bool {
		require.NoError(t, os.WriteFile(filepath.Join(b.dir, revocationsFile), content, 0o600))
		b.Holder = b.open()
		return b.refuses("stolen", "1") && b.Revokes(lost)
	}
	for kind, sound := range map[string][]byte{"an unsealed one": unsealed, "an access point's": sealed, "a node's": encode(b.authority.Seal(list))} {
		require.True(t, revokesBoth(sound) && !b.IsLost(), kind)
		for bit := range 8 * len(sound) {
			damaged := slices.Clone(sound)
			damaged[bit/8] ^= 1 << (bit % 8)
			require.True(t, revokesBoth(damaged) || b.IsLost(), "bit %d of %s", bit, kind)
		}
	}
}

func TestARefusalsProofIsEnoughForATabletWithNoList(t *testing.T) {
	t.Parallel()
	b, stolen := newBench(t), trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "1"}
	b.take(b.sign(0, b.at(1, 5), ""), b.sign(5, b.at(1, 6), "2", "stolen"))
	require.Nil(t, b.EntryOf(trust.Identity{Role: trust.RoleAP, Name: "sound"}))
	tablet := Open(Config{Bundle: b.authority.Bundle})
	require.NoError(t, tablet.Hear(wire.ProofIn(wire.Revoked("it is revoked", b.EntryOf(stolen)))))
	require.NoError(t, tablet.Take(b.sign(0, b.at(1, 5), "")))
	require.True(t, tablet.Revokes(stolen), "an access point that has not heard lifts nothing")
}

func TestAnExtractOutlastsWholeListsAndRestartsUntilALaterEntry(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.take(b.sign(0, b.at(1, 5), ""))
	entry := withheld.Entry{Key: withheld.Key{Kind: withheld.Credential, Subject: "ap/stolen"}, Revision: 3}
	b.take(SignExtract(b.authority, b.at(1, 5), entry))
	b.take(b.sign(0, b.at(1, 9), ""))
	b.restart()
	require.True(t, b.refuses("stolen", "1"))
	require.Equal(t, b.at(1, 9), b.Version())
	b.take(b.sign(9, b.at(1, 10), "1", "stolen"), SignExtract(b.authority, b.at(1, 5), entry))
	require.False(t, b.refuses("stolen", "1"))
}
