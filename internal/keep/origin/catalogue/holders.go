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

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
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
func (c *Credentials) isRevoked(id trust.Identity) bool {
	serial, listed := c.serials.rows[id.Subject()]
	return listed && serial.value != id.Serial
}

// missesCredentials reports whether the role may have credentials that the catalogue never saw being made: those
// that a restore has undone, and operators' from "credentials issue". It needs the lock.
func (c *Credentials) missesCredentials(role trust.Role) bool {
	return c.mirror.now().Era > trust.FirstEra || role == trust.RoleOperator
}

// mayHaveCredential is false only if the subject is sure never to have had one. It needs the lock.
func (c *Credentials) mayHaveCredential(authority *trust.Authority, role trust.Role, key string) bool {
	_, enrolled := c.serials.rows[key]
	_, recorded := c.holders.rows[key]
	return enrolled || recorded || inFolder(authority, key) || c.missesCredentials(role)
}

// inFolder reports whether a subject has had a credential in the keys' folder.
func inFolder(authority *trust.Authority, key string) bool {
	return trust.IssuedByInit(key) || len(authority.Known(key)) > 0
}

// Shown is a certificate that was shown or sent to the origin, and who did that.
type Shown struct {
	holder
	// accepted is set if an authority that is not retired issued it.
	accepted bool
	from     string
}

// standing is what the record says of a certificate.
type standing int

const (
	standingRecorded standing = iota
	// standingBehind is a genuine credential, whose step the record lacks.
	standingBehind
	// standingNew is a credential that may go on record, since its subject has no other.
	standingNew
	standingRevoked
	// standingDoubtful is on record only in a backup so old that its revocation may have left the list since.
	standingDoubtful
	// standingUnvouched is genuine, but was not seen since a restore that may have lost its revocation for good.
	standingUnvouched
	standingOther
)

// standingOf needs the lock.
func (c *Credentials) standingOf(authority *trust.Authority, shown Shown) standing {
	record, recorded := c.holders.rows[shown.Subject()]
	switch {
	case c.isRevoked(shown.Identity):
		return standingRevoked
	case recorded && !shown.accepted && record.value.Step < c.restoration(authority).TrustedFrom && prunable(authority, shown.Subject()):
		return standingDoubtful
	case shown.accepted && record.value.Holding == shown.Holding && record.value.Step >= shown.Step: // That is each request's way.
		return standingRecorded
	}
	genuine := authority.Known(shown.Subject())
	if recorded {
		genuine = append(genuine, record.value.Holding)
	}
	genuine = slices.DeleteFunc(genuine, func(h trust.Holding) bool { return c.isRevoked(h.Identity) })
	switch isGenuine := slices.Contains(genuine, shown.Holding); {
	case isGenuine && !shown.accepted && record.value.Step < c.restoration(authority).UnvouchedBefore:
		return standingUnvouched
	case record.value.Holding == shown.Holding && record.value.Step >= shown.Step:
		return standingRecorded
	case isGenuine:
		return standingBehind
	case len(genuine) == 0 && shown.accepted:
		return standingNew
	}
	return standingOther
}

// record puts on record those of the certificates that may be, in one transaction, and gives their standings before it.
// Call it within an Update, with one certificate for a subject.
func (c *Credentials) record(ctx context.Context, authority *trust.Authority, all ...Shown) ([]standing, error) {
	var conditions []clientv3.Cmp
	var ops []clientv3.Op
	standings := make([]standing, len(all))
	for i, shown := range all {
		key := shown.Subject()
		c.mirror.mu.RLock()
		standings[i] = c.standingOf(authority, shown)
		sameSerial, sameHolder := c.serials.unchanged(key), c.holders.unchanged(key)
		c.mirror.mu.RUnlock()
		switch standings[i] {
		case standingBehind:
			conditions = append(conditions, sameSerial)
			ops = append(ops, c.holders.put(key, shown.holder))
		case standingNew:
			adopted := c.log.logged(WithActor(ctx, Actor{Who: key, From: shown.from}), "renew", "a credential that was not on record", key)
			conditions = append(conditions, sameSerial, sameHolder)
			ops = append(ops, c.holders.put(key, shown.holder), adopted)
		}
	}
	if len(ops) == 0 {
		return standings, nil
	}
	return standings, c.mirror.write(ctx, conditions, ops...)
}

