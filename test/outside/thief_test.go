//go:build linux

package outside

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
)

// A thief has an access point's credential, and counts what tablets tell it.
type thief struct {
	*httptest.Server
	// calls counts connections, and told the requests that show a credential or are not for its list of revocations.
	calls, told atomic.Int64
}

func newThief(credential *trust.Credential) *thief {
	th := new(thief)
	th.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, identified := trust.Peer(r.TLS)
		if identified || r.URL.Path != originapi.PathWithheld && r.URL.Path != apapi.PathAlive {
			th.told.Add(1)
		}
		http.NotFound(w, r)
	}))
	th.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	th.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			th.calls.Add(1)
		}
	}
	th.TLS, th.EnableHTTP2 = credential.ServerTLS(), true
	th.StartTLS()
	return th
}

// meet brings a tablet into range while its player opens a title, and gives how much it told.
func (th *thief) meet(ctx context.Context, car *vehicle, tablet *node) (told int64, err error) {
	calls, told := th.calls.Load(), th.told.Load()
	car.enter(ctx, th.Listener.Addr().String())
	inRange, leave := context.WithTimeout(ctx, time.Second)
	defer leave()
	_, _, _ = get(inRange, "http://"+tablet.address+"/titles/"+lastPublished+"/index.m3u8") // It can't open.
	if <-inRange.Done(); th.calls.Load() == calls {
		return 0, errors.New("the tablet has not called")
	}
	return th.told.Load() - told, nil
}

// steal revokes a lost access point. A new tablet must learn that from one that has restarted with
// the origin gone.
func (t *town) steal(ctx context.Context, lost []int) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	credential, err := trust.LoadCredential(t.credential(t.aps[lost[0]]))
	if err != nil {
		return err
	}
	th, witness := newThief(credential), 0
	defer th.Close()
	for slices.Contains(lost, witness) {
		witness++
	}
	t.must(roles, "a revocation reaches an access point", func() error { return t.revoke(ctx, th, witness) })
	if err := errors.Join(signalAll(t.origins, syscall.SIGSTOP), t.aps[witness].kill(), t.aps[witness].start()); err != nil {
		return err
	}
	var car vehicle
	car.enter(ctx, th.Listener.Addr().String())
	tablet, err := t.addTablet(ctx, &car, false, &group)
	if err != nil {
		return err
	}
	tells := func(want bool, via string) func() error {
		return func() error {
			return until(ctx, func(attempt context.Context, _ int) error {
				car.enter(ctx, via)
				pause.For(attempt, time.Second)
				told, err := th.meet(ctx, &car, tablet)
				if err == nil && told > 0 != want {
					err = fmt.Errorf("the thief had %d requests", told)
				}
				return err
			})
		}
	}
	t.must(roles, "a thief hears from a tablet that has met nobody else", tells(true, th.Listener.Addr().String()))
	t.must(roles, "a tablet that has met an honest access point tells a revoked one nothing", tells(false, t.aps[witness].address))
	err = errors.Join(tablet.end(syscall.SIGTERM), tablet.start())
	t.must(roles, "a restarted tablet tells a revoked access point nothing", tells(false, th.Listener.Addr().String()))
	return err
}

// revoke returns once an access point's signed list has the thief's credential.
func (t *town) revoke(ctx context.Context, th *thief, witness int) error {
	stolen, err := apapi.Dial(ctx, apapi.Config{Address: th.Listener.Addr().String(), Trust: t.bundle})
	if err != nil {
		return err
	}
	stolen.Close()
	return until(ctx, func(ctx context.Context, _ int) error {
		if _, err := t.roadside(ctx, "aps", "revoke", stolen.Identity().Name); err != nil {
			return err
		}
		v, err := t.visit(ctx, witness, t.bundle)
		if err != nil {
			return err
		}
		defer v.client.Close()
		revoked, err := t.revokedAt(ctx, v.client)
		if err != nil {
			return err
		}
		if !revoked.Revoked(stolen.Identity()) {
			return errors.New("its list lacks the stolen credential")
		}
		return nil
	})
}

// revokedAt fails unless an access point has a list that the origin signed.
func (t *town) revokedAt(ctx context.Context, client *apapi.Client) (*trust.Revocations, error) {
	revoked := new(trust.Revocations)
	list := withhold.Open(withhold.Config{Bundle: t.bundle, InForce: revoked})
	err := list.CatchUp(ctx, client)
	if list.Version().Era == 0 {
		return nil, errors.Join(errors.New("it has no revocations"), err)
	}
	return revoked, err
}
