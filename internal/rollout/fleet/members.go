package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/neighbour"
)

const (
	// pagesPerWrite keeps a transaction under etcd's limit of 1.5 MB, even with the longest names and an entry of the audit log.
	pagesPerWrite = 4
	// allPages is the progress of a command that has amended the roster, and goes on.
	allPages    = maxAPs / fleetapi.PageSize
	maxDistrict = 128
	// maxStorageGB keeps a disk's bytes, and a fleet's, within an int64.
	maxStorageGB = 3e4
	// maxBackhaulMbps is a list's limit too. It keeps the planner's sums finite.
	maxBackhaulMbps = 1e9
)

// registry changes the roster, and the credentials of its members.
type registry struct {
	*tenure
	archive *archive
}

// amend changes the roster, and that is the given step of the context's command, if it has one. A long change is
// several steps, in order of index, so one that is cut short leaves no gap. Their progress is in pages.
func (r *registry) amend(ctx context.Context, last origin.Step, change func(*amendment) error) error {
	r.archive.writing.Lock()
	defer r.archive.writing.Unlock()
	command := origin.CommandOf(ctx)
	if command != nil { // Another change may have got in while this one waited for its turn, or since it was cut short.
		if err := command.CheckCurrent(ctx); err != nil {
			return err
		}
	}
	a := r.state.currentRoster().amend()
	if err := change(a); err != nil {
		return err
	}
	for page, members := range a.pages {
		if page < command.Progress() || slices.Equal(members, a.base.page(page)) {
			delete(a.pages, page)
		}
	}
	if len(a.pages) == 0 && command == nil {
		return nil
	}
	pages := slices.Sorted(maps.Keys(a.pages))
	for ; len(pages) > pagesPerWrite; pages = pages[pagesPerWrite:] {
		step := origin.Step{Progress: pages[pagesPerWrite], Answer: last.Answer}
		if err := r.putPages(r.stepOf(ctx, step), a, pages[:pagesPerWrite]); err != nil {
			return err
		}
	}
	return r.putPages(r.stepOf(ctx, last), a, pages)
}

// putPages needs r.archive.writing.
func (r *registry) putPages(write writer, a *amendment, pages []int) error {
	var puts []clientv3.Op
	written := map[int][]member{}
	for _, page := range pages {
		packed, err := fleetapi.Pack(a.pages[page])
		if err != nil {
			return err
		}
		puts = append(puts, clientv3.OpPut(pageKey(page), string(packed)))
		written[page] = a.pages[page]
	}
	if _, err := write(nil, puts...); err != nil {
		return err
	}
	r.state.setRoster(r.state.currentRoster().with(written))
	return nil
}

// saveAddresses enters the addresses and links that access points have announced in the directory.
func (t *term) saveAddresses() error {
	t.mu.Lock()
	addresses, links := t.addresses, t.links
	t.addresses, t.links = map[int32]string{}, map[int32]neighbour.Link{}
	t.mu.Unlock()
	if len(addresses)+len(links) == 0 {
		return nil
	}
	return t.registry.amend(t.ctx, origin.Step{}, func(a *amendment) error {
		for ap, address := range addresses {
			if int(ap) < len(a.base.members) {
				a.at(ap).Address = address
			}
		}
		for ap, link := range links {
			if int(ap) < len(a.base.members) {
				a.at(ap).Link = link
			}
		}
		return nil
	})
}

// register takes an operator's word for each site, so one that was retired comes back.
func (r *registry) register(ctx context.Context, sites []fleetapi.Registration) (done, error) {
	last := origin.Step{Last: true, Answer: done{}}
	return done{}, r.describeSites(ctx, last, sites, func(m *member, site fleetapi.Registration) {
		m.describe(site)
		m.Retired = false
	})
}

