package origin

import (
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// A kind says what must hold before the answer to a request goes out. No request is served without one.
type kind[In any] struct {
	// limit is the most bytes in its body.
	limit int64
	// leases gives the time for which a lease may contradict the answer. It is nil if none can.
	leases func(*catalogue.Leases, In) time.Duration
	// intent is empty for a title's commands, which name the count of changes that their author saw.
	intent func(In) originapi.Action
}

// ofTitle is the kind of a change to one title.
func ofTitle[In interface{ TitleName() string }](limit int64) kind[In] {
	return kind[In]{limit, func(l *catalogue.Leases, in In) time.Duration { return l.WaitForTitle(in.TitleName()) }, noIntent[In]}
}

func noIntent[In any](In) originapi.Action { return originapi.Action{} }

// closingNothing is the kind of a request that no lease can contradict.
func closingNothing[In any](limit int64) kind[In] { return kind[In]{limit, nil, noIntent[In]} }

var (
	tokensKind = kind[originapi.TokenRequest]{listBytes, nil, func(in originapi.TokenRequest) originapi.Action {
		return originapi.Action{What: "token", Objects: trust.Subjects(in.Role, in.Names...)}
	}}
	revokeKind = kind[originapi.Subject]{smallBytes, (*catalogue.Leases).WaitForRevocation, func(in originapi.Subject) originapi.Action {
		return originapi.Action{What: "revoke", Objects: trust.Subjects(in.Role, in.Name)}
	}}
	leaseKind = kind[originapi.LeaseTerm]{
		smallBytes,
		func(l *catalogue.Leases, _ originapi.LeaseTerm) time.Duration { return l.WaitForTerm() },
		func(originapi.LeaseTerm) originapi.Action { return originapi.Action{What: "lease"} },
	}
)
