package ap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/bidding"
)

// after gives what a site would report if nothing happened for some seconds.
func (s *site) after(seconds float64) (service fleetapi.Service, crowd float32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	then := s.now() + seconds
	return s.service.serviceAt(then), s.scheduler.Load(then).Crowd
}

func (s *site) connections() (n int) {
	s.contacts.open.Range(func(any, any) bool { n++; return true })
	return n
}

func TestTabletsCountOnceEachWhileTheyAreConnected(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 100_000)
		for tablet := range bidding.Tablet(8) {
			s.visit(tablet+1, nil).look(f)
		}
		_, err := s.visit(9, nil).Hello(t.Context(), apapi.Hello{Tablet: 9})
		require.NoError(t, err)
		for _, tablet := range []bidding.Tablet{1, 10} { // a second connection, and one that passes
			v := s.visit(tablet, nil)
			v.look(f)
			v.Close()
		}
		eventually(t, func() bool { return s.connections() == 9 })
		eventually(t, func() bool {
			service, crowd := s.after(31)
			return int(service.Tablets+0.5) == 9 && int(crowd+0.5) == 8
		})
	})
}

func TestTheLateShareEndsWithTheLoad(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 100_000)
		s.knows(f)
		v := s.visit(1, nil)
		hopeless := request(f.chunk(0), true)
		hopeless.Within = 1e-4
		for range 3 {
			_, _, err := v.get(hopeless)
			require.Error(t, err)
		}
		_, _, err := v.get(request(f.chunk(0), true))
		require.NoError(t, err)
		eventually(t, func() bool {
			service, _ := s.after(0)
			return service.Asked == 4 && service.LateShare() == 0.75
		})
		service, crowd := s.after(75)
		require.Equal(t, fleetapi.Service{Sent: 100_000, Run: service.Run, Uptime: service.Uptime}, service, "only the count since the start is left")
		require.Zero(t, crowd)
	})
}

func TestRequestsThatAreOutbidCountAsLate(t *testing.T) {
	s := newService(nil)
	s.note(0, bidding.Admitted)
	s.note(0, bidding.Outbid)
	require.InDelta(t, 0.5, s.late.Total(0)/s.asked.Total(0), 1e-9)
}
