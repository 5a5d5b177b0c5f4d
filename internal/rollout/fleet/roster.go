package fleet

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/scenario"
)

// maxAPs bounds the fleet, at twenty times the reference city.
const maxAPs = 1 << 18

// member is a registered access point.
type member struct {
	fleetapi.Site
	// Address is where it last said that peers reach it.
	Address string
	// Link is what it has found of its use to neighbours, without the wobbles.
	Link    neighbour.Link `cbor:",omitzero"`
	Retired bool
	// Listed is of lists of sites, and Loaded of cities.
	Listed lastListed `cbor:",omitzero"`
	Loaded lastListed `cbor:",omitzero"`
	// Newest is what either kind last changed to.
	Newest lastListed `cbor:",omitzero"`
	// Moves counts its changes of district.
	Moves int64 `cbor:",omitempty"`
}

// roster lists the access points by index. It never changes. In etcd, each fleetapi.PageSize of
// them are one value.
type roster struct {
	members []member
	byName  map[string]int32
	// versions has a checksum of each page of the directory, which is never 0.
	versions []uint32
}

// named gives an empty member for a name that is not registered.
func (r *roster) named(name string) *member {
	ap, known := r.byName[name]
	if !known {
		return &member{}
	}
	return &r.members[ap]
}

// at gives nil for an index that no access point has.
func (r *roster) at(ap int32) *member {
	if ap < 0 || int(ap) >= len(r.members) {
		return nil
	}
	return &r.members[ap]
}

func pageKey(page int) string { return keyMembers + strconv.Itoa(page) }

func decodePage(key string, value []byte, into map[int][]member) error {
	page, err := strconv.Atoi(strings.TrimPrefix(key, keyMembers))
	if err != nil {
		return err
	}
	var members []member
	if err := fleetapi.Unpack(value, &members); err != nil {
		return err
	}
	if page < 0 || page >= maxAPs/fleetapi.PageSize || len(members) > fleetapi.PageSize {
		return fmt.Errorf("page %d of %d access points is out of range", page, len(members))
	}
	into[page] = members
	return nil
}

// with gives the roster in which some pages are replaced or added.
func (r *roster) with(pages map[int][]member) *roster {
	if len(pages) == 0 {
		return r
	}
	next := &roster{members: slices.Clone(r.members), byName: r.byName, versions: slices.Clone(r.versions)}
	for page, members := range pages {
		first := page * fleetapi.PageSize
		next.members = append(next.members, make([]member, max(first+len(members)-len(next.members), 0))...)
		next.versions = append(next.versions, make([]uint32, max(page+1-len(next.versions), 0))...)
		copy(next.members[first:], members)
		var sum uint32
		for _, m := range members {
			sum = crc32.Update(sum, crc32.IEEETable, []byte(m.Name+"\n"+m.Address+"\n"))
			if m.Link != (neighbour.Link{}) {
				sum = crc32.Update(sum, crc32.IEEETable, fmt.Append(nil, m.Link))
			}
		}
		next.versions[page] = sum | 1
	}
	if len(next.members) > len(r.members) {
		next.byName = make(map[string]int32, len(next.members))
		maps.Copy(next.byName, r.byName)
		for ap := len(r.members); ap < len(next.members); ap++ {
			next.byName[next.members[ap].Name] = int32(ap)
		}
	}
	return next
}

func (r *roster) page(page int) []member {
	first := min(page*fleetapi.PageSize, len(r.members))
	return r.members[first:min(first+fleetapi.PageSize, len(r.members))]
}

func (r *roster) retired() (aps []int32) {
	for ap := range r.members {
		if r.members[ap].Retired {
			aps = append(aps, int32(ap))
		}
	}
	return aps
}

// neededUplink gives the least that is of use to most of the fleet.
func (r *roster) neededUplink() float64 {
	backhauls := make([]float64, len(r.members))
	for ap := range backhauls {
		backhauls[ap] = scenario.BytesPerSecond(r.members[ap].BackhaulMbps)
	}
	return neighbour.NeededByMost(backhauls)
}

// disks gives the size that each access point is registered with.
func (r *roster) disks() []int64 {
	sizes := make([]int64, len(r.members))
	for ap := range sizes {
		sizes[ap] = int64(r.members[ap].StorageGB * 1e9)
	}
	return sizes
}

// amendment collects changes to a roster, as whole pages.
type amendment struct {
	base  *roster
	pages map[int][]member
}

func (r *roster) amend() *amendment { return &amendment{base: r, pages: map[int][]member{}} }

// at gives a member to change. The index may be the next free one.
func (a *amendment) at(ap int32) *member {
	page, row := int(ap)/fleetapi.PageSize, int(ap)%fleetapi.PageSize
	members, ok := a.pages[page]
	if !ok {
		members = slices.Clone(a.base.page(page))
	}
	if row == len(members) {
		members = append(members, member{})
	}
	a.pages[page] = members
	return &members[row]
}
