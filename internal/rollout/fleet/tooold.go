package fleet

import (
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
)

// oldSites refuses the access points of releases that keep no embargo. One shows that in its first beat, when the
// stream can no longer say why it ends. So its next stream is refused with the reason, and the one after that tried again.
type oldSites struct{ unrefused sync.Map }

// note reports whether a beat is from one. Only a stream's first has a version, and later releases put their settings beside it.
func (o *oldSites) note(ap int32, beat *fleetapi.Beat) bool {
	isOld := beat.Version != "" && beat.Settings == nil
	if isOld {
		o.unrefused.Store(ap, true)
	}
	return isOld
}

// refusal has the status after which an access point still asks for the revocations.
func (o *oldSites) refusal(ap int32) error {
	_, wasOld := o.unrefused.LoadAndDelete(ap)
	if wasOld {
		return wire.Errorf(fleetapi.StatusNotRegistered, "this access point %s", version.TooOld)
	}
	return nil
}
