package delayline

import (
	"os"
	"sync/atomic"
)

// A Jack is a host's end of a link. It outlasts the network devices that are plugged into it, as a cable outlasts a reboot.
type Jack struct {
	// ethernet is whether its devices have hardware addresses, and bunches whether TCP may hand them several frames as one.
	ethernet, bunches bool
	// take is given each packet that the host sends.
	take func(*packet)
	// far is nil, unless the host is on another machine. It then takes each packet that is for the host.
	far func(*packet)

	device atomic.Pointer[os.File]
	muted  atomic.Bool
}

// Open makes the jack's device, in the network namespace of the calling thread. Any earlier one must have been closed.
func (j *Jack) Open(name string) error {
	device, err := openDevice(name, j.ethernet, j.bunches)
	if err != nil {
		return err
	}
	j.device.Store(device)
	j.muted.Store(false)
	go j.read(device)
	return nil
}

// Mute makes all packets vanish at once, both ways, until the next Open. Nobody is told.
func (j *Jack) Mute() { j.muted.Store(true) }

// Close removes the device, if there is one.
func (j *Jack) Close() error {
	device := j.device.Swap(nil)
	if device == nil {
		return nil
	}
	return device.Close()
}

func (j *Jack) read(device *os.File) {
	ipAt := prefixBytes
	if j.ethernet {
		ipAt += etherBytes
	}
	buffer := make([]byte, ipAt+1<<16)
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		if size >= ipAt && !j.muted.Load() {
			p := newPacket(size, ipAt, clock())
			copy(p.data, buffer)
			j.take(p)
		}
	}
}

// write gives the host a packet.
func (j *Jack) write(p *packet) {
	if j.far != nil {
		j.far(p)
		return
	}
	if device := j.device.Load(); device != nil && !j.muted.Load() {
		_, _ = device.Write(p.data) // The device is closed or down, and has lost a packet.
	}
	p.release()
}
