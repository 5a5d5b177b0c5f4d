package catalogue

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// credentials has the enrolment tokens, who holds which credential, the revocations, and the steps of the keys.
type credentials struct {
	*mirror
	log *auditLog

	tokens         *table[token]
	subjectOfToken map[string]string
	// runs has when a subject's latest run of further tokens began, in Unix milliseconds. A run lasts lateAfter.
	runs    *table[int64]
	holders *table[holder]
	serials *table[string]
	// ended repeats the rows of serials whose subjects have had a credential ended.
	ended *table[string]
	// endedAt has the step of the keys at which each row of ended was written. An earlier release kept none.
	endedAt *table[trust.Step]
	// since has the time of each row of serials. Unlike the row's revision, it outlives a restore.
	since        *table[trust.ListVersion]
	keySteps     *table[trust.Step]
	restorations *table[restoration]

	// newlyEnded has the subjects whose rows of ended the publisher has yet to take.
	newlyEnded map[string]bool
	publisher  publisher
	// reinstating keeps a fleet that hands back the same list from spoiling each other's transactions.
	reinstating sync.Mutex
}

func newCredentials(m *mirror, log *auditLog, revocations *trust.Revocations) *credentials {
	c := &credentials{mirror: m, log: log, subjectOfToken: map[string]string{}, newlyEnded: map[string]bool{}}
	c.tokens = mirrored(m, "token", func(subject string, t token, present bool) {
		for digest := range t.expiries() {
			setOrDelete(c.subjectOfToken, digest, subject, present)
		}
	})
	c.runs = mirrored[int64](m, "tokenrun", nil)
	c.holders = mirrored[holder](m, "holder", nil)
	c.serials = mirrored(m, "serial", func(subject, serial string, present bool) {
		if present {
			revocations.Only(subject, serial)
		}
	})
	c.ended = mirrored(m, "ended", func(subject, _ string, present bool) { setOrDelete(c.newlyEnded, subject, true, present) })
	c.endedAt = mirrored[trust.Step](m, "endedat", nil)
	c.since = mirrored[trust.ListVersion](m, "since", nil)
	c.keySteps = mirrored[trust.Step](m, "keys", nil)
	c.restorations = mirrored[restoration](m, "restoration", nil)
	return c
}