// describeSites checks the sites, and calls describe with each one's member, which is empty for a new name.
func (r *registry) describeSites(ctx context.Context, last origin.Step, sites []fleetapi.Registration, describe func(*member, fleetapi.Registration)) error {
	seen := make(map[string]bool, len(sites))
	for i, site := range sites {
		if err := cmp.Or(checkSite(site.Site), checkListed(site.Listed)); err != nil {
			return wire.Errorf(http.StatusBadRequest, "access point %d of the list: %v", i+1, err)
		}
		if seen[site.Name] {
			return wire.Errorf(http.StatusBadRequest, "the access point %q is listed twice", site.Name)
		}
		seen[site.Name] = true
	}
	return r.amend(ctx, last, func(a *amendment) error {
		free := int32(len(a.base.members))
		for _, site := range a.base.inRegisteredSpelling(sites) {
			ap, known := a.base.byName[site.Name]
			if !known {
				if ap, free = free, free+1; free > maxAPs {
					return wire.Errorf(http.StatusBadRequest, "a fleet can have at most %d access points", maxAPs)
				}
			}
			m := a.at(ap)
			describe(m, site)
			if known && m.District != a.base.members[ap].District {
				m.Moves++
			}
		}
		return nil
	})
}

func checkSite(s fleetapi.Site) error {
	switch {
	case trust.CheckName(s.Name) != nil:
		return trust.CheckName(s.Name)
	case !(math.Abs(s.Lon) <= 180 && math.Abs(s.Lat) <= 90):
		return fmt.Errorf("%q is at longitude %g and latitude %g, which is not on the globe", s.Name, s.Lon, s.Lat)
	case s.StorageGB < 0 || s.StorageGB > maxStorageGB || s.BackhaulMbps < 0 || s.BackhaulMbps > maxBackhaulMbps:
		return fmt.Errorf("%q must have from 0 to %g GB of storage, and a backhaul from 0 to %g Mbps", s.Name, maxStorageGB, maxBackhaulMbps)
	case len(s.District) > maxDistrict:
		return fmt.Errorf("the district of %q is longer than %d bytes", s.Name, maxDistrict)
	}
	return nil
}

// indexes finds access points by name.
func (r *roster) indexes(names []string) ([]int32, error) {
	aps := make([]int32, len(names))
	for i, name := range names {
		var known bool
		if aps[i], known = r.byName[name]; !known {
			return nil, wire.Errorf(http.StatusNotFound, "no access point is registered as %.140q", name)
		}
	}
	return aps, nil
}

func (r *registry) tokens(ctx context.Context, in fleetapi.TokenRequest) ([]fleetapi.Token, error) {
	aps, err := r.state.currentRoster().indexes(in.Names)
	if err != nil {
		return nil, err
	}
	issued, err := r.node.host.IssueTokens(ctx, originapi.TokenRequest{Role: trust.RoleAP, Names: in.Names, Replace: in.Replace})
	if err != nil {
		return nil, err
	}
	tokens := make([]fleetapi.Token, len(aps))
	for i, ap := range aps {
		tokens[i] = fleetapi.Token{Name: in.Names[i], Index: ap, Token: string(issued[i])}
	}
	return tokens, nil
}

func (r *registry) retire(ctx context.Context, in fleetapi.Names) (done, error) {
	return done{}, r.amend(ctx, origin.Step{Last: true, Answer: done{}}, func(a *amendment) error {
		aps, err := a.base.indexes(in.Names)
		for _, ap := range aps {
			a.at(ap).Retired = true
		}
		return err
	})
}

func (r *registry) revoke(ctx context.Context, in fleetapi.Names) (done, error) {
	if _, err := r.state.currentRoster().indexes(in.Names); err != nil {
		return done{}, err
	}
	subjects := make([]originapi.Subject, len(in.Names))
	for i, name := range in.Names {
		subjects[i] = originapi.Subject{Role: trust.RoleAP, Name: name}
	}
	return done{}, r.node.host.Revoke(ctx, subjects...)
}
