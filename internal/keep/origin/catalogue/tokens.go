package catalogue

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// tokenLife is how long a token may wait for its installer.
	tokenLife = 30 * 24 * time.Hour
	// clockSlack lets the node that issued a token be ahead of the one that takes it, even by a time zone.
	clockSlack = 24 * time.Hour
	// mostUnused lets a list be printed every day of a token's life, and keeps a transaction under etcd's 1.5 MB.
	mostUnused = 64
)

// token is a subject's latest enrolment token, and the unused ones before it.
type token struct {
	originapi.Subject
	Digest  string
	Expires time.Time
	// Earlier says when each of those expires, by its digest.
	Earlier map[string]time.Time `cbor:",omitempty"`
	// A used token keeps its answer, in case that was lost on the way. It is of no use without the key.
	PublicKey, Certificate []byte
	// Used is the last token to be used, while later ones wait. Its answer may still be asked for.
	Used *token `cbor:",omitempty"`
}

// lastUsed gives nil if none is known.
func (t token) lastUsed() *token {
	if t.Certificate != nil {
		return &t
	}
	return t.Used
}

// expiries says when each of the subject's tokens expires, by its digest.
func (t token) expiries() map[string]time.Time {
	all := map[string]time.Time{t.Digest: t.Expires}
	maps.Copy(all, t.Earlier)
	if t.Used != nil {
		all[t.Used.Digest] = time.Time{}
	}
	return all
}

// unused gives the expiries of the tokens that have not been used. The clock may be ahead, so it leaves out those
// that have expired only if their room is needed.
func (t token) unused(now time.Time) map[string]time.Time {
	if t.Certificate != nil {
		return nil
	}
	unused := t.expiries()
	maps.DeleteFunc(unused, func(_ string, expires time.Time) bool { return expires.IsZero() })
	if len(unused) >= mostUnused {
		maps.DeleteFunc(unused, func(_ string, expires time.Time) bool { return now.After(expires) })
	}
	return unused
}

// checkAge takes a token only within its life. Before that, this clock or the issuer's is wrong, and the token may be
// of any age. That is a 503, since another node's clock may be right.
func checkAge(subject string, expires, now time.Time) error {
	issued := expires.Add(-tokenLife)
	switch {
	case now.After(expires):
		return wire.Errorf(http.StatusForbidden, "the enrolment token of %s has expired", subject)
	case now.Add(clockSlack).Before(issued):
		return wire.Errorf(http.StatusServiceUnavailable,
			"the enrolment token of %s was issued on %s, and this origin node's clock says %s: set the clock if it is wrong, or else use a new token",
			subject, issued.UTC().Format(time.DateOnly), now.UTC().Format(time.DateOnly))
	}
	return nil
}

// checkAgeByEachClock gives a 503 for a token on which tied clocks differ.
func (c *Credentials) checkAgeByEachClock(subject string, expires time.Time) error {
	earliest, latest := c.mirror.Present()
	if earliest.After(expires) != latest.After(expires) {
		return wire.Errorf(http.StatusServiceUnavailable, "the origin nodes' clocks disagree on whether the enrolment token of %s has expired: set them right", subject)
	}
	return checkAge(subject, expires, c.mirror.Clock())
}

// IssueTokens makes a one-time enrolment token for each name. Its unused ones stay good, unless the
// request replaces them. Every copy of a command gives the same tokens, though none is stored.
func (c *Credentials) IssueTokens(ctx context.Context, request originapi.TokenRequest) ([]trust.Token, error) {
	command := CommandOf(ctx)
	listed := map[string]bool{}
	for _, name := range request.Names {
		_, err := subjectKey(originapi.Subject{Role: request.Role, Name: name})
		if err != nil {
			return nil, err
		}
		if listed[name] {
			return nil, wire.Errorf(http.StatusBadRequest, "the name %q is listed twice", name)
		}
		listed[name] = true
	}
	tokens := []trust.Token{}
	for names := range slices.Chunk(request.Names, maxOps/2) { // Each has two conditions, and up to two writes.
		batch := originapi.TokenRequest{Role: request.Role, Names: names, Replace: request.Replace}
		first := len(tokens)
		for _, name := range names {
			tokens = append(tokens, command.token(name))
		}
		if command.Progress() >= len(tokens) {
			continue
		}
		step := Step{Progress: len(tokens), Last: len(tokens) == len(request.Names)}
		err := c.mirror.Update(ctx, func() error { return c.addTokens(ctx, step, batch, tokens[first:]) })
		if err != nil {
			return nil, err
		}
	}
	return tokens, nil
}

