package catalogue

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// A request may come any number of times, at any node, and in any order. All its copies share one
// receipt, and each transaction of a copy rewrites that, on condition that it is as the copy read it.
// So each step commits once, and the first copy to end the command, or to refuse it, speaks for all.

// mostStarts bounds how often one copy begins again, after another has got ahead of it.
const mostStarts = 8

// ErrUnwritten marks a step that is sure never to be committed. Once then decides what follows.
var ErrUnwritten = errors.New("the command's step was not written")

// Commands carries out operators' requests, each once, and only while their credentials are good.
type Commands struct {
	mirror *mirror
	// KeepReceipts is at first ReceiptLife. Set it before any use.
	KeepReceipts time.Duration

	log     *AuditLog
	callers *Credentials
	lease   sharedLease
	running turns
}

// Order describes one copy of a request for a change.
type Order struct {
	// Key is the same for all copies. If it is empty, there is no other copy.
	Key string
	// Request has all that was asked for, so that a key which is used again for something else does no harm.
	Request []byte
	// Term is set if only the leader may answer.
	Term Term
	// Intent says what the command does, and to which objects if not to all. With Logged, it goes into the audit log
	// with the command's steps, or with its refusal. Otherwise they make their own entries.
	Intent originapi.Action
	Logged bool
	// Seen, if set, marks the log as the command's author could have seen it. Archive has its older entries.
	Seen    originapi.Mark
	Archive Archive
}

// Step says how far one transaction takes a command.
type Step struct {
	// Progress rises from step to step, in a unit of the command's own.
	Progress int
	Last     bool
	// Answer is kept for later copies. If the last step has none, they run with every step behind them.
	Answer any
	// Instead is logged in place of the order's intent, if the command has come to do something else.
	Instead *originapi.Action
}

// Command is one run of an Order. It is not safe for concurrent use.
type Command struct {
	catalogue *Commands
	order     Order
	actor     Actor
	key       string
	receipt   row[receipt]
	// checkedThrough is the ID up to which the log has nothing that the command could undo.
	checkedThrough string
	// places has the place of each of the intent's objects, once it is needed.
	places map[string]int
}

type commandKey struct{}

// CommandOf gives the command that Once runs under a context, or nil.
func CommandOf(ctx context.Context) *Command {
	command, _ := ctx.Value(commandKey{}).(*Command)
	return command
}

// Once runs a command for the context's actor, unless a copy of it has ended, and gives its answer as JSON.
// The command must make each change as a step, and leave out those that Progress says are made.
// After a 4xx no copy commits anything more. After any other error one still may.
func (c *Commands) Once(ctx context.Context, order Order, run func(context.Context) (any, error)) (json.RawMessage, error) {
	if order.Key == "" {
		order.Key = rand.Text()
	}
	actor := ActorOf(ctx)
	key := fmt.Sprintf("%s%x", receiptPrefix, sha256.Sum256(fmt.Appendf(nil, "%q %q %s", actor.Who, order.Key, order.Request)))
	leave, err := c.running.enter(ctx, key)
	if err != nil {
		return nil, err
	}
	defer leave()
	for range mostStarts {
		command := &Command{catalogue: c, order: order, actor: actor, key: key}
		answer, err := command.run(context.WithValue(ctx, commandKey{}, command), run)
		if !errors.Is(err, ErrUnwritten) {
			return answer, err
		}
	}
	return nil, wire.Errorf(http.StatusServiceUnavailable, "the command could not be written: try again")
}

func (m *Command) run(ctx context.Context, run func(context.Context) (any, error)) (json.RawMessage, error) {
	err := m.readReceipt(ctx)
	switch known := m.receipt.value; {
	case err != nil:
		return nil, err
	case known.Status != 0:
		return nil, &wire.Error{Status: known.Status, Message: known.Refusal}
	case known.Ended && known.Answer != nil:
		return known.Answer, nil
	}
	if m.Progress() == 0 {
		err = m.CheckCurrent(ctx)
	}
	var answer any
	if err == nil {
		answer, err = run(ctx)
	}
	switch {
	case errors.Is(err, ErrUnwritten):
		return nil, err
	case wire.Status(err)/100 == 4 && !m.receipt.value.Ended:
		return nil, m.refuse(ctx, err)
	case err != nil:
		return nil, err
	case !m.receipt.value.Ended: // It had nothing to change, and a later copy must not find that it has.
		err = m.catalogue.mirror.Update(ctx, func() error { return m.catalogue.mirror.writeStep(ctx, Step{Last: true, Answer: answer}, nil) })
		if err != nil {
			return nil, err
		}
	}
	return json.Marshal(answer)
}

