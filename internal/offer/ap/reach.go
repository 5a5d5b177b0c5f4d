package ap

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/callback"
	"velmora.example/roadside.git/internal/offer/relay"
)

const (
	// mostWitnesses are asked in one test. After a power cut, most of them may be down.
	mostWitnesses = 5
	// The rest between tests doubles from firstTestRest, up to undecidedRest while no neighbour gives a verdict, and else to decidedRest.
	firstTestRest, undecidedRest, decidedRest = time.Second, 2 * time.Minute, 20 * time.Minute
	// A line that breaks is tried lineTries times with the same go-between, since the fleet learns of another only from the origin.
	lineTries, lineRest = 5, 2 * time.Second
	lineSilence         = 2*apapi.LinePulse + peerWait
	// mostCalls are being returned at once, and as many neighbours dialled for their tests.
	mostCalls = 16
)

// reach finds out whether neighbours can dial this access point, and takes their calls at a go-between if they can't.
// A neighbour is the witness, and not the origin, whose way here may be another.
type reach struct {
	*env
	upstream *upstream
	peers    apapi.Peers
	// own gives the index and what is known of the link, and found changes the latter.
	own   func() (int32, neighbour.Link)
	found func(reach neighbour.Reach, via int32)
	// answers gets the connections of the calls that are returned.
	answers  *callback.Listener
	calls    *semaphore.Weighted
	dialling *wire.Gate

	// testDue asks for a test now, and decided says that one has ended.
	testDue, decided signal
	// dialledIn is set by a neighbour's own test, and lineIsDown while the go-between is of no use.
	dialledIn, lineIsDown atomic.Bool
}

// test finds the reach at the start, and now and then.
func (r *reach) test(ctx context.Context) {
	var trial relay.ReachTrial
	for rest := firstTestRest; r.testDue.waitAtMost(ctx, rest/2+rand.N(rest)); {
		a := r.upstream.agent.Load()
		if a == nil {
			continue
		}
		self, link := r.own()
		if listed := a.Link(self); link.Reach == neighbour.Untested && !listed.Dialable() {
			link = listed // Without the origin, neighbours go on calling at the last run's go-between.
			r.found(link.Reach, link.Via)
			r.decided.raise()
		}
		if !a.Connected() {
			continue
		}
		verdict, witness := r.askWitnesses(ctx, a, self, link)
		holds := trial.Holds(link.Reach, verdict)
		if holds {
			r.found(verdict, witness)
			r.decided.raise()
		}
		switch {
		case holds && verdict == neighbour.Dialled:
			rest = decidedRest
		case holds && verdict == neighbour.CallsBack:
			rest = min(8*rest, decidedRest)
		case trial.JustBegun():
			rest = firstTestRest
		default:
			rest = min(2*rest, undecidedRest)
		}
	}
}

// askWitnesses gives the best verdict, and for CallsBack the witness, which can be the go-between.
func (r *reach) askWitnesses(ctx context.Context, a *agent.Agent, self int32, link neighbour.Link) (verdict neighbour.Reach, via int32) {
	me, err := a.Peer(ctx, self)
	witnesses := a.DrawPeers(self, mostWitnesses)
	if err != nil || len(witnesses) == 0 {
		return neighbour.Untested, 0
	}
	if link.Reach == neighbour.CallsBack && !r.lineIsDown.Load() {
		witnesses = slices.Insert(witnesses, 0, link.Via)
	}
	ask := func(witness int32) neighbour.Reach {
		return r.askWitness(ctx, a, witness, apapi.DialMe{AP: self, Address: me.Address})
	}
	verdicts := slices.Repeat([]neighbour.Reach{ask(witnesses[0])}, len(witnesses))
	if verdicts[0] == neighbour.Untested || verdicts[0] == neighbour.Alone {
		var others sync.WaitGroup
		for i := 1; i < len(witnesses); i++ {
			others.Go(func() { verdicts[i] = ask(witnesses[i]) })
		}
		others.Wait()
	}
	if slices.Contains(verdicts, neighbour.Dialled) {
		return neighbour.Dialled, 0
	}
	if at := slices.Index(verdicts, neighbour.CallsBack); at >= 0 {
		return neighbour.CallsBack, witnesses[at]
	}
	switch {
	case r.dialledIn.Swap(false):
		return neighbour.Dialled, 0
	case !a.Connected(), slices.Contains(verdicts, neighbour.Untested): // The fault may have been our own link's.
		return neighbour.Untested, 0
	}
	return neighbour.Alone, 0
}

