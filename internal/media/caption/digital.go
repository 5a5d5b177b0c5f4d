package caption

// digital finds the services of CEA-708 that have words.
type digital struct {
	packet   []byte
	hasWords map[byte]bool
}

func (d *digital) read(beginsPacket bool, pair []byte) {
	if beginsPacket {
		d.endPacket()
	}
	if beginsPacket || d.packet != nil {
		d.packet = append(d.packet, pair...)
	}
}

// endPacket reads a packet's blocks, each of which has a service's number and a size.
func (d *digital) endPacket() {
	const extendedService = 7
	rest := d.packet[min(1, len(d.packet)):]
	d.packet = nil
	for len(rest) > 1 && rest[0] != 0 {
		service, size := rest[0]>>5, int(rest[0]&0x1f)
		rest = rest[1:]
		if service == extendedService {
			service, rest = rest[0]&0x3f, rest[1:]
		}
		size = min(size, len(rest))
		if hasLetters(rest[:size]) {
			if d.hasWords == nil {
				d.hasWords = map[byte]bool{}
			}
			d.hasWords[service] = true
		}
		rest = rest[size:]
	}
}

// windowParameters has the bytes that follow each of the commands from 0x80 on.
var windowParameters = [32]int{0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 0, 0, 2, 3, 2, 0, 0, 0, 0, 4, 6, 6, 6, 6, 6, 6, 6, 6}

func hasLetters(block []byte) bool {
	const wideLetter, firstWindowCommand = 0x18, 0x80
	for i := 0; i < len(block); i++ {
		switch code := int(block[i]); {
		case code >= firstWindowCommand && code < firstWindowCommand+len(windowParameters):
			i += windowParameters[code-firstWindowCommand]
		case code > ' ' || code == wideLetter:
			return true
		}
	}
	return false
}
