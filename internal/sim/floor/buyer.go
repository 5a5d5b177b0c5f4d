package floor

import (
	"math"

	"velmora.example/roadside.git/internal/base/minheap"
	"velmora.example/roadside.git/internal/scenario"
)

// A use is how much of a resource each byte of a lot takes.
type use struct {
	resource int32
	each     float32
}

// A lot is bytes that a view can have at one price. They take a link to the tablet, and a source: a
// backhaul, a disk or the allowance of cellular bytes.
type lot struct {
	price, left  float64
	link, source use
}

// A buyer finds the cheapest way to play one view after another, and sums their costs and uses.
type buyer struct {
	*market
	lots  []lot
	order minheap.Queue[int32]
	// dearest is the price above which no byte is worth having.
	dearest float64
	// blur is the most by which a view mistakes a price, as a share of it, and seed sets its mistakes.
	blur float64
	seed uint64
	cost float64
	used []float32
}

// priceOf gives what the view takes a use to cost.
func (b *buyer) priceOf(u use) float64 {
	const odd = 0x9e3779b97f4a7c15
	hash := (b.seed ^ uint64(u.resource)) * odd
	hash = (hash ^ hash>>32) * odd
	mistake := b.blur * float64(int64(hash)) / math.MaxInt64
	return b.prices[u.resource] * float64(u.each) * (1 + mistake)
}

func (b *buyer) buy(j *journey) {
	if len(j.blocks) == 0 {
		return
	}
	missing := b.missing(len(j.blocks))
	steps := b.steps(missing)
	b.dearest = steps[0].value
	for i := range j.blocks {
		b.cost += missing * float64(j.blocks[i].to-j.blocks[i].from)
		b.buyBlock(j, &j.blocks[i], steps)
	}
}

// buyBlock gives each group in turn the cheapest bytes that can come before its deadline. What a group
// has bought is offered to the later ones at its worth, so no other choice costs less.
func (b *buyer) buyBlock(j *journey, blk *block, steps []step) {
	b.lots = b.lots[:0]
	b.order.Clear()
	at := place{journey: j, block: blk, cell: j.before, now: max(j.Start, 0)}
	for n := blk.from; n < blk.to; {
		end := b.groupEnd(n, blk.to)
		b.travel(&at, b.deadline(j.Start, end))
		for _, s := range steps {
			got := b.take(s.bytes*float64(end-n), s.value)
			b.offer(lot{price: s.value, left: got})
		}
		n = end
	}
}

// take buys up to so many bytes for less than their value, and says how many it got.
func (b *buyer) take(bytes, value float64) float64 {
	need := bytes
	for need > 0 && b.order.Len() > 0 {
		l := &b.lots[b.order.Least()]
		if l.price >= value {
			break
		}
		got := min(need, l.left)
		b.cost -= got * (value - l.price)
		b.used[l.link.resource] += float32(got) * l.link.each
		b.used[l.source.resource] += float32(got) * l.source.each
		need -= got
		l.left -= got
		if l.left <= 0 {
			b.order.Pop()
		}
	}
	return bytes - need
}

func (b *buyer) offer(l lot) {
	if l.left > 0 && l.price < b.dearest {
		b.order.Push(l.price, int32(len(b.lots)))
		b.lots = append(b.lots, l)
	}
}

func (b *buyer) offerLink(bytes float64, link, source use) {
	b.offer(lot{b.priceOf(link) + b.priceOf(source), bytes, link, source})
}

// A place is how far a journey's links have been offered.
type place struct {
	*journey
	block *block
	now   float64
	// next is the first contact that has not ended, and cell the last that has begun.
	next int
	cell scenario.Contact
}

// travel offers all that the links can carry until a time.
func (b *buyer) travel(at *place, until float64) {
	for at.now < until {
		end := min(until, float64(slotOf(at.now)+1)*slotSeconds)
		if at.next < len(at.contacts) {
			c := at.contacts[at.next]
			if at.now >= float64(c.Enter) {
				at.cell = c
			}
			switch {
			case at.now >= float64(c.Leave):
				at.next++
				continue
			case at.now < float64(c.Enter):
				end = min(end, float64(c.Enter))
			default:
				end = min(end, float64(c.Leave))
				b.offerRadio(at, c, end)
			}
		}
		if b.ladder() {
			link := use{b.districts.at(b.city.APs[at.cell.AP].District, slotOf(at.now)), 1}
			b.offerLink((end-at.now)*b.chunksPerSecond(b.CellularLinkMbps)*at.cell.Cellular(), link, use{b.allowance.first, 1})
		}
		at.now = end
	}
}

// offerRadio offers a stretch of a contact that lies within one slot.
func (b *buyer) offerRadio(at *place, c scenario.Contact, until float64) {
	radio := b.radios.at(c.AP, slotOf(at.now))
	source := b.source(at, c.AP)
	for from := max(at.now, float64(c.Enter)+b.JoinS); from < until; {
		signal, steadyUntil := b.RadioShare(c, from)
		end := min(until, steadyUntil)
		if signal > 0 {
			b.offerLink((end-from)*b.chunksPerSecond(b.RadioLinkMbps)*signal, use{radio, float32(1 / signal)}, source)
		}
		from = end
	}
}

// source gives the cheapest way for an access point to have the block: as a copy that was there
// before the view began, or by a pull in any slot since.
func (b *buyer) source(at *place, ap int32) use {
	if !b.disks {
		return use{}
	}
	best := use{b.stores.at(ap, 0), float32(at.block.rarity / b.passers[ap][at.block.index])}
	share := 1 / at.block.sharers[at.next]
	least := b.priceOf(best)
	for slot := pullSlotOf(max(at.Start, 0)); slot <= pullSlotOf(at.now); slot++ {
		pull := use{b.backhauls.at(ap, slot), share}
		price := b.priceOf(pull)
		if price < least {
			best = pull
			least = price
		}
	}
	return best
}
