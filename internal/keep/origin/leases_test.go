package origin_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/lease"
)

// A lessor is an origin that allows leases of an hour. No test waits for one: a batch says how long it would.
type lessor struct {
	*origintest.Cluster
	t  testing.TB
	ap *originapi.Client
}

func startLessor(t testing.TB, nodes int) lessor {
	c := origintest.New(t, nodes)
	for i := range c.Configs {
		c.Configs[i].LongestLease = time.Hour
	}
	c.StartAll()
	return lessor{c, t, c.Client(c.Credential(trust.RoleAP, "north"))}
}

// acknowledgedAt makes some changes in one batch, and gives the time from which they count as acknowledged.
func (l lessor) acknowledgedAt(changes ...func(*originapi.Client) error) time.Time {
	l.t.Helper()
	batch := new(originapi.Batch)
	operator := originapi.New(l.Addresses, l.Credential(trust.RoleOperator, "test"), originapi.Options{Patience: origintest.Patience, Batch: batch})
	defer operator.Close()
	for _, change := range changes {
		require.NoError(l.t, change(operator))
	}
	return time.Now().Add(batch.Left())
}

func (l lessor) requireAtOnce(changes ...func(*originapi.Client) error) {
	l.t.Helper()
	require.False(l.t, l.acknowledgedAt(changes...).After(time.Now()))
}

func (l lessor) requireOutwaits(held grantedLease, changes ...func(*originapi.Client) error) {
	l.t.Helper()
	require.WithinRange(l.t, l.acknowledgedAt(changes...), held.ends, time.Now().Add(61*time.Minute))
}

func (l lessor) setTerm(term time.Duration) func(*originapi.Client) error {
	return func(c *originapi.Client) error {
		return c.SetLease(l.t.Context(), originapi.LeaseTerm{Seconds: term.Seconds()})
	}
}

func (l lessor) publish(name string, seed uint64, dates originapi.Licence) func(*originapi.Client) error {
	return func(c *originapi.Client) error {
		draft, objects := origintest.Draft(name, seed, 1, 100)
		require.NoError(l.t, c.Upload(l.t.Context(), objects))
		entry, err := c.Title(l.t.Context(), name)
		require.NoError(l.t, err)
		request := originapi.Commit{Change: originapi.Change{Name: name, Changes: entry.Changes}, Licence: dates, Stamp: objects[0].Hash}
		_, err = c.CommitOnce(l.t.Context(), draft, request)
		return err
	}
}

func (l lessor) withdraw(name string) func(*originapi.Client) error {
	return func(c *originapi.Client) error {
		return c.WithdrawEach(l.t.Context(), []string{name}, func(string, originapi.Title) {})
	}
}

type grantedLease struct {
	*originapi.HeldLease
	ends time.Time
}

func (l lessor) grant() grantedLease {
	l.t.Helper()
	asked := time.Now()
	held, err := originapi.NoLease(lease.Mark{}, nil).Renew(l.t.Context(), l.Authority.Bundle, l.ap)
	require.NoError(l.t, err)
	return grantedLease{held, asked.Add(held.Term)}
}

var undated originapi.Licence

func TestOnlyAChangeThatALeaseContradictsWaits(t *testing.T) {
	t.Parallel()
	l, ctx := startLessor(t, 3), t.Context()
	l.requireAtOnce(l.publish("a", 0, undated), l.publish("a", 1, undated), l.setTerm(time.Hour))
	l.requireAtOnce(l.publish("b", 1, undated), l.publish("c", 1, undated), l.publish("d", 1, undated), l.publish("d", 1, undated))
	held := l.grant()

	l.requireOutwaits(held, l.publish("a", 2, undated))
	extract, _ := l.grant().Catalogue.Find("a")
	require.EqualValues(t, 3, extract.Entry.Version, "it is committed at once")
	l.requireOutwaits(held, l.publish("a", 2, undated))
	l.requireOutwaits(held, func(c *originapi.Client) error { _, err := c.Title(ctx, "a"); return err })
	l.requireOutwaits(held, func(c *originapi.Client) error {
		entry, _ := l.Operator.Title(ctx, "a")
		_, err := c.Claim(ctx, originapi.Claim{Name: "a", Holder: "second", Stamp: entry.Stamp})
		return err
	})
	l.requireOutwaits(held, l.withdraw("b"))
	l.requireOutwaits(held, func(c *originapi.Client) error { // The purge's own answer tells of the wait.
		entry, _ := l.Operator.Title(ctx, "b")
		return c.Command(ctx, originapi.PathPurge, originapi.PurgeRequest{Change: originapi.Change{Name: "b", Changes: entry.Changes}}, nil)
	})
	l.requireOutwaits(held, l.publish("c", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))}))
	l.requireOutwaits(held, l.publish("d", 1, originapi.Licence{Until: new(time.Now().Add(time.Minute))}))
	l.requireOutwaits(held, func(c *originapi.Client) error {
		return c.Revoke(ctx, originapi.Subject{Role: trust.RoleTablet, Name: "bus"})
	})
	l.requireAtOnce(l.publish("e", 1, undated), func(c *originapi.Client) error {
		return c.Revoke(ctx, originapi.Subject{Role: trust.RoleOperator, Name: "ana"})
	})

	next, err := held.Renew(ctx, l.Authority.Bundle, l.ap)
	require.NoError(t, err)
	var names []string
	for _, entry := range next.Catalogue.Entries() {
		names = append(names, entry.Name)
		require.Equal(t, entry.Name != "d", next.Covers(entry, time.Minute))
	}
	require.Equal(t, []string{"a", "d", "e"}, names)
}