func subjectKey(subject originapi.Subject) (string, error) {
	if !slices.Contains(trust.Enrolled(), subject.Role) {
		return "", wire.Errorf(http.StatusBadRequest, "the role is %q, not ap, tablet, operator, monitor or publisher", subject.Role)
	}
	if err := trust.CheckName(subject.Name); err != nil {
		return "", wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return trust.Identity{Role: subject.Role, Name: subject.Name}.Subject(), nil
}

// Revoke ends the credentials and tokens of subjects, each in one step.
func (c *credentials) Revoke(ctx context.Context, authority *trust.Authority, subjects ...originapi.Subject) error {
	return c.revoke(ctx, authority, subjects, nil)
}

// RevokeOne also says whether the subject was known. That is kept for repeats, since revoking removes its token.
func (c *credentials) RevokeOne(ctx context.Context, authority *trust.Authority, subject originapi.Subject) (originapi.Revoked, error) {
	answer := originapi.Revoked{Subject: subject, Unknown: !c.knows(authority, subject)}
	return answer, c.revoke(ctx, authority, []originapi.Subject{subject}, answer)
}

func (c *credentials) revoke(ctx context.Context, authority *trust.Authority, subjects []originapi.Subject, answer any) error {
	command := CommandOf(ctx)
	for i := command.Progress(); i < len(subjects); i++ {
		key, err := subjectKey(subjects[i])
		if err != nil {
			return err
		}
		step := Step{Progress: i + 1, Last: i+1 == len(subjects), Answer: answer}
		tried := false
		err = c.Update(ctx, func() error {
			c.mu.RLock()
			ended, sameToken := c.end(authority, key, "", c.now()), c.tokens.unchanged(key)
			conditions := []clientv3.Cmp{c.serials.unchanged(key), c.runs.unchanged(key)}
			_, hasToken := c.tokens.rows[key]
			c.mu.RUnlock()
			// One that has lost a race in time yields to no more tokens of the same run, so that they can't fend it off.
			if !tried || !hasToken || command.isLate() {
				conditions = append(conditions, sameToken)
			}
			tried = true
			err := command.checkRest(ctx, i)
			if err != nil {
				return err
			}
			return c.writeStep(ctx, step, conditions, append(ended, c.tokens.remove(key), c.runs.remove(key), c.log.logged(ctx, "revoke", "", key))...)
		})
		if err != nil {
			return err
		}
	}
	return c.Sync(ctx)
}

// knows reports whether there is any trace of a subject's credential or token.
func (c *credentials) knows(authority *trust.Authority, subject originapi.Subject) bool {
	key := trust.Identity{Role: subject.Role, Name: subject.Name}.Subject()
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, recorded := c.holders.rows[key]
	_, invited := c.tokens.rows[key]
	return recorded || invited || c.serials.rows[key].value != "" || inFolder(authority, key)
}

// RevocationKey gives the key that is written when one of a subject's credentials is ended.
func (c *credentials) RevocationKey(id trust.Identity) string { return c.ended.prefix + id.Subject() }

// writesToEnd is how many end gives.
const writesToEnd = 4

// end gives the writes that end all of a subject's credentials but one. It needs the lock.
func (c *credentials) end(authority *trust.Authority, subject, serial string, since trust.ListVersion) []clientv3.Op {
	step := max(authority.Bundle.Step(), c.keySteps.rows[keyStepName].value)
	return []clientv3.Op{c.serials.put(subject, serial), c.since.put(subject, since), c.ended.put(subject, serial), c.endedAt.put(subject, step)}
}

// Reinstate takes in what a list of an earlier era knows, and the backup did not. Of two entries for
// one subject the later stands, so lists may come in any order, and any number of times.
func (c *credentials) Reinstate(ctx context.Context, authority *trust.Authority, list *trust.RevocationList) error {
	if list.Version.Era >= c.Era() {
		return nil
	}
	return c.Inherit(ctx, authority, list)
}

// Inherit is Reinstate for the list in a node's own folder. That may be of this era or a later one and yet unknown, if
// the cluster was founded anew beside it. Its times then mean nothing here, so it speaks only of subjects that have no entry.
func (c *credentials) Inherit(ctx context.Context, authority *trust.Authority, list *trust.RevocationList) error {
	c.reinstating.Lock()
	defer c.reinstating.Unlock()
	for subjects := range slices.Chunk(slices.Sorted(maps.Keys(list.Only)), maxOps/writesToEnd) {
		_, lacking := c.reinstatements(authority, list, subjects)
		if len(lacking) == 0 { // What the mirror has, etcd has.
			continue
		}
		err := c.Update(ctx, func() error {
			conditions, ops := c.reinstatements(authority, list, subjects)
			if len(ops) == 0 {
				return nil
			}
			return c.write(ctx, conditions, ops...)
		})
		if err == nil {
			err = c.Sync(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *credentials) reinstatements(authority *trust.Authority, list *trust.RevocationList, subjects []string) (conditions []clientv3.Cmp, ops []clientv3.Op) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, subject := range subjects {
		_, listed := c.ended.rows[subject]
		ours, theirs := c.since.rows[subject].value, list.Since[subject]
		_, known := c.serials.rows[subject]
		if known && list.Version.Era >= c.now().Era {
			continue
		}
		switch {
		case ours.Less(theirs) || ours == theirs && !listed:
			ops = append(ops, c.end(authority, subject, list.Only[subject], theirs)...)
		case !listed: // An earlier release enrolled it after the restore, as if for the first time.
			ops = append(ops, c.end(authority, subject, c.serials.rows[subject].value, ours)...)
		}
		conditions = append(conditions, c.serials.unchanged(subject))
	}
	return conditions, ops
}
