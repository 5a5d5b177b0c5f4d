package fleet

import "fmt"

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
