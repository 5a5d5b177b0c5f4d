package experience

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// live lets time pass, with one fault at site 0.
func (s *street) live(seconds float64, fault Fault) {
	for end := s.now + seconds; s.now < end; {
		s.now += 2
		s.NoteFaults(s.now, []Finding{{Fault: fault}})
		s.Review(s.now)
	}
}

func (s *street) tell(stalled float32, passes ...Pass) {
	s.hearNew(s.now, &Report{Vehicle: "bus", Line: "7", Routed: true, Passes: passes, Figures: map[Figure]float32{StalledSeconds: stalled}})
}

func TestASuspectHasTheFaultOfTheTimeOfTheStall(t *testing.T) {
	wasDown := []Suspect{{AP: 0, Fault: Down, Over: true}}
	for name, c := range map[string]struct {
		story func(*street)
		want  []Suspect
	}{
		"still down": {func(s *street) { s.live(60, Down); s.tell(20, missed(0)) }, []Suspect{{AP: 0, Fault: Down}}},
		"back":       {func(s *street) { s.live(60, Down); s.tell(20, missed(0)); s.live(120, "") }, wasDown},
		"back, late, and passed again": {func(s *street) {
			s.live(60, Down)
			s.tell(20, missed(0))
			s.live(60, Late)
			s.tell(0, joined(0))
			s.live(60, Late)
			s.tell(0, joined(0))
		}, wasDown},
		"found just after the report": {func(s *street) { s.tell(5, missed(0)); s.live(6, ""); s.live(60, Down); s.live(60, "") }, wasDown},
		"told long after it was back": {func(s *street) {
			s.tell(0, joined(1))
			s.live(60, Down)
			s.live(120, "")
			s.tell(20, joined(1), missed(0), joined(2))
		}, wasDown},
		"told long after it was back, and just after another tablet's report": {func(s *street) {
			s.live(60, Down)
			s.live(120, "")
			s.tell(0, joined(2))
			s.hearNew(s.now, &Report{
				Vehicle: "bus", Line: "7", Routed: true, Passes: []Pass{joined(1), missed(0), joined(2)},
				Figures: map[Figure]float32{PlayedSeconds: 160, StalledSeconds: 20},
			})
		}, wasDown},
		"many sites ago": {func(s *street) {
			s.live(60, Down)
			s.tell(20, missed(0))
			s.live(10, "")
			for ap := range int32(2 * vehicleSites) {
				s.tell(0, joined(ap+1))
			}
		}, wasDown},
		"down only well after the stall": {func(s *street) { s.tell(20, joined(0)); s.live(60, ""); s.live(60, Down) }, nil},
		"back well before the stall":     {func(s *street) { s.live(60, Down); s.live(60, ""); s.tell(20, joined(0)) }, nil},
		"the stall has left the window": {func(s *street) {
			s.live(60, Down)
			s.tell(20, missed(0))
			for range 12 {
				s.live(30, "")
				s.tell(0, joined(0))
			}
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreet()
			s.live(1000, "")
			c.story(s)
			require.Equal(t, c.want, s.Suspects(s.now, s.Vehicles()["bus"]))
			require.Equal(t, c.want, s.Suspects(s.now, s.Lines()["7"]))
		})
	}
}
