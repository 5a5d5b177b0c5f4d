package catalogue

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

// tokenLife is how long a token may wait for its installer.
const tokenLife = 30 * 24 * time.Hour

// token is a subject's latest enrolment token.
type token struct {
	originapi.Subject
	Digest  string
	Expires time.Time
	// A used token keeps its answer, in case that was lost on the way. It is of no use without the key.
	PublicKey, Certificate []byte
}

func subjectKey(subject originapi.Subject) (string, error) {
	if !slices.Contains([]trust.Role{trust.RoleAP, trust.RoleTablet, trust.RoleOperator, trust.RoleMonitor}, subject.Role) {
		return "", wire.Errorf(http.StatusBadRequest, "the role is %q, not ap, tablet, operator or monitor", subject.Role)
	}
	if err := trust.CheckName(subject.Name); err != nil {
		return "", wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return trust.Identity{Role: subject.Role, Name: subject.Name}.Subject(), nil
}

// IssueTokens makes a one-time enrolment token for each name, in place of any unused one.
func (c *Catalogue) IssueTokens(ctx context.Context, role trust.Role, names []string) ([]trust.Token, error) {
	tokens, ops, listed := make([]trust.Token, len(names)), make([]clientv3.Op, len(names)), map[string]bool{}
	for i, name := range names {
		subject := originapi.Subject{Role: role, Name: name}
		key, err := subjectKey(subject)
		if err != nil {
			return nil, err
		}
		if listed[key] {
			return nil, wire.Errorf(http.StatusBadRequest, "the name %q is listed twice", name)
		}
		listed[key], tokens[i] = true, trust.NewToken()
		ops[i] = c.tokens.put(key, token{Subject: subject, Digest: tokens[i].Digest(), Expires: time.Now().Add(tokenLife)})
	}
	return tokens, c.writeAll(ctx, nil, ops)
}

// writeAll commits any number of ops, in as many transactions as they need.
func (c *Catalogue) writeAll(ctx context.Context, conditions []clientv3.Cmp, ops []clientv3.Op) error {
	const maxBytes = 1 << 20 // etcd refuses 1.5 MB
	for len(ops) > 0 {
		n, size := 1, len(ops[0].ValueBytes())
		for ; n < min(len(ops), maxOps) && size+len(ops[n].ValueBytes()) < maxBytes; n++ {
			size += len(ops[n].ValueBytes())
		}
		if err := c.Update(ctx, func() error { return c.write(ctx, conditions, ops[:n]...) }); err != nil {
			return err
		}
		ops = ops[n:]
	}
	return nil
}

// Enrol uses up a token, and returns a certificate that replaces the subject's earlier ones.
func (c *Catalogue) Enrol(ctx context.Context, authority *trust.Authority, enrolment originapi.Enrolment) (certificate []byte, err error) {
	err = c.Update(ctx, func() error {
		c.mu.RLock()
		key, known := c.subjectOfToken[enrolment.Token.Digest()]
		record, unchanged := c.tokens.rows[key].value, c.tokens.unchanged(key)
		_, again := c.serials.rows[key]
		now, sameSerial := c.now(), c.serials.unchanged(key)
		c.mu.RUnlock()
		switch {
		case !known:
			return wire.Errorf(http.StatusForbidden, "the enrolment token is unknown: it is mistyped, revoked, or replaced by a newer one")
		case record.Certificate != nil && bytes.Equal(record.PublicKey, enrolment.PublicKey):
			certificate = record.Certificate
			return nil
		case record.Certificate != nil:
			return wire.Errorf(http.StatusForbidden, "the enrolment token of %s has been used", key)
		case time.Now().After(record.Expires):
			return wire.Errorf(http.StatusForbidden, "the enrolment token of %s has expired", key)
		}
		issued, id, err := authority.Certify(record.Role, record.Name, enrolment.PublicKey)
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		certificate, record.Certificate, record.PublicKey = issued, issued, enrolment.PublicKey
		ops := []clientv3.Op{c.tokens.put(key, record), c.serials.put(key, id.Serial), c.since.put(key, now)}
		if again || trust.IssuedByInit(key) {
			ops = append(ops, c.ended.put(key, id.Serial))
		}
		return c.write(ctx, []clientv3.Cmp{unchanged, sameSerial}, ops...)
	})
	return certificate, err
}

// Revoke ends a subject's credentials and token.
func (c *Catalogue) Revoke(ctx context.Context, subject originapi.Subject) error {
	key, err := subjectKey(subject)
	if err != nil {
		return err
	}
	err = c.Update(ctx, func() error {
		c.mu.RLock()
		now, unchanged := c.now(), c.serials.unchanged(key)
		c.mu.RUnlock()
		return c.write(ctx, []clientv3.Cmp{unchanged}, append(c.end(key, "", now), c.tokens.remove(key))...)
	})
	if err != nil {
		return err
	}
	return c.Sync(ctx)
}

// now is later than the time of every row in the mirror. The caller holds the lock.
func (c *Catalogue) now() trust.ListVersion {
	return trust.ListVersion{Era: c.cluster.rows[clusterName].value.Era, Revision: c.revision + 1}
}

// end gives the writes that end all of a subject's credentials but one.
func (c *Catalogue) end(subject, serial string, since trust.ListVersion) []clientv3.Op {
	return []clientv3.Op{c.serials.put(subject, serial), c.ended.put(subject, serial), c.since.put(subject, since)}
}

// Reinstate takes in what a list of an earlier era knows, and the backup did not. Of two entries for
// one subject the later stands, so lists may come in any order, and any number of times.
func (c *Catalogue) Reinstate(ctx context.Context, list *trust.RevocationList) error {
	if list.Version.Era >= c.Era() {
		return nil
	}
	const subjectsAtOnce = maxOps / 3 // end makes three writes.
	for subjects := range slices.Chunk(slices.Sorted(maps.Keys(list.Only)), subjectsAtOnce) {
		err := c.Update(ctx, func() error {
			conditions, ops := c.reinstatements(list, subjects)
			if len(ops) == 0 {
				return nil
			}
			return c.write(ctx, conditions, ops...)
		})
		if err != nil {
			return err
		}
	}
	return c.Sync(ctx)
}

func (c *Catalogue) reinstatements(list *trust.RevocationList, subjects []string) (conditions []clientv3.Cmp, ops []clientv3.Op) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, subject := range subjects {
		_, listed := c.ended.rows[subject]
		ours, theirs := c.since.rows[subject].value, list.Since[subject]
		switch {
		case ours.Less(theirs) || ours == theirs && !listed:
			ops = append(ops, c.end(subject, list.Only[subject], theirs)...)
		case !listed: // It was enrolled after the restore, as if for the first time.
			ops = append(ops, c.end(subject, c.serials.rows[subject].value, ours)...)
		}
		conditions = append(conditions, c.serials.unchanged(subject))
	}
	return conditions, ops
}

// RevocationList gives the list for access points, which the caller must not change. Call it only
// once the cluster has its era.
func (c *Catalogue) RevocationList(authority *trust.Authority) *trust.RevocationList {
	era := c.Era()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.revoked == nil {
		c.revoked = &trust.RevocationList{Version: trust.ListVersion{Era: era}, Only: map[string]string{}, Since: map[string]trust.ListVersion{}}
		for subject, row := range c.ended.rows {
			c.revoked.Only[subject] = row.value
			c.revoked.Since[subject] = c.since.rows[subject].value
			c.revoked.Version.Revision = max(c.revoked.Version.Revision, row.revision)
		}
		c.revoked = authority.WithNotice(*c.revoked)
	}
	return c.revoked
}
