package originapi

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// A pass that is given to a tablet works only for that tablet's name. The origin signs a salted hash of the name, and the
// salt travels beside the signature. An access point takes the salt off whatever it passes on, so the origin can't try names.
// journal/tying-passes.md has the reasons.

// parameterHolder is how an access point gives a look-up's Holder, in hex.
const parameterHolder = "holder"

// A PassHolder stands for the tablet that a pass is for. With the zero PassHolder, anybody may show it.
type PassHolder = [16]byte

// A Tie is a PassHolder with the salt that made it.
type Tie struct {
	Holder PassHolder
	Salt   []byte
}

// holderOf gives zero for any caller but a tablet with a credential. Other roles may read every title anyway.
func holderOf(r *http.Request, salt []byte) PassHolder {
	caller, _ := trust.Peer(r.TLS)
	if caller.Role != trust.RoleTablet {
		return PassHolder{}
	}
	salted := sha256.Sum256(salt)
	sum := sha256.Sum256(append(salted[:], caller.Subject()...))
	return PassHolder(sum[:])
}

func newSalt() []byte {
	salt := make([]byte, len(PassHolder{}))
	_, _ = rand.Read(salt) // It never fails.
	return salt
}

// TieFor gives the tie for the answer to a look-up: a new one for a tablet, and otherwise the one that the caller names.
func TieFor(r *http.Request) Tie {
	salt := newSalt()
	if holder := holderOf(r, salt); holder != (PassHolder{}) {
		return Tie{holder, salt}
	}
	named, err := hex.DecodeString(r.URL.Query().Get(parameterHolder))
	if err != nil || len(named) != len(PassHolder{}) {
		return Tie{}
	}
	return Tie{Holder: PassHolder(named)}
}

// From gives a tablet's ask as an access point passes it on.
func (a LeaseAsk) From(r *http.Request) LeaseAsk {
	a.Holder = holderOf(r, a.Salt)
	return a
}

// WithSalt gives the pass with another salt, or with none.
func (p Pass) WithSalt(salt []byte) Pass {
	var parts passParts
	if wire.CBOR.Unmarshal(p, &parts) != nil || len(salt)+len(parts.Salt) == 0 {
		return p
	}
	parts.Salt = salt
	return parts.encode()
}

// ShownBy gives the pass without its salt, or nil if it is not the caller's. An access point shows only passes that it has
// checked so. The signature is left to Verify.
func (p Pass) ShownBy(r *http.Request) (bare Pass, salt []byte) {
	var parts passParts
	if len(p) == 0 || wire.CBOR.Unmarshal(p, &parts) != nil {
		return p, nil
	}
	holder, salt := parts.holder(), parts.Salt
	caller, _ := trust.Peer(r.TLS)
	if holder != (PassHolder{}) && caller.Role != trust.RoleAP && holder != holderOf(r, salt) {
		return nil, nil
	}
	parts.Salt = nil
	return parts.encode(), salt
}

// holder gives zero also for a payload that can't be read, which Verify refuses.
func (p passParts) holder() PassHolder {
	if p.Extract != nil {
		var l FullLease
		_ = wire.CBOR.Unmarshal(p.Payload, &l)
		return l.Holder
	}
	var l struct{ Holder PassHolder }
	_ = wire.CBOR.Unmarshal(p.Payload, &l)
	return l.Holder
}

func (p passParts) encode() Pass {
	encoded, _ := wire.CBOR.Marshal(p) // It has only bytes, numbers and text.
	return encoded
}