func TestAClientThatKnowsNoLeasesIsAnsweredOnceTheyHaveEnded(t *testing.T) {
	t.Parallel()
	l := startLessor(t, 1)
	l.requireAtOnce(l.publish("a", 1, undated), l.setTerm(time.Second))
	held := l.grant()
	require.NoError(t, l.withdraw("a")(l.Operator))
	require.True(t, time.Now().After(held.ends))

	require.NoError(t, l.setTerm(0)(l.Operator))
	l.Await(func() error { // The former term is struck off, or each start would wait for it again.
		l.Stop(0)
		l.StartAll()
		state, err := l.Operator.Lease(t.Context())
		if state.AllEndIn > 0 {
			time.Sleep(3 * time.Second)
			return fmt.Errorf("%+v", state)
		}
		return err
	})
}

func TestAShortenedLeaseIsWaitedForEvenAfterARestart(t *testing.T) {
	t.Parallel()
	l := startLessor(t, 1)
	l.requireAtOnce(l.publish("a", 1, undated), l.publish("b", 1, undated), l.setTerm(time.Hour))
	held := l.grant()
	l.requireOutwaits(held, l.setTerm(time.Second))
	l.requireOutwaits(held, l.setTerm(0))
	_, err := l.ap.Grant(t.Context(), originapi.LeaseAsk{})
	require.Equal(t, http.StatusNotFound, wire.Status(err))
	l.requireOutwaits(held, l.publish("a", 2, undated))
	l.Stop(0)
	l.StartAll()
	l.requireOutwaits(held, l.publish("a", 2, undated))
	l.requireOutwaits(held, l.withdraw("b"))
}

func TestLeasesThatARestoreOrASalvageHasForgottenAreWaitedFor(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"restore", "salvage"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			l, saved, earlier := startLessor(t, 1), t.TempDir(), origin.Storage{Dir: t.TempDir()}
			l.requireAtOnce(l.publish("a", 1, undated))
			_, err := backup.Save(t.Context(), l.Operator, l.Authority.Bundle, saved)
			require.NoError(t, err)
			l.Stop(0)
			if how == "restore" {
				_, err = origin.Restore(t.Context(), saved, earlier, l.Authority.Bundle)
			} else {
				require.NoError(t, os.CopyFS(earlier.Dir, os.DirFS(l.Configs[0].Dir)))
				_, err = origin.Salvage(t.Context(), earlier, l.Authority.Bundle)
			}
			require.NoError(t, err)
			l.StartAll()
			l.requireAtOnce(l.publish("b", 1, undated), l.setTerm(time.Hour))
			held := l.grant()

			l.Stop(0)
			l.Configs[0].Storage = earlier
			l.StartAll()
			l.requireOutwaits(held, l.withdraw("a"))
			l.requireOutwaits(held, l.publish("b", 2, undated))
			l.Stop(0)
		})
	}
}

func TestLeasesAreRefusedUntilEveryNodeAllowsThem(t *testing.T) {
	t.Parallel()
	l := startLessor(t, 3)
	status := func(term time.Duration) int { return wire.Status(l.setTerm(term)(l.Operator)) }
	require.Equal(t, http.StatusBadRequest, status(-time.Minute))
	require.Equal(t, http.StatusBadRequest, status(time.Millisecond))
	require.Equal(t, http.StatusConflict, status(2*time.Hour))
	l.requireAtOnce(l.setTerm(time.Minute))
	l.Stop(2)
	require.ErrorContains(t, l.setTerm(time.Hour)(l.Operator), "origin3 has not allowed")
	l.requireOutwaits(l.grant(), l.setTerm(0))
}

// replayer answers every request with the first one's answer.
type replayer struct {
	originapi.Grantor
	first *originapi.Grant
}

func (r *replayer) Grant(ctx context.Context, ask originapi.LeaseAsk) (originapi.Grant, error) {
	if r.first != nil {
		return *r.first, nil
	}
	grant, err := r.Grantor.Grant(ctx, ask)
	r.first = &grant
	return grant, err
}

