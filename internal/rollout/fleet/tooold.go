package fleet

import (
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
)

// oldSites refuses the access points of releases before the last. One shows that in its first beat, when the
// stream can no longer say why it ends. So its next stream is refused with the reason, and the one after that tried again.
type oldSites struct{ unrefused sync.Map }

// lastReleasesBeat has what release aa21c153, which names no protocol, sends in every beat, and no earlier one does.
type lastReleasesBeat struct {
	Report struct {
		Mark bool `cbor:"70,keyasint"`
	} `cbor:"1,keyasint"`
}

// note reports whether a beat, which was decoded from frame, is from one. Only a stream's first has a version.
func (o *oldSites) note(ap int32, beat *fleetapi.Beat, frame []byte) bool {
	if beat.Version == "" || beat.Protocol != 0 {
		return false
	}
	var last lastReleasesBeat
	if wire.CBOR.Unmarshal(frame, &last) == nil && last.Report.Mark {
		return false
	}
	o.unrefused.Store(ap, true)
	return true
}

// refusal has the status after which an access point still asks for the revocations.
func (o *oldSites) refusal(ap int32) error {
	_, wasOld := o.unrefused.LoadAndDelete(ap)
	if wasOld {
		return wire.Errorf(fleetapi.StatusNotRegistered, "this access point %s", version.TooOld)
	}
	return nil
}