func (c *Credentials) addTokens(ctx context.Context, step Step, request originapi.TokenRequest, tokens []trust.Token) error {
	var conditions []clientv3.Cmp
	var ops []clientv3.Op
	var keys []string
	for i, name := range request.Names {
		key := trust.Identity{Role: request.Role, Name: name}.Subject()
		next := token{Subject: originapi.Subject{Role: request.Role, Name: name}, Digest: tokens[i].Digest(), Expires: c.mirror.Clock().Add(tokenLife)}
		c.mirror.mu.RLock()
		next.Used = c.tokens.rows[key].value.lastUsed()
		if !request.Replace {
			next.Earlier = c.tokens.rows[key].value.unused(c.mirror.Clock())
		}
		conditions = append(conditions, c.tokens.unchanged(key), c.serials.unchanged(key))
		ops = append(ops, c.noteRun(key)...)
		c.mirror.mu.RUnlock()
		delete(next.Earlier, next.Digest) // Outside a command, an earlier attempt may have been committed.
		if len(next.Earlier) >= mostUnused {
			return wire.Errorf(http.StatusConflict, "%s has %d unused tokens: use one, or void them with --replace", key, len(next.Earlier))
		}
		ops, keys = append(ops, c.tokens.put(key, next)), append(keys, key)
	}
	err := CommandOf(ctx).checkRest(ctx, step.Progress-len(tokens))
	if err != nil {
		return err
	}
	detail := ""
	if request.Replace {
		detail = "in place of unused ones"
	}
	return c.mirror.writeStep(ctx, step, conditions, append(ops, c.log.logged(ctx, "token", detail, keys...))...)
}

// noteRun gives the write that begins a new run, if a further token for a subject does so. It needs the lock.
func (c *Credentials) noteRun(key string) []clientv3.Op {
	_, hasToken := c.tokens.rows[key]
	now, began := c.mirror.Clock(), time.UnixMilli(c.runs.rows[key].value)
	if !hasToken || now.Sub(began).Abs() < lateAfter {
		return nil
	}
	return []clientv3.Op{c.runs.put(key, now.UnixMilli())}
}

// Enrol uses up a subject's tokens, and returns a certificate that replaces its earlier ones. The mirror then has that.
func (c *Credentials) Enrol(ctx context.Context, authority *trust.Authority, enrolment originapi.Enrolment) (certificate []byte, err error) {
	digest := enrolment.Token.Digest()
	err = c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		key, known := c.subjectOfToken[digest]
		record, unchanged := c.tokens.rows[key].value, c.tokens.unchanged(key)
		now, sameSerial := c.mirror.now(), c.serials.unchanged(key)
		c.mirror.mu.RUnlock()
		if record.Used != nil && record.Used.Digest == digest {
			record = *record.Used
		}
		switch {
		case !known:
			return wire.Errorf(http.StatusForbidden, "the enrolment token is unknown: it is mistyped, revoked or replaced, or its name has enrolled with another")
		case record.Certificate != nil && bytes.Equal(record.PublicKey, enrolment.PublicKey):
			certificate = record.Certificate
			return nil
		case record.Certificate != nil:
			return wire.Errorf(http.StatusForbidden, "the enrolment token of %s has been used", key)
		}
		err := c.checkAgeByEachClock(key, record.expiries()[digest])
		if err != nil {
			return err
		}
		issued, id, err := authority.Certify(c.cluster(), record.Role, record.Name, enrolment.PublicKey)
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		held, err := holderOf(issued, authority.Bundle.Step())
		if err != nil {
			return err
		}
		certificate = issued
		used := token{Subject: record.Subject, Digest: digest, PublicKey: enrolment.PublicKey, Certificate: issued}
		enrolled := c.log.logged(WithActor(ctx, Actor{Who: key, From: ActorOf(ctx).From}), "enrol", "", key)
		ops := []clientv3.Op{c.tokens.put(key, used), c.holders.put(key, held), enrolled}
		c.mirror.mu.RLock()
		if c.mayHaveCredential(authority, record.Role, key) {
			ops = append(ops, c.end(authority, c.nextEntry(key, id.Serial, now))...)
		} else {
			ops = append(ops, c.serials.put(key, id.Serial), c.since.put(key, now))
		}
		c.mirror.mu.RUnlock()
		return c.mirror.write(ctx, []clientv3.Cmp{unchanged, sameSerial}, ops...)
	})
	if err != nil {
		return nil, err
	}
	return certificate, c.mirror.Sync(ctx)
}
