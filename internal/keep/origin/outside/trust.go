package outside

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// diskTrust is the operator's word that the node's mark has not been rolled back. It holds for one start, as with the embedded etcd.
type diskTrust struct {
	path, word string
	calls      *diskcall.Guard
	used       admit.UsedTrust
	// from is when it takes effect, or zero if it does not.
	from      time.Time
	isIgnored bool
}

func openTrust(c *Config) (t diskTrust, err error) {
	t = diskTrust{path: c.Path + ".trust", word: c.TrustWord, calls: diskcall.NewGuard(hangWait, 1)}
	if !c.TrustDisk {
		_ = t.calls.Do(t.path, func() error { return os.Remove(t.path) }) // If it stays, the next flag needs a date.
		return t, nil
	}
	saved, err := diskcall.ReadRequired(t.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return t, err
	}
	if err == nil && json.Unmarshal(saved, &t.used) != nil {
		t.used = admit.UsedTrust{TrustSpent: true}
	}
	if t.isIgnored = !t.used.Allows(t.word); t.isIgnored {
		c.Log.Warn(admit.TrustIgnored)
	} else {
		t.from = time.Now().Add(admit.AbsenceWait)
	}
	return t, nil
}

func (t diskTrust) holds() bool { return !t.from.IsZero() && time.Now().After(t.from) }

// spend comes before a node that has a majority serves.
func (t diskTrust) spend() error {
	if t.from.IsZero() {
		return nil
	}
	t.used.Spend(true, t.word)
	encoded, err := json.Marshal(t.used)
	if err != nil {
		return err
	}
	return t.calls.Do(t.path, func() error { return durable.WriteFile(t.path, encoded, 0o600) })
}
