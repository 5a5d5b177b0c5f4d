package device

import "velmora.example/roadside.git/internal/model/experience"

// CheckIn is a tablet's word that it is there. It says nothing of a title, a line or a place.
type CheckIn struct {
	Version string `cbor:"1,keyasint,omitempty"`
	Vehicle string `cbor:"2,keyasint,omitempty"`
	// Settings are those in force.
	Settings Stamp  `cbor:"3,keyasint,omitzero"`
	Group    string `cbor:"4,keyasint,omitempty"`
	// NoGroup tells a tablet that is in none from one whose Group an access point of an earlier release has dropped.
	NoGroup bool `cbor:"5,keyasint,omitempty"`
}

// Contact is a CheckIn with the name and serial of the credential that it came under.
type Contact struct {
	CheckIn
	Name   string `cbor:"10,keyasint"`
	Serial string `cbor:"11,keyasint,omitempty"`
}

// Tidy brings a contact's texts within their limits, whoever wrote them.
func (c *Contact) Tidy() {
	c.Version = experience.Name(c.Version)
	c.Vehicle = experience.Name(c.Vehicle)
	c.Group = experience.Name(c.Group)
	c.Serial = experience.Name(c.Serial)
}