// Renew gives a credential's certificate under the authority's keys. One that is not on record goes on
// record, if its authority is still accepted and its subject has no other.
//
// A rotation waits for each access point's step, and anybody can send that one's certificate. So its step goes on record
// only if it asks under its own credential, or else once it shows the new certificate.
func (c *Credentials) Renew(ctx context.Context, authority *trust.Authority, certificate []byte) ([]byte, error) {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	renewed := holder{Holding: trust.Holder(cert), Step: authority.Bundle.Step()}
	if trust.IsForeign(cert, c.cluster()) {
		return nil, wire.Foreign(renewed.Identity)
	}
	shown := Shown{holder: renewed, accepted: authority.Bundle.Accepts(cert), from: ActorOf(ctx).From}
	key, err := subjectKey(originapi.Subject{Role: shown.Role, Name: shown.Name})
	if err != nil {
		return nil, err
	}
	actor := ActorOf(ctx)
	isHolder := actor.Who == key && actor.Serial == shown.Serial
	if shown.Role == trust.RoleAP && !isHolder {
		shown.Step = 0
	}
	var standings []standing
	err = c.mirror.Update(ctx, func() (err error) {
		standings, err = c.record(ctx, authority, shown)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case standings[0] == standingRevoked:
		return nil, wire.Errorf(http.StatusForbidden, "the credential of %s is revoked", key)
	case standings[0] == standingDoubtful:
		return nil, wire.Errorf(http.StatusForbidden, "the restored backup is too many rotations old to vouch for %s: enrol it again with a new token", key)
	case standings[0] == standingUnvouched:
		return nil, wire.Errorf(http.StatusForbidden, "the restored origin can't know whether %s was revoked since its backup: "+
			"it waits for an operator's roadside credentials vouch", key)
	case standings[0] == standingOther:
		return nil, wire.Errorf(http.StatusForbidden, "this credential of %s is not the one on record: enrol it again with a new token", key)
	}
	if c.hasEnrolled(shown.Identity) { // Anybody can write what was sent, and release 6 named no cluster.
		trust.NameCluster(cert, shown.Role, c.cluster())
	}
	return authority.Renew(cert)
}

func (c *Credentials) hasEnrolled(id trust.Identity) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.serials.rows[id.Subject()].value == id.Serial
}

// Unrecorded gives a certificate that a handshake has accepted, if the record lacks the credential
// or its step. It goes by the mirror alone, so it is cheap enough for every request.
func (c *Credentials) Unrecorded(authority *trust.Authority, cert *x509.Certificate, from string) (shown Shown, lacking bool) {
	held := holder{Holding: trust.Holder(cert), Step: min(trust.StepOf(cert), authority.Bundle.Step())}
	shown = Shown{holder: held, accepted: true, from: from}
	if shown.Role.IsStaff() && trust.IsForeign(cert, c.cluster()) {
		return shown, false
	}
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	if !c.missesCredentials(shown.Role) {
		isRenewedAP := shown.Role == trust.RoleAP && shown.Step > 0
		return shown, isRenewedAP && c.standingOf(authority, shown) == standingBehind
	}
	standing := c.standingOf(authority, shown)
	// The first step puts those of init on record, from the keys' folder.
	return shown, standing == standingBehind || standing == standingNew && !trust.IssuedByInit(shown.Subject())
}

// Record puts on record what Unrecorded gave, with one certificate for a subject.
func (c *Credentials) Record(ctx context.Context, authority *trust.Authority, all []Shown) error {
	const atOnce = maxOps / 2 // Each has up to two conditions, and two writes.
	for some := range slices.Chunk(all, atOnce) {
		err := c.mirror.Update(ctx, func() error {
			_, err := c.record(ctx, authority, some...)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Holders lists the credentials that are on record and not revoked.
func (c *Credentials) Holders() []originapi.Holder {
	holders := []originapi.Holder{}
	c.mirror.mu.RLock()
	for _, record := range c.holders.rows {
		h := record.value
		if !c.isRevoked(h.Identity) {
			holders = append(holders, originapi.Holder{Subject: originapi.Subject{Role: h.Role, Name: h.Name}, KeyStep: h.Step})
		}
	}
	c.mirror.mu.RUnlock()
	slices.SortFunc(holders, func(a, b originapi.Holder) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), strings.Compare(a.Name, b.Name))
	})
	return holders
}

// RecordEnrolled puts on record the credentials that an earlier release enrolled. It kept their
// certificates only with their used tokens.
func (c *Credentials) RecordEnrolled(ctx context.Context) error {
	c.mirror.mu.RLock()
	subjects := slices.Collect(maps.Keys(c.tokens.rows))
	subjects = slices.DeleteFunc(subjects, func(key string) bool { return !c.enrolledOffRecord(key) })
	c.mirror.mu.RUnlock()
	for some := range slices.Chunk(subjects, maxOps) {
		err := c.mirror.Update(ctx, func() error {
			conditions, ops, err := c.recordings(some)
			if err != nil || len(ops) == 0 {
				return err
			}
			return c.mirror.write(ctx, conditions, ops...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// enrolledOffRecord needs the lock.
func (c *Credentials) enrolledOffRecord(key string) bool {
	record, recorded := c.holders.rows[key]
	return c.tokens.rows[key].value.Certificate != nil && (!recorded || c.isRevoked(record.value.Identity))
}

func (c *Credentials) recordings(subjects []string) (conditions []clientv3.Cmp, ops []clientv3.Op, err error) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	for _, key := range subjects {
		if !c.enrolledOffRecord(key) {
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
