package origin

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
)

// remover withdraws and purges titles, and keeps the purged ones from filling etcd.
type remover struct {
	catalogue *catalogue.Catalogue
	config    *Config
	hooks     *Hooks
	titles    *replica.Shelf
	commands  *commandRunner
}

func (m *remover) withdraw(r *http.Request, change originapi.Change) (originapi.Title, error) {
	return m.edit(r.Context(), change, func(edit *catalogue.Edit) error { return edit.Withdraw(r.Context()) })
}

// purgeEverywhere is in force at once, and is answered once the access points that are up have it too.
func (m *remover) purgeEverywhere(w http.ResponseWriter, r *http.Request) error {
	return acknowledging(m.commands, ofTitle[originapi.PurgeRequest](smallBytes), func(r *http.Request, change originapi.PurgeRequest) (json.RawMessage, error) {
		answer, err := m.commands.Once(r, change, catalogue.Order{}, func(ctx context.Context) (any, error) { return m.purge(r.WithContext(ctx), change) })
		if err != nil || prefersAsync(r) {
			return answer, err
		}
		names, err := m.unconfirmed(r)
		if err == nil {
			w.Header().Set(originapi.HeaderUnconfirmed, strconv.Itoa(len(names)))
		}
		return answer, err
	})(w, r)
}

func (m *remover) unconfirmed(r *http.Request) ([]string, error) {
	if m.hooks.AwaitSites == nil {
		return []string{}, nil
	}
	names, err := m.hooks.AwaitSites(r.Context(), m.catalogue.Withheld.Version())
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "the origin has every purge in force, but can't tell which access points have: %v", err)
	}
	return append([]string{}, names...), nil
}

func (m *remover) purge(r *http.Request, request originapi.PurgeRequest) (originapi.Title, error) {
	return m.edit(r.Context(), request.Change, func(edit *catalogue.Edit) error {
		if request.Held {
			if err := edit.GiveUpHeld(); err != nil {
				return err
			}
		}
		edit.HoldIfInDoubt()
		for version := uint64(1); version < edit.Purgeable(); version++ {
			m.config.History.Record(history.Event{Kind: history.Purged, Title: edit.Name, Version: version})
		}
		return edit.Purge(r.Context(), request.Unrecorded, func(manifest title.Hash) bool {
			_, err := m.titles.Read(r.Context(), manifest)
			return blob.Lost(err) && m.titles.ConfirmLost(r.Context(), manifest) == nil
		})
	})
}

func (m *remover) edit(ctx context.Context, change originapi.Change, apply func(*catalogue.Edit) error) (entry originapi.Title, err error) {
	err = m.catalogue.Update(ctx, func() error {
		edit, err := m.catalogue.Library.Edit(change)
		if err != nil {
			return err
		}
		err = apply(edit)
		entry = edit.Title
		return err
	})
	return entry, err
}

func (m *remover) serveSweep(_ http.ResponseWriter, r *http.Request) error {
	_, err := m.commands.Once(r, nil, catalogue.Order{}, func(ctx context.Context) (any, error) { return nil, m.catalogue.Shelves.PurgeUploads(ctx) })
	return err
}
