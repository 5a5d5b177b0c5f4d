package revocation

import "velmora.example/roadside.git/internal/api/trust"

// part is a whole list, or changes to one.
type part struct {
	list *trust.RevocationList
	// signer is the generation of the key that signed it, or 0 if none did.
	signer int
	// notice is the version of the list's Notice, and signedAt its SignedAt.
	notice   trust.ListVersion
	signedAt trust.Step
}

// entry is one subject's line, and the part that brought it.
type entry struct {
	serial string
	since  trust.ListVersion
	part   *part
}

func (p *part) entry(subject string) entry {
	return entry{serial: p.list.Only[subject], since: p.list.Since[subject], part: p}
}

func (p *part) isWhole() bool { return p.list.Whole() }

// follows reports whether changes leave no gap after some parts, of which there must be one.
func (p *part) follows(parts []*part) bool {
	has := lastVersion(parts)
	return p.list.From.Era == has.Era && !has.Less(p.list.From)
}

func lastVersion(parts []*part) trust.ListVersion { return parts[len(parts)-1].list.Version }

// open checks all of a list's signatures.
func open(bundle *trust.Bundle, list *trust.RevocationList) (*part, error) {
	signed, signer, err := bundle.SignedPart(list)
	if err != nil {
		return nil, err
	}
	p := &part{list: signed, signer: signer}
	if signed.Notice.Signature == nil {
		return p, nil
	}
	notice, err := bundle.OpenNotice(signed.Notice)
	if err != nil {
		return nil, err
	}
	p.notice, p.signedAt = notice.Version, notice.SignedAt
	return p, nil
}

// openAll opens lists up to the first that fails.
func openAll(bundle *trust.Bundle, lists []*trust.RevocationList) (parts []*part, err error) {
	for _, list := range lists {
		p, err := open(bundle, list)
		if err != nil {
			return parts, err
		}
		parts = append(parts, p)
	}
	return parts, nil
}
