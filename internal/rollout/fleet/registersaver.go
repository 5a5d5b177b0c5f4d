package fleet

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// All of the register is saved in registerTurns turns, which is 11 minutes by default.
const registerTurns, turnsPerNote = 64, 3

// registerSaver keeps the register in etcd.
type registerSaver struct {
	*tenure
	register register

	// busy is held to read or write pages, and guards recalled.
	busy     pause.Lock
	recalled bool
}

func newRegisterSaver(of *tenure) *registerSaver {
	return &registerSaver{tenure: of, register: register{longSilence: of.node.QuietAfter / 2}}
}

// recall reads what earlier leaders have saved, unless it has. No repair waits for that.
func (k *registerSaver) recall() error {
	k.busy.Lock()
	defer k.busy.Unlock()
	if k.recalled {
		return nil
	}
	saved, err := k.readPages(keyDevices)
	if err != nil {
		return err
	}
	former, err := k.readPages(keyFormerDevices)
	if err != nil {
		return err
	}
	k.register.recall(saved, slices.Concat(slices.Collect(maps.Values(former))...))
	k.recalled = true
	return nil
}

// readPages does without a page that is damaged, since devices check in again.
func (k *registerSaver) readPages(prefix string) (map[int][]lastSeen, error) {
	ctx, cancel := context.WithTimeout(k.ctx, etcdWait)
	defer cancel()
	answer, err := k.node.host.Etcd.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "read the list of devices: %v", err)
	}
	pages := map[int][]lastSeen{}
	for _, page := range answer.Kvs {
		var rows []lastSeen
		number, err := strconv.ParseUint(strings.TrimPrefix(string(page.Key), prefix), 10, 16)
		err = errors.Join(err, fleetapi.Unpack(page.Value, &rows))
		if err != nil {
			k.node.host.Log.Warn("a page of the list of devices is damaged, so those on it are new until their next contact", "key", string(page.Key), "error", err)
			continue
		}
		pages[int(number)] = rows
	}
	return pages, nil
}

// saveTurn is a chore. So etcd gets few writes, however many contacts there are.
func (k *registerSaver) saveTurn() error {
	if unlisted := k.register.takeUnlisted(); unlisted > 0 {
		k.node.host.Log.Warn("the list of devices is full, and leaves out further tablets", "check_ins", unlisted)
	}
	return k.save(pageInTurn, registerTurns)
}

// savePressing is a chore, and also comes before any answer. So no later leader takes back a state that was shown.
func (k *registerSaver) savePressing() error { return k.save(pagePressing, 1) }

// save writes pages of some urgency, as many as it takes to have all written in so many turns.
func (k *registerSaver) save(least urgency, turns int) error {
	err := k.recall()
	if err != nil {
		return err
	}
	k.busy.Lock()
	defer k.busy.Unlock()
	for range (k.register.size() + turns - 1) / turns {
		number, rows, found := k.register.takeUnsaved(least)
		if !found {
			break
		}
		packed, err := fleetapi.Pack(rows)
		if err == nil {
			_, err = k.write(nil, clientv3.OpPut(keyDevices+strconv.Itoa(number), string(packed)))
		}
		if err != nil {
			return err
		}
	}
	_, err = k.lasts() // An earlier write may have failed.
	return err
}