// askWitness gives Alone for silence.
func (r *reach) askWitness(ctx context.Context, a *agent.Agent, witness int32, me apapi.DialMe) neighbour.Reach {
	wait := r.dialWait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(wait, cancel)
	defer silence.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { silence.Reset(4 * wait) }})
	peer, err := a.Peer(ctx, witness)
	if err != nil {
		return neighbour.Untested
	}
	dialled, err := r.peers.DialMe(ctx, peer.Address, me)
	switch {
	case dialled:
		return neighbour.Dialled
	case err == nil:
		return neighbour.CallsBack
	case wire.Status(err) != 0: // It is of aa21c153, or its directory is behind.
		return neighbour.Untested
	}
	return neighbour.Alone
}

// dialWait is how long a handshake with a neighbour may take. It allows for one lost packet.
func (r *reach) dialWait() time.Duration { return 2 * r.upstream.backhaul.path.allowTrips(peerWait/2) }

// witness answers a neighbour's test. It dials only what the directory has for the caller's own name.
func (r *reach) witness(request *http.Request, me apapi.DialMe) (dialled bool, err error) {
	r.dialledIn.Store(true)
	if _, link := r.own(); link.Reach == neighbour.Untested || link.Reach == neighbour.Alone {
		r.testDue.raise()
	}
	ctx := request.Context()
	var listed fleetapi.Peer
	r.upstream.withAgent(func(a *agent.Agent) { listed, _ = a.Peer(ctx, me.AP) })
	caller, _ := trust.Peer(request.TLS)
	if listed.Name != caller.Name || listed.Address != me.Address {
		return false, wire.Errorf(http.StatusConflict, "the directory here has another entry for that access point")
	}
	if err := r.dialling.Enter(ctx); err != nil {
		return false, err
	}
	defer r.dialling.Leave()
	ctx, cancel := context.WithTimeout(ctx, r.dialWait())
	defer cancel()
	conn, err := r.cfg.Dial(ctx, "tcp", listed.Address)
	if err != nil {
		return false, nil //nolint:nilerr // That is the verdict.
	}
	defer conn.Close()
	// Sites behind one NAT share an address, and its port may lead to another of them.
	return tls.Client(conn, r.cfg.Credential.APTLS(listed.Name)).HandshakeContext(ctx) == nil, nil
}

// takeCalls keeps a line to the go-between, while there is one.
func (r *reach) takeCalls(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		_, link := r.own()
		if link.Reach != neighbour.CallsBack {
			r.decided.wait(ctx)
			continue
		}
		failures++
		if r.attend(ctx, link.Via) {
			failures = 0
		}
		if failures > 0 && failures%lineTries == 0 {
			r.lineIsDown.Store(true)
			r.testDue.raise()
		}
		r.decided.waitAtMost(ctx, lineRest)
	}
}

// attend returns calls until the line breaks, or is no longer wanted. It reports whether that opened.
func (r *reach) attend(ctx context.Context, via int32) (opened bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(r.dialWait(), cancel)
	defer silence.Stop()
	peer, err := r.upstream.agent.Load().Peer(ctx, via)
	if err != nil {
		return false
	}
	line, err := r.peers.Attend(ctx, peer.Address)
	if err != nil {
		r.log.Debug("the go-between takes no calls", "peer", peer.Name, "error", err)
		return false
	}
	defer line.Close()
	r.lineIsDown.Store(false)
	for {
		silence.Reset(lineSilence)
		call, err := apapi.ReadCall(line)
		_, link := r.own()
		if err != nil || link.Reach != neighbour.CallsBack || link.Via != via {
			return true
		}
		if call != (apapi.Call{}) && r.calls.TryAcquire(1) {
			go r.callBack(call)
		}
	}
}

func (r *reach) callBack(call apapi.Call) {
	defer r.calls.Release(1)
	ctx, cancel := context.WithTimeout(r.life, r.dialWait())
	defer cancel()
	caller, err := r.upstream.agent.Load().Peer(ctx, call.From)
	if err != nil {
		return
	}
	conn, err := r.cfg.Dial(ctx, "tcp", caller.Address)
	if err != nil {
		r.log.Debug("a call was not returned", "peer", caller.Name, "error", err)
		return
	}
	r.answers.Answer(conn, call.Token)
}
