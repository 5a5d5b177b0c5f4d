package delayline

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// A device puts a virtio_net_hdr before each packet.
const (
	bunchKindAt, headersAt, frameSizeAt, prefixBytes = 1, 2, 4, 10
	etherBytes                                       = 14
	// Where an IPv4 header has its fields.
	lengthAt, fragmentAt, protocolAt, checksumAt, sourceAt, destinationAt, ipBytes = 2, 6, 9, 10, 12, 16, 20
	// Where a TCP header has its fields, and the flags that belong to a bunch's last frame.
	sequenceAt, offsetAt, flagsAt, finAndPush = 4, 12, 13, 0x09
)

// A packet is one frame, or a bunch of a TCP connection's frames under one header. Carrying bunches whole takes a
// fraction of the processor's time. Each frame is still charged its headers, and lost by itself.
type packet struct {
	data []byte
	// ipAt is where the prefix and any Ethernet header end.
	ipAt int
	// at is when it came to its way, and then when it is to arrive.
	at time.Duration
}

// spare has packets by the power of two that they have room for.
var spare [18]sync.Pool

func newPacket(size, ipAt int, at time.Duration) *packet {
	power := bits.Len(uint(size - 1))
	p, reused := spare[power].Get().(*packet)
	if !reused {
		p = &packet{data: make([]byte, 1<<power)}
	}
	p.data, p.ipAt, p.at = p.data[:size], ipAt, at
	return p
}

// release ends the use of a packet.
func (p *packet) release() { spare[bits.Len(uint(cap(p.data)-1))].Put(p) }

func (p *packet) ip() []byte { return p.data[p.ipAt:] }

func (p *packet) isIPv4() bool { return len(p.ip()) >= ipBytes && p.ip()[0]>>4 == 4 }

func (p *packet) address(at int) netip.Addr { return netip.AddrFrom4([4]byte(p.ip()[at:])) }

func (p *packet) transport() []byte { return p.ip()[p.ip()[0]&15*4:] }

// frames tells how a packet is made up. Each frame has the headers, and all but the last so much payload.
func (p *packet) frames() (count, headers, payload int) {
	if p.data[bunchKindAt] == 0 {
		return 1, 0, len(p.ip())
	}
	tcp := p.transport()
	headers = len(p.ip()) - len(tcp) + int(tcp[offsetAt]>>4)*4
	payload = int(binary.NativeEndian.Uint16(p.data[frameSizeAt:]))
	return (len(p.ip()) - headers + payload - 1) / payload, headers, payload
}

// bytes is what it takes on a link.
func (p *packet) bytes() int {
	count, headers, _ := p.frames()
	return len(p.ip()) + (count-1)*headers
}

// appendSurvivors loses each frame by chance, and appends the runs of those that are left.
func (p *packet) appendSurvivors(to []*packet, loss float64, dice *rand.Rand) []*packet {
	count, _, _ := p.frames()
	first := 0
	for i := 0; i < count && loss > 0; i++ {
		if dice.Float64() >= loss {
			continue
		}
		if first < i {
			to = append(to, p.part(first, i))
		}
		first = i + 1
	}
	if first == 0 {
		return append(to, p)
	}
	if first < count {
		to = append(to, p.part(first, count))
	}
	p.release()
	return to
}

// part copies a run of a bunch's frames. The kernel checks no bunch's TCP checksum, which was left to the device.
func (p *packet) part(first, end int) *packet {
	count, headers, payload := p.frames()
	body := p.ip()[headers:]
	body = body[first*payload : min(end*payload, len(body))]
	q := newPacket(p.ipAt+headers+len(body), p.ipAt, p.at)
	copy(q.data[copy(q.data, p.data[:p.ipAt+headers]):], body)
	binary.NativeEndian.PutUint16(q.data[headersAt:], uint16(p.ipAt-prefixBytes+headers))

	ip, tcp := q.ip(), q.transport()
	binary.BigEndian.PutUint32(tcp[sequenceAt:], binary.BigEndian.Uint32(tcp[sequenceAt:])+uint32(first*payload))
	if end < count {
		tcp[flagsAt] &^= finAndPush
	}
	binary.BigEndian.PutUint16(ip[lengthAt:], uint16(len(ip)))
	binary.BigEndian.PutUint16(ip[checksumAt:], 0)
	binary.BigEndian.PutUint16(ip[checksumAt:], checksum(ip[:len(ip)-len(tcp)]))
	return q
}

func checksum(header []byte) uint16 {
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(header[i:]))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}
