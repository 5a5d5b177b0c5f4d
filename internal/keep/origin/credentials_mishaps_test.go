package origin_test

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/withheld"
)

// mishaps are the moves of TestCredentialsFollowTheirModel that take a fault, or an operator's slip.
func (w *credentialWorld) mishaps() []func() {
	return []func(){
		w.initAgain, w.startWithForeignKeys, w.beginRotationAgain, w.killOnDeadDisk, w.revokeAtTheSwitch,
		w.restoreBehindAnAccessPoint, w.restoreWithOldKeys,
	}
}

// moveAway takes a file or folder from its place, until the function that it gives is called.
func (w *credentialWorld) moveAway(path string) (putBack func()) {
	away := filepath.Join(w.t.TempDir(), "away")
	require.NoError(w.t, os.Rename(path, away))
	return func() { require.NoError(w.t, os.Rename(away, path)) }
}

// giveAwayFirstTablet leaves the rotations without tablet.pem.
func (w *credentialWorld) giveAwayFirstTablet() *held {
	path := filepath.Join(w.keys, trust.TabletFile)
	credential, err := trust.LoadCredential(path)
	require.NoError(w.t, err)
	w.moveAway(path)
	return &held{Credential: credential}
}

func (w *credentialWorld) initAgain() {
	w.t.Log("init again")
	defer w.moveAway(filepath.Join(w.keys, trust.AuthorityFile))()
	defer w.moveAway(filepath.Join(w.keys, trust.RotationFile))()
	_, err := trust.Init(w.keys)
	require.ErrorIs(w.t, err, fs.ErrExist)
}

func (w *credentialWorld) startWithForeignKeys() {
	w.t.Log("start with another cluster's keys")
	dir := w.t.TempDir()
	_, err := trust.Init(dir)
	require.NoError(w.t, err)
	for range w.step() {
		advanced(w.t, dir)
	}
	w.refuseKeys(advanced(w.t, dir))
}

func (w *credentialWorld) beginRotationAgain() {
	w.rotateTo(trust.Settled)
	w.t.Log("begin a rotation twice")
	copied := w.t.TempDir()
	require.NoError(w.t, os.CopyFS(copied, os.DirFS(w.keys)))
	w.rotate()
	w.refuseKeys(advanced(w.t, copied))
}

func (w *credentialWorld) refuseKeys(keys *trust.Authority) {
	w.enrolAny() // The last start has been recorded by then.
	w.Stop(0)
	w.Configs[0].Authority = keys
	w.Start(0)
	w.Await(func() error {
		require.Error(w.t, w.Ready(0), "it serves with the wrong keys")
		return w.Failure(0, trust.AuthorityFile)
	})
	w.start()
}

func (w *credentialWorld) rotateTo(stage trust.Stage) {
	for w.step().Stage() != stage {
		w.rotate()
		w.catchUp(w.aps[0])
	}
}

// newSite enrols an access point that no other move touches.
func (w *credentialWorld) newSite(name string) (originapi.Subject, *held) {
	subject := originapi.Subject{Role: trust.RoleAP, Name: name}
	w.enrol(subject)
	w.catchUp(w.aps[0])
	return subject, w.issued[len(w.issued)-1]
}

func (w *credentialWorld) killOnDeadDisk() {
	stolen, _ := w.newSite("beside a dead disk")
	ap := w.aps[1]
	w.catchUp(ap)
	w.revoke(stolen)
	w.t.Log("an access point hears of that on a dead disk, and is killed")
	putBack := w.moveAway(ap.dir)
	require.NoError(w.t, ap.list.CatchUp(w.t.Context(), w.Operator))
	ap.stop()
	putBack()
	ap.start(w.t)
	w.check(ap, w.issued)
}

// revokeAtTheSwitch has a node that is a step behind sign a revocation. After the third step, the revoked one offers its own list.
func (w *credentialWorld) revokeAtTheSwitch() {
	w.rotateTo(trust.Announced)
	behind := w.Authority
	w.rotateTo(trust.Switched)
	stolen, credential := w.newSite("at the switch")
	tablet, its := w.tablets[0], w.aps[0].list.After(withheld.Version{})
	w.pass(tablet, w.aps[0])
	w.Stop(0)
	w.startWith(behind)
	w.revoke(stolen)
	w.pass(tablet, w.aps[0])
	w.rotate()
	w.followKeys(tablet)
	require.NoError(w.t, tablet.list.Take(its))
	w.check(tablet, []*held{credential})
}

// restoreBehindAnAccessPoint leaves the revocations with one whose own credential the backup knows as replaced.
func (w *credentialWorld) restoreBehindAnAccessPoint() {
	w.newSite("enrolled twice")
	w.newSite("enrolled twice")
	w.backUp()
	_, own := w.newSite("enrolled twice")
	w.restoreFrom(w.backups[len(w.backups)-1], w.Authority)
	list, origin := w.aps[0].list, w.Client(own.Credential)
	require.NoError(w.t, list.CatchUp(w.t.Context(), origin))
	require.NotEmpty(w.t, list.Before(list.Version().Era, 0))
	require.NoError(w.t, list.HandBack(w.t.Context(), origin, list.Version()))
	w.try(own) // Its last request came after the merge, and so puts it on record.
}

// restoreWithOldKeys first starts a restored origin with the keys that were kept beside the backup.
func (w *credentialWorld) restoreWithOldKeys() {
	stolen := originapi.Subject{Role: trust.RoleTablet, Name: "long revoked"}
	w.enrol(stolen)
	w.backUp()
	w.catchUp(w.aps[0])
	w.revoke(stolen)
	saved, keys := w.backups[len(w.backups)-1], w.Authority
	for w.catchUp(w.aps[0]); !saved.step.Outlived(w.step()); w.catchUp(w.aps[0]) {
		w.rotate()
	}
	w.restoreFrom(saved, keys)
	w.catchUp(w.aps[0])
	for _, h := range w.of(stolen) {
		w.try(h)
	}
}