func TestALeaseIsForOneRequestAndItsPassForOneOpenTitle(t *testing.T) {
	t.Parallel()
	l, ctx := startLessor(t, 1), t.Context()
	l.requireAtOnce(l.publish("a", 1, undated), l.setTerm(time.Hour))
	site := &replayer{Grantor: l.ap}
	held, err := originapi.NoLease(lease.Mark{}, nil).Renew(ctx, l.Authority.Bundle, site)
	require.NoError(t, err)
	_, err = held.Renew(ctx, l.Authority.Bundle, site)
	require.ErrorContains(t, err, "another request")

	l.requireAtOnce(l.publish("b", 2, undated))
	next, err := originapi.NoLease(held.Mark, nil).Renew(ctx, l.Authority.Bundle, l.ap)
	require.NoError(t, err, "a holder whose catalogue is not as marked gets the whole")
	b, _ := next.Catalogue.Find("b")
	l.acknowledgedAt(l.withdraw("a"), l.withdraw("b"))

	a, _ := held.Catalogue.Find("a")
	for extract, want := range map[*lease.Extract]int{&a: 0, &b: http.StatusNotFound} {
		pass, err := held.Pass(*extract)
		require.NoError(t, err)
		require.True(t, pass.IsOfKeyInUse(l.Authority.Bundle))
		_, _, err = l.ap.OpenTracks(ctx, extract.Entry.Tracks[0], pass)
		require.Equal(t, want, wire.Status(err), extract.Entry.Name)
	}
}

// BenchmarkRenewals counts the work of both ends.
func BenchmarkRenewals(b *testing.B) {
	l := startLessor(b, 3)
	l.requireAtOnce(l.publish("a", 1, undated), l.setTerm(time.Hour))
	held := l.grant()
	b.SetParallelism(16)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			_, err := held.Renew(b.Context(), l.Authority.Bundle, l.ap)
			if err != nil {
				b.Error(err)
			}
		}
	})
}

func TestANewTitleWaitsForNoLeaseAtANodeThatHasJustStarted(t *testing.T) {
	t.Parallel()
	l := startLessor(t, 1)
	l.requireAtOnce(l.publish("a", 1, undated), l.publish("purged", 1, undated), l.setTerm(time.Hour))
	held := l.grant()
	l.acknowledgedAt(l.withdraw("purged"), func(c *originapi.Client) error { _, err := c.Purge(t.Context(), "purged"); return err })
	l.Stop(0)
	l.StartAll()
	l.requireAtOnce(l.publish("new", 1, undated))
	l.requireOutwaits(held, l.publish("purged", 2, undated))
}

func TestANewTitleWaitsOnlyForTheLeasesOfASalvagesLostTitles(t *testing.T) {
	t.Parallel()
	l, earlier := startLessor(t, 1), origin.Storage{Dir: t.TempDir()}
	l.requireAtOnce(l.publish("a", 1, undated), l.setTerm(time.Second))
	l.Stop(0)
	require.NoError(t, os.CopyFS(earlier.Dir, os.DirFS(l.Configs[0].Dir)))
	_, err := origin.Salvage(t.Context(), earlier, l.Authority.Bundle)
	require.NoError(t, err)
	l.StartAll()
	l.requireAtOnce(l.publish("lost", 1, undated))
	held := l.grant()
	restart := func(longest time.Duration) {
		l.Stop(0)
		l.Configs[0].Storage, l.Configs[0].LongestLease = earlier, longest
		l.StartAll()
	}
	restart(time.Hour)
	l.requireOutwaits(held, l.publish("lost", 2, undated))

	tries := 0
	l.Await(func() error { // Once a node has waited those out, none does again.
		restart(time.Second)
		time.Sleep(3 * time.Second)
		restart(time.Hour)
		l.acknowledgedAt(l.setTerm(time.Hour))
		tries++
		wait := time.Until(l.acknowledgedAt(l.publish(fmt.Sprint("new", tries), 1, undated)))
		if wait > 0 {
			return fmt.Errorf("a new title waits %v", wait)
		}
		return nil
	})
}

func TestAccessPointsAreToldWhenAClosedVersionOpens(t *testing.T) {
	t.Parallel()
	hosts := make(chan *origin.Host, 1)
	l := startLessor(t, 1)
	l.Stop(0)
	l.Configs[0].Mount = func(_ context.Context, h *origin.Host) (func(context.Context) error, error) {
		hosts <- h
		return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
	}
	l.StartAll()
	l.requireAtOnce(l.setTerm(time.Hour))
	host := <-hosts
	before := host.PassTerms().Opened
	l.acknowledgedAt(l.publish("new", 1, undated), l.publish("premiere", 1, from(nextYear)))
	require.Equal(t, before, host.PassTerms().Opened, "no site has a new title yet")
	l.acknowledgedAt(l.publish("premiere", 1, from(time.Now().Add(time.Second))))
	require.Eventually(t, func() bool { return host.PassTerms().Opened != before }, origintest.Patience, 20*time.Millisecond)
}
