package fleet

import (
	"fmt"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
)

// laterEraProblem names an access point that has taken orders of a later era, and so takes none of this one's. The
// leader must not outbid that: it can't tell whether it has replaced that origin, or been replaced by it.
func (v *fleetView) laterEraProblem(era uint32) string {
	latest, name := era, ""
	for ap := range v.roster.members {
		report := v.leader.Member(int32(ap)).Report
		if report != nil && report.Seq.Era > latest {
			latest, name = report.Seq.Era, v.roster.members[ap].Name
		}
	}
	if name == "" {
		return ""
	}
	return fmt.Sprintf("access points such as %q have followed an origin of era %d, and take no orders from this one, of era %d. "+
		"If this one is to replace that, back it up, and restore with --era %d", name, latest, era, latest+1)
}

const unvouchedProblem = "restored with keys that lack the revocations since the backup, so no device or operator with retired keys is let in. " +
	"Repeat those revocations, and then run roadside credentials vouch"

// awaitedProblem is empty unless a restored origin is waiting to hear what was withheld.
func awaitedProblem(awaited originapi.Awaited) string {
	if awaited.Needed == 0 {
		return ""
	}
	var sites fleetapi.Named
	for _, name := range awaited.Sites {
		sites.Add(name)
	}
	return fmt.Sprintf("restored, so no view can begin and nothing be published until %d more of these access points have told what was withheld since the backup: %s. "+
		"To do without them, run roadside reopen", awaited.Needed, sites.String())
}

// heldTitles sorts them by their kind. It counts those whose names are secret, and leaves the names out.
func heldTitles(titles []originapi.Title, isSecret func(originapi.Title) bool) (all []fleetapi.HeldTitles) {
	for _, kind := range originapi.HeldKinds {
		held := fleetapi.HeldTitles{As: kind}
		for _, t := range titles {
			switch {
			case t.Held != kind:
			case isSecret(t):
				held.Titles.Count++
			default:
				held.Titles.Add(t.Name)
			}
		}
		if held.Titles.Count > 0 {
			all = append(all, held)
		}
	}
	return all
}
