package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

func TestANodeThatOnlyServesTakesNoSingleVotersWordForTheTime(t *testing.T) {
	group := peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 1, nil)
	group.Self = peer.Peer{Name: "server"}
	clock, now := newMajorityClock(group), time.Now()
	clock.readings[group.All[0]] = clockReading{theirs: now.Add(2 * time.Hour), taken: now}
	require.WithinDuration(t, now, clock.read().earliest, time.Hour)
}

// voterWith gives what a voter says whose clock leads by some time, and which has read others that lead by some.
func voterWith(t *testing.T, own time.Duration, others ...time.Duration) clockReading {
	voter, now := newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 1, nil)), time.Now()
	for i, lead := range others {
		voter.readings[voter.group.Others()[i]] = clockReading{theirs: now.Add(lead - own), taken: now}
	}
	verdict, err := voter.serveVerdict(nil)
	require.NoError(t, err)
	return clockReading{theirs: now.Add(own), taken: now, verdict: verdict}
}

const twoDays = 48 * time.Hour

func TestAVoterThatKnowsTwoClocksAsksThePeerThatKnowsThree(t *testing.T) {
	clock := newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 2, nil))
	clock.readings[clock.group.All[0]] = voterWith(t, twoDays, 0, twoDays)
	require.WithinDuration(t, time.Now().Add(twoDays), clock.read().earliest, time.Hour)
	verdict, err := clock.serveVerdict(nil)
	require.NoError(t, err)
	require.False(t, verdict.IsSettled, "a verdict that is passed on could come back")
}

func TestANodeThatOnlyServesTakesItsOnePeersMedianAndNotItsClock(t *testing.T) {
	group := peer.NewGroup([]string{"a:1"}, 1, nil)
	group.Self = peer.Peer{Name: "server"}
	clock := newMajorityClock(group)
	clock.readings[group.All[0]] = voterWith(t, twoDays, 0, 0)
	require.WithinDuration(t, time.Now(), clock.read().latest, time.Hour)
	clock.readings[group.All[0]] = voterWith(t, twoDays, 0)
	require.WithinDuration(t, time.Now(), clock.read().earliest, time.Hour)
	clock.readings[group.All[0]] = voterWith(t, twoDays)
	require.WithinDuration(t, time.Now(), clock.read().earliest, time.Hour, "the voter has just started")
}

func TestAPassThatHasEndedByEitherOfTwoClocksCountsForNothing(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	pass, err := originapi.Lookup{Name: "film", State: originapi.Live, At: time.Now().Unix()}.Sign(authority)
	require.NoError(t, err)
	n := &passChecker{list: noList(), config: &Config{Authority: authority}, clock: newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 2, nil))}
	who := reader{Grounds: originapi.Grounds{Pass: pass}}
	_, isGood := n.passOf(who)
	require.True(t, isGood)
	n.clock.readings[n.clock.group.All[0]] = voterWith(t, twoDays, 0)
	_, isGood = n.passOf(who)
	require.False(t, isGood)
}

func TestTheLastLossIsDatedByTheClockThatDatesPasses(t *testing.T) {
	clock := newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 2, nil))
	clock.readings[clock.group.All[0]] = voterWith(t, twoDays, 0, twoDays)
	l := &lessor{clock: clock, catalogue: catalogue.New(nil, new(trust.Revocations))}
	terms := l.PassTerms()
	require.InDelta(t, terms.Now, terms.Purged, time.Hour.Seconds())
}

func TestAWrongClockThatHasLeftMakesNoMajorityWithALaterOne(t *testing.T) {
	for _, departed := range []time.Duration{0, twoDays} {
		clock := newMajorityClock(peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 2, nil))
		last := voterWith(t, departed, 0, 0)
		last.theirs, last.taken = last.theirs.Add(-time.Minute), last.taken.Add(-time.Minute)
		clock.readings[clock.group.All[2]] = last
		clock.readings[clock.group.All[0]] = voterWith(t, twoDays, 0)
		present := clock.read()
		require.WithinDuration(t, time.Now(), present.earliest, time.Hour)
		require.InDelta(t, departed.Hours(), present.doubt().Hours(), 1, "a right one that has left still settles the tie")
	}
}

func noList() *ownList { return &ownList{Holder: withhold.Open(withhold.Config{})} }
