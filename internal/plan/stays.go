package plan

const (
	// usualContacts of the mean length are added to each site's own, so that a few say little.
	usualContacts = 3
	// A contact counts for at most longestStay seconds, so that parked vehicles don't set the mean.
	longestStay = 60
)

// relativeStays gives how long each access point can send to a tablet that passes, as a multiple of the city's mean.
func (in *Input) relativeStays() []float64 {
	seconds, contacts := make([]float64, len(in.APs)), make([]float64, len(in.APs))
	for _, v := range in.Vehicles {
		for _, c := range v.Contacts {
			stay := float64(c.Leave - c.Enter)
			if c.AP >= 0 && int(c.AP) < len(in.APs) && usable(stay) {
				seconds[c.AP] += min(max(stay-in.JoinS, 0), longestStay)
				contacts[c.AP]++
			}
		}
	}
	mean := (sum(seconds) + 1) / (sum(contacts) + 1)
	stays := make([]float64, len(in.APs))
	for ap := range stays {
		stays[ap] = (seconds[ap]/mean + usualContacts) / (contacts[ap] + usualContacts)
	}
	return stays
}
