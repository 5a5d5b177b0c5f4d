package catalogue

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

// holder is the record of a subject's credential. A renewal goes by it, and not by the certificate's
// signature, which may be that of a retired or leaked key.
type holder struct {
	trust.Holding
	// Step is that of the latest certificate that was issued for it.
	Step trust.Step
}

// holderOf reads a certificate that the origin issued.
func holderOf(certificate []byte, step trust.Step) (holder, error) {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return holder{}, err
	}
	return holder{Holding: trust.Holder(cert), Step: step}, nil
}

// isRevoked needs the lock.
func (c *Catalogue) isRevoked(id trust.Identity) bool {
	serial, listed := c.serials.rows[id.Subject()]
	return listed && serial.value != id.Serial
}

// Renew gives a credential's certificate under the authority's keys. One that is not on record goes on
// record, if its authority is still accepted and its subject has no other.
func (c *Catalogue) Renew(ctx context.Context, authority *trust.Authority, certificate []byte) ([]byte, error) {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	next := holder{Holding: trust.Holder(cert), Step: authority.Bundle.Step()}
	key, err := subjectKey(originapi.Subject{Role: next.Role, Name: next.Name})
	if err != nil {
		return nil, err
	}
	err = c.Update(ctx, func() error {
		c.mu.RLock()
		record, recorded := c.holders.rows[key]
		genuine := authority.Known(key)
		if recorded {
			genuine = append(genuine, record.value.Holding)
		}
		genuine = slices.DeleteFunc(genuine, func(h trust.Holding) bool { return c.isRevoked(h.Identity) })
		revoked, conditions := c.isRevoked(next.Identity), []clientv3.Cmp{c.serials.unchanged(key)}
		unchanged := c.holders.unchanged(key)
		c.mu.RUnlock()
		switch {
		case revoked:
			return wire.Errorf(http.StatusForbidden, "the credential of %s is revoked", key)
		case record.value.Holding == next.Holding && record.value.Step >= next.Step:
			return nil
		case slices.Contains(genuine, next.Holding):
			return c.write(ctx, conditions, c.holders.put(key, next))
		case len(genuine) > 0 || !authority.Bundle.Accepts(cert):
			return wire.Errorf(http.StatusForbidden, "this credential of %s is not the one on record: enrol it again with a new token", key)
		}
		adopted := c.logged(WithActor(ctx, Actor{Who: key, From: ActorOf(ctx).From}), "renew", "a credential that was not on record", key)
		return c.write(ctx, append(conditions, unchanged), c.holders.put(key, next), adopted)
	})
	if err != nil {
		return nil, err
	}
	return authority.Renew(cert)
}

// Holders lists the credentials that are on record and not revoked.
func (c *Catalogue) Holders() []originapi.Holder {
	holders := []originapi.Holder{}
	c.mu.RLock()
	for _, record := range c.holders.rows {
		h := record.value
		if !c.isRevoked(h.Identity) {
			holders = append(holders, originapi.Holder{Subject: originapi.Subject{Role: h.Role, Name: h.Name}, KeyStep: h.Step})
		}
	}
	c.mu.RUnlock()
	slices.SortFunc(holders, func(a, b originapi.Holder) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), strings.Compare(a.Name, b.Name))
	})
	return holders
}

// RecordEnrolled puts on record the credentials that an earlier release enrolled. It kept their
// certificates only with their used tokens.
func (c *Catalogue) RecordEnrolled(ctx context.Context) error {
	c.mu.RLock()
	subjects := slices.Collect(maps.Keys(c.tokens.rows))
	subjects = slices.DeleteFunc(subjects, func(key string) bool { return !c.unrecorded(key) })
	c.mu.RUnlock()
	for some := range slices.Chunk(subjects, maxOps) {
		err := c.Update(ctx, func() error {
			conditions, ops, err := c.recordings(some)
			if err != nil || len(ops) == 0 {
				return err
			}
			return c.write(ctx, conditions, ops...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unrecorded needs the lock.
func (c *Catalogue) unrecorded(key string) bool {
	record, recorded := c.holders.rows[key]
	return c.tokens.rows[key].value.Certificate != nil && (!recorded || c.isRevoked(record.value.Identity))
}

func (c *Catalogue) recordings(subjects []string) (conditions []clientv3.Cmp, ops []clientv3.Op, err error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, key := range subjects {
		if !c.unrecorded(key) {
			continue
		}
		record, err := holderOf(c.tokens.rows[key].value.Certificate, 0)
		if err != nil {
			return nil, nil, fmt.Errorf("the certificate of %s: %w", key, err)
		}
		conditions, ops = append(conditions, c.tokens.unchanged(key)), append(ops, c.holders.put(key, record))
	}
	return conditions, ops, nil
}

// keyStepName is the one row of its table.
const keyStepName = "step"

// KeyStep gives the furthest step of the keys that a node has served with.
func (c *Catalogue) KeyStep() trust.Step {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.keySteps.rows[keyStepName].value
}

// RecordKeyStep raises KeyStep, and logs that.
func (c *Catalogue) RecordKeyStep(ctx context.Context, step trust.Step) error {
	return c.Update(ctx, func() error {
		c.mu.RLock()
		known, unchanged := c.keySteps.rows[keyStepName].value, c.keySteps.unchanged(keyStepName)
		c.mu.RUnlock()
		if step <= known {
			return nil
		}
		return c.write(ctx, []clientv3.Cmp{unchanged}, c.keySteps.put(keyStepName, step), c.logged(ctx, "keys", step.String()))
	})
}