// refuse gives the refusal once no copy can overturn it, not even a write of this one that timed out.
func (m *Command) refuse(ctx context.Context, refusal error) error {
	next := m.receipt.value
	next.Ended, next.Status, next.Refusal = true, wire.Status(refusal), strings.ToValidUTF8(refusal.Error(), "?")
	err := m.catalogue.mirror.Update(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, attemptWait)
		defer cancel()
		_, err := m.commit(ctx, next, m.order.Intent, nil, nil)
		return err
	})
	if err != nil {
		return err
	}
	return refusal
}

// Progress gives that of the last step which any copy has committed. A nil command has none.
func (m *Command) Progress() int {
	switch {
	case m == nil:
		return 0
	case m.receipt.value.Ended:
		return math.MaxInt
	}
	return m.receipt.value.Progress
}

// Ended reports whether any copy has committed the last step, or a refusal.
func (m *Command) Ended() bool { return m.receipt.value.Ended }

// Recall reads the answer of that step, if it had one.
func (m *Command) Recall(answer any) error {
	if m.receipt.value.Answer == nil {
		return nil
	}
	return json.Unmarshal(m.receipt.value.Answer, answer)
}

// token is the same for every copy, and can't be worked out from what is stored, which lacks the order's key.
// Outside a command it is drawn.
func (m *Command) token(name string) trust.Token {
	if m == nil {
		return trust.NewToken()
	}
	mac := hmac.New(sha256.New, []byte(m.receipt.value.Salt+m.order.Key))
	mac.Write([]byte(name))
	return trust.TokenFrom(mac.Sum(nil))
}

// Write commits a step if the conditions hold, the caller still may, and no other copy has got ahead. It gives the
// new revision. After any error but ErrUnwritten, the step may or may not have been committed.
func (m *Command) Write(ctx context.Context, step Step, conditions []clientv3.Cmp, ops ...clientv3.Op) (revision int64, err error) {
	next := m.receipt.value
	next.Progress, next.Ended, next.Answer = step.Progress, step.Last, nil
	if step.Answer != nil {
		next.Answer, err = json.Marshal(step.Answer)
	}
	if err != nil {
		return 0, err
	}
	return m.commit(ctx, next, *cmp.Or(step.Instead, &m.order.Intent), conditions, ops)
}

func (m *Command) commit(ctx context.Context, next receipt, action originapi.Action, conditions []clientv3.Cmp, ops []clientv3.Op) (int64, error) {
	c := m.catalogue
	guards, err := c.guards(m.actor, m.order.Term)
	if err != nil {
		return 0, ErrUnwritten // The next reading of the receipt tells why.
	}
	lease, err := c.receiptLease(ctx)
	if err != nil {
		return 0, err
	}
	ops = slices.Concat(ops, m.logged(&next, action))
	ops = append(ops, clientv3.OpPut(m.key, encodeValue(m.key, next), clientv3.WithLease(lease)), clientv3.OpPut(headKey, ""))
	guards = append(guards, clientv3.Compare(clientv3.ModRevision(m.key), "=", m.receipt.revision))
	result, err := c.mirror.etcd.Txn(ctx).If(guards...).Then(clientv3.OpTxn(conditions, ops, refusalOf(conditions))).Else(refusalOf(guards)...).Commit()
	if c.lostLease(err) || err == nil && !result.Succeeded {
		return 0, ErrUnwritten
	}
	err = c.mirror.outcome(err == nil && result.Responses[0].GetResponseTxn().Succeeded, err)
	if err != nil {
		return 0, err
	}
	m.receipt = row[receipt]{value: next, revision: result.Header.Revision}
	return result.Header.Revision, nil
}

// logged gives the write, if any, that brings the order's entry up to the next receipt, in which it notes the entry.
func (m *Command) logged(next *receipt, action originapi.Action) []clientv3.Op {
	begun := next.Entry != nil
	if !m.order.Logged || begun && next.Status != 0 { // What has happened in part has not failed.
		return nil
	}
	entry := m.catalogue.log.stamped(m.actor, action)
	if begun {
		entry.ID, entry.Time = next.Entry.ID, next.Entry.Time
	}
	next.Entry = &entryPlace{ID: entry.ID, Time: entry.Time}
	entry.Problem = next.Refusal
	if !next.Ended {
		entry.Problem = originapi.Unsettled
	}
	return []clientv3.Op{putAction(entry)}
}
