package origin

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/outside"
)

// A trial is a restore for practice. Its keys are unrelated to the backup's, so no node, device or operator of the cluster
// in service accepts its certificates or signatures. A rotation would not do, since devices follow one.

const trialKeysName = "trial-keys"

// TrialKeys gives the folder in which a restore for practice puts the trial's keys.
func (s Storage) TrialKeys() string { return filepath.Join(s.Dir, trialKeysName) }

func (s Storage) isTrials() bool { return durable.HasAny(s.Dir, trialKeysName) }

// checkTrialKeys keeps a trial's folder from being started with the keys of a cluster in service.
func (s Storage) checkTrialKeys(keys *trust.Bundle) error {
	if s.isTrials() && !keys.IsTrial() {
		return fmt.Errorf("%s is a trial's folder, and takes only the trial's own keys: give --keys %s", s.Dir, filepath.Join(s.TrialKeys(), trust.AuthorityFile))
	}
	return nil
}

// makeTrialKeys keeps those of an earlier attempt in the same folder.
func (s Storage) makeTrialKeys() (*trust.Bundle, error) {
	keys, err := trust.InitTrial(s.TrialKeys())
	if errors.Is(err, fs.ErrExist) {
		keys, err = trust.LoadAuthority(filepath.Join(s.TrialKeys(), trust.AuthorityFile))
	}
	if err != nil {
		return nil, err
	}
	if !keys.Bundle.IsTrial() {
		return nil, fmt.Errorf("%s has keys that are not a trial's: restore into a new folder", s.TrialKeys())
	}
	return keys.Bundle, nil
}

// etcdAdvice says how a restored origin gets an outside etcd. The one at hand may be the real origin's, which a trial must leave alone.
func etcdAdvice(isTrial bool) string {
	if isTrial {
		return "give the trial an etcd of its own"
	}
	return "stop the old nodes, delete etcd's keys under " + outside.Prefix
}
