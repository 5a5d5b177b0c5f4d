package fleet

// historySeconds is the busy time that a loaded history counts as. A site that is in use has
// outweighed it within an evening.
const historySeconds = 1800

// A radio sums what an access point's radio has carried, and the seconds for which it was busy.
type radio struct {
	_              struct{} `cbor:",toarray"`
	Bytes, Seconds float64
}

// rate gives the bytes a second while busy, or 0 if nothing is known.
func (r radio) rate() float64 {
	if r.Seconds <= 0 {
		return 0
	}
	return r.Bytes / r.Seconds
}

// after adds an older sum, at the given weight.
func (r radio) after(older radio, weight float64) radio {
	return radio{Bytes: r.Bytes + weight*older.Bytes, Seconds: r.Seconds + weight*older.Seconds}
}

func radioOf(rate, seconds float64) radio {
	if rate <= 0 {
		return radio{}
	}
	return radio{Bytes: rate * seconds, Seconds: seconds}
}

// hearRadios weighs each reported rate by how busy the radio was. An idle one reports only its
// configured guess.
func (m *measurements) hearRadios(loads []apLoad) {
	if m.radios == nil {
		m.radios = map[int32]radio{}
	}
	for _, l := range loads {
		heard := radioOf(float64(l.Load.RadioRate), float64(l.Load.Radio)*loadSeconds)
		if heard.Seconds > 0 {
			m.radios[l.AP] = heard.after(m.radios[l.AP], 1)
		}
	}
}
