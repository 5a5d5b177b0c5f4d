package withhold

import (
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/withheld"
)

func keysOf(bundle *trust.Bundle) withheld.Keys {
	step := bundle.Step()
	return withheld.Keys{InUse: step.Generation(), Oldest: step.OldestAccepted()}
}

// Sign gives the run of the entries that changed after a revision. It takes over the slice.
func Sign(authority *trust.Authority, after int64, to withheld.Version, history withheld.History, entries []withheld.Entry) (signed originapi.Parts) {
	for _, part := range withheld.Run(after, to, history, entries, keysOf(authority.Bundle)) {
		signed = append(signed, sign(authority, part))
	}
	return signed
}

// SignExtract gives a withheld.Extract.
func SignExtract(authority *trust.Authority, of withheld.Version, e withheld.Entry) originapi.Parts {
	return originapi.Parts{sign(authority, withheld.Extract(of, e, keysOf(authority.Bundle)))}
}

func sign(authority *trust.Authority, part *withheld.Part) []byte {
	return encode(authority.Sign(trust.DomainWithheld, encode(part)))
}

// Verify gives what some parts say, if a key that is not retired has signed each.
func Verify(bundle *trust.Bundle, signed originapi.Parts) (parts []*withheld.Part, err error) {
	for _, encoded := range signed {
		var envelope trust.Signed
		err = wire.CBOR.Unmarshal(encoded, &envelope)
		if err != nil {
			return nil, err
		}
		part := &withheld.Part{Signed: encoded}
		part.Signer, err = bundle.Signer(trust.DomainWithheld, envelope)
		if err == nil {
			err = wire.CBOR.Unmarshal(envelope.Payload, part)
		}
		if err != nil {
			return nil, err
		}
		part.To.Epoch = part.History.At(part.To.Revision)
		parts = append(parts, part)
	}
	return parts, nil
}

func signedOf(parts []*withheld.Part) (signed originapi.Parts) {
	for _, part := range parts {
		signed = append(signed, part.Signed)
	}
	return signed
}

func encode(value any) []byte {
	encoded, err := wire.CBOR.Marshal(value)
	if err != nil {
		panic(err) // The list's own types always encode.
	}
	return encoded
}
