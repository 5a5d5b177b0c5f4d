package control

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Index gives the index of the placement that Forecast gives. It is for use between steps.
func (p *Plane) Index() *placement.Index {
	return p.forecast.Index()
}

// Offers reports whether an access point offers a placed copy.
func (p *Plane) Offers(ap int32, id chunk.ID) bool { return p.aps[ap].offered.Has(id) }

// Uploaded takes bytes that an uplink has sent for viewers from what it has left for filling.
func (p *Plane) Uploaded(ap int32, bytes int64) {
	if p.origin != nil {
		p.sources.uplinks[ap].sent.Add(bytes)
	}
}
