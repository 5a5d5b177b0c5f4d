//go:build linux

package outside

import (
	"context"
	"errors"
	"strings"
)

// tryRoles runs commands that docs/security.md rules out.
func (t *town) tryRoles(ctx context.Context) error {
	refused := func(what, command, reason string) {
		t.must(roles, what, func() error {
			_, err := t.roadside(ctx, strings.Fields(command)...)
			if err == nil || !strings.Contains(err.Error(), reason) {
				return errors.Join(errors.New("not refused as it should be: "+command), err)
			}
			return nil
		})
	}
	for _, command := range []string{"publish packages/film1 --name other", "withdraw film1", "purge film1", "replan", "credentials token operator other"} {
		refused("an access point's credential gives no operator's command", command+" --credential credentials/ap0.pem", "operator")
	}
	token, err := t.roadside(ctx, "credentials", "token", "operator", "guest")
	if err != nil {
		return err
	}
	enrol := "credentials enrol " + string(token)
	if _, err := t.roadside(ctx, strings.Fields(enrol+" guest.pem")...); err != nil {
		return err
	}
	refused("a token works once", enrol+" again.pem", "token")
	if _, err := t.roadside(ctx, "credentials", "revoke", "operator", "guest"); err != nil {
		return err
	}
	for _, n := range t.origins {
		refused("a revoked operator can't publish", "publish packages/film1 --name other --credential guest.pem --origin "+n.address, "revoked")
	}
	return nil
}
