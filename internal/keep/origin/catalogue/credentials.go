package catalogue

import (
	"context"
	"net/http"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Credentials has the enrolment tokens, who holds which credential, the revocations, and the steps of the keys.
type Credentials struct {
	mirror *mirror
	log    *AuditLog
	// cluster takes the lock.
	cluster func() uint64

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
	since *table[trust.ListVersion]
	// times has the clock's time of each row of ended.
	times        *table[timedStamp]
	keySteps     *table[trust.Step]
	restorations *table[restoration]
}

// A timedStamp has an entry's At. An earlier release changes the entry and not this row, which then speaks of another stamp.
type timedStamp struct {
	Since withheld.Stamp `cbor:"1,keyasint"`
	At    int64          `cbor:"2,keyasint"`
}

func newCredentials(m *mirror, log *AuditLog, revocations *trust.Revocations) *Credentials {
	c := &Credentials{mirror: m, log: log, subjectOfToken: map[string]string{}}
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
	c.ended = mirrored[string](m, "ended", nil)
	c.endedAt = mirrored[trust.Step](m, "endedat", nil)
	c.since = mirrored[trust.ListVersion](m, "since", nil)
	c.times = mirrored[timedStamp](m, "sincetime", nil)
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
func (c *Credentials) Revoke(ctx context.Context, authority *trust.Authority, subjects ...originapi.Subject) error {
	return c.revoke(ctx, authority, subjects, nil)
}

// RevokeOne also says whether the subject was known. That is kept for repeats, since revoking removes its token.
func (c *Credentials) RevokeOne(ctx context.Context, authority *trust.Authority, subject originapi.Subject) (originapi.Revoked, error) {
	answer := originapi.Revoked{Subject: subject, Unknown: !c.knows(authority, subject)}
	return answer, c.revoke(ctx, authority, []originapi.Subject{subject}, answer)
}

func (c *Credentials) revoke(ctx context.Context, authority *trust.Authority, subjects []originapi.Subject, answer any) error {
	command := CommandOf(ctx)
	for i := command.Progress(); i < len(subjects); i++ {
		key, err := subjectKey(subjects[i])
		if err != nil {
			return err
		}
		step := Step{Progress: i + 1, Last: i+1 == len(subjects), Answer: answer}
		tried := false
		err = c.mirror.Update(ctx, func() error {
			c.mirror.mu.RLock()
			ended, sameToken := c.end(authority, c.nextEntry(key, "", c.mirror.now())), c.tokens.unchanged(key)
			conditions := []clientv3.Cmp{c.serials.unchanged(key), c.runs.unchanged(key)}
			_, hasToken := c.tokens.rows[key]
			c.mirror.mu.RUnlock()
			// One that has lost a race in time yields to no more tokens of the same run, so that they can't fend it off.
			if !tried || !hasToken || command.isLate() {
				conditions = append(conditions, sameToken)
			}
			tried = true
			err := command.checkRest(ctx, i)
			if err != nil {
				return err
			}
			return c.mirror.writeStep(ctx, step, conditions, append(ended, c.tokens.remove(key), c.runs.remove(key), c.log.logged(ctx, "revoke", "", key))...)
		})
		if err != nil {
			return err
		}
	}
	return c.mirror.Sync(ctx)
}

// knows reports whether there is any trace of a subject's credential or token.
func (c *Credentials) knows(authority *trust.Authority, subject originapi.Subject) bool {
	key := trust.Identity{Role: subject.Role, Name: subject.Name}.Subject()
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	_, recorded := c.holders.rows[key]
	_, invited := c.tokens.rows[key]
	return recorded || invited || c.serials.rows[key].value != "" || inFolder(authority, key)
}

// RevocationKey gives the key that is written when one of a subject's credentials is ended.
func (c *Credentials) RevocationKey(id trust.Identity) string { return c.ended.prefix + id.Subject() }

// writesToEnd is how many end gives.
const writesToEnd = 5

// end gives the writes that end all of a subject's credentials but one. It needs the lock.
func (c *Credentials) end(authority *trust.Authority, e withheld.Entry) []clientv3.Op {
	step := max(authority.Bundle.Step(), c.keySteps.rows[keyStepName].value)
	return []clientv3.Op{
		c.serials.put(e.Subject, e.Serial), c.ended.put(e.Subject, e.Serial), c.endedAt.put(e.Subject, step),
		c.since.put(e.Subject, trust.ListVersion{Era: e.Since.Era, Revision: e.Since.Count}), c.times.put(e.Subject, timedStamp{e.Since, e.At}),
	}
}

// nextEntry gives that of a change which is being made. It needs the lock.
func (c *Credentials) nextEntry(subject, serial string, now trust.ListVersion) withheld.Entry {
	return withheld.Entry{
		Key: withheld.Key{Kind: withheld.Credential, Subject: subject}, Serial: serial,
		Since: withheld.Stamp{Era: now.Era, Count: now.Revision}, At: withheld.NextAt(c.times.rows[subject].value.At, time.Now().UnixMilli()),
	}
}

// isShut reports a subject that has no good credential. It needs the lock.
func (c *Credentials) isShut(subject string) bool {
	serial, listed := c.serials.rows[subject]
	return listed && serial.value == ""
}

// credentialEntry needs the lock.
func (c *Credentials) credentialEntry(subject string) withheld.Entry {
	since := c.since.rows[subject].value
	e := withheld.Entry{
		Key:    withheld.Key{Kind: withheld.Credential, Subject: subject},
		Serial: c.ended.rows[subject].value, Since: withheld.Stamp{Era: since.Era, Count: since.Revision},
	}
	if timed := c.times.rows[subject].value; timed.Since == e.Since {
		e.At = timed.At
	}
	return e
}

// prunable reports whether a subject's entry may ever leave the list. Only tablets are numerous enough to need
// it, and a rotation renews a credential in the keys' folder even if it is revoked.
func prunable(authority *trust.Authority, subject string) bool {
	return trust.HasRole(subject, trust.RoleTablet) && !inFolder(authority, subject)
}

// spent reports whether access points refuse a subject's ended credentials without being told. The origin
// keeps its own row, and so never renews them. One restored from an older backup may have, for a moment, so the
// count begins again at each restore. It needs the lock.
func (c *Credentials) spent(authority *trust.Authority, subject string) bool {
	ended, known := c.endedAt.rows[subject]
	step := max(ended.value, c.restoration(authority).Step)
	return known && step.Outlived(authority.Bundle.Step()) && prunable(authority, subject)
}

// Reinstate takes in the credentials among some entries. Of two for one subject the later stands. If their stamps mean
// nothing here, as in a list beside which the cluster was founded anew, they speak only of subjects that are unknown.
func (c *Credentials) Reinstate(ctx context.Context, authority *trust.Authority, entries []withheld.Entry, onlyUnknown bool) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e withheld.Entry) bool { return e.Kind != withheld.Credential })
	const logEntries = 2
	for _, some := range distinctRuns(entries, (maxOps-logEntries)/writesToEnd) {
		if len(c.reinstatementOf(authority, some, onlyUnknown).ops) == 0 { // What the mirror has, etcd has.
			continue
		}
		err := c.mirror.Update(ctx, func() error {
			r := c.reinstatementOf(authority, some, onlyUnknown)
			if len(r.ops) == 0 {
				return nil
			}
			if len(r.revoked) > 0 {
				r.ops = append(r.ops, c.log.logged(ctx, "reinstate", "a revocation, which a restore had undone", r.revoked...))
			}
			if len(r.replaced) > 0 {
				r.ops = append(r.ops, c.log.logged(ctx, "reinstate", "the end of earlier credentials, which a restore had undone", r.replaced...))
			}
			return c.mirror.write(ctx, r.conditions, r.ops...)
		})
		if err == nil {
			err = c.mirror.Sync(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// distinctRuns cuts entries into runs of at most so many, in which no subject comes twice: a transaction may write a key only once.
func distinctRuns(entries []withheld.Entry, most int) (runs [][]withheld.Entry) {
	for _, e := range entries {
		last := len(runs) - 1
		if last < 0 || len(runs[last]) == most || slices.ContainsFunc(runs[last], func(had withheld.Entry) bool { return had.Subject == e.Subject }) {
			runs, last = append(runs, nil), last+1
		}
		runs[last] = append(runs[last], e)
	}
	return runs
}

// A reinstatement is one transaction of Reinstate.
type reinstatement struct {
	conditions []clientv3.Cmp
	ops        []clientv3.Op
	// revoked are the subjects that it leaves with no good credential, and replaced those that it leaves with one.
	revoked, replaced []string
}

func (c *Credentials) reinstatementOf(authority *trust.Authority, entries []withheld.Entry, onlyUnknown bool) (r reinstatement) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	end := func(e withheld.Entry) {
		r.ops = append(r.ops, c.end(authority, e)...)
		if e.Serial == "" {
			r.revoked = append(r.revoked, e.Subject)
		} else {
			r.replaced = append(r.replaced, e.Subject)
		}
	}
	for _, e := range entries {
		subject := e.Subject
		_, listed := c.ended.rows[subject]
		ours := c.credentialEntry(subject)
		if _, known := c.serials.rows[subject]; known && onlyUnknown {
			continue
		}
		switch {
		case !ours.Covers(e):
			end(ours.Joined(e))
		case ours.Since == e.Since && !listed:
			end(e)
		case !listed: // An earlier release enrolled it after the restore, as if for the first time.
			ours.Serial = c.serials.rows[subject].value
			end(ours)
		}
		r.conditions = append(r.conditions, c.serials.unchanged(subject))
	}
	return r
}
