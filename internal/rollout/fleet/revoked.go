package fleet

import (
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/rollout"
)

// isRevoked goes by the revocations of now, which may be later than the survey.
func (v *survey) isRevoked(ap int32) bool {
	site := trust.Identity{Role: trust.RoleAP, Name: v.roster.members[ap].Name}
	return v.node.host.Guard.Revocations.Has(site.Subject(), "")
}

// countsOnRevoked reports whether a repair is still to come, since the leader finds a revoked access point gone only
// by its silence.
func (v *survey) countsOnRevoked() bool {
	for i := range v.roster.members {
		ap := int32(i)
		if v.leader.Member(ap).Health == rollout.Up && v.isRevoked(ap) {
			return true
		}
	}
	return false
}
