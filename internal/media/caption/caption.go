// Package caption reads the closed captions of North American television (CEA-608) from the cc_data in a picture's
// frames (ATSC A/53, part 4). It gives their words and times, without colours or places.
package caption

import "fmt"

// Cue is what the screen shows between two times, in seconds. Its text has a line for each row.
type Cue struct {
	From, To float64
	Text     string
}

// Channel is one of CC1 to CC4.
type Channel struct {
	Name string
	Cues []Cue
}

// Decoder takes the frames in the order that they are shown. Its zero value is ready for use.
type Decoder struct {
	fields  [2]field
	digital digital
}

// Read takes the cc_data of a frame, which has three bytes for each pair.
func (d *Decoder) Read(at float64, data []byte) {
	const valid, kindBits, packetStart, withoutParity = 4, 3, 3, 0x7f
	for ; len(data) >= 3; data = data[3:] {
		switch kind := data[0] & kindBits; {
		case data[0]&valid == 0:
		case int(kind) < len(d.fields):
			d.fields[kind].read(at, data[1]&withoutParity, data[2]&withoutParity)
		default:
			d.digital.read(kind == packetStart, data[1:3])
		}
	}
}

// Clear takes all words off the screens, as at the end of a reel. What has been loaded for later stays, unless the reel was cut.
func (d *Decoder) Clear(at float64, isCut bool) {
	for i := range 4 {
		s := &d.fields[i/2].screens[i%2]
		s.endCue(at)
		s.shown = page{}
		if isCut {
			s.hidden = page{}
		}
	}
}

// Finish ends what is still on the screen, and gives the channels that had words.
func (d *Decoder) Finish(at float64) (channels []Channel) {
	d.digital.endPacket()
	for i := range 4 {
		s := &d.fields[i/2].screens[i%2]
		s.endCue(at)
		if len(s.cues) > 0 {
			channels = append(channels, Channel{fmt.Sprintf("CC%d", i+1), s.cues})
		}
	}
	return channels
}

// DigitalServices counts the CEA-708 services that had words, after Finish. Those are not decoded.
func (d *Decoder) DigitalServices() int { return len(d.digital.hasWords) }

// field carries two channels. Letters belong to the one that had the last command.
type field struct {
	screens [2]screen
	current int
	// isOtherData is set within a packet of the programme guide (XDS).
	isOtherData bool
	// lastCommand is the pair before, if that was a command. Each may be sent twice.
	lastCommand [2]byte
}

func (f *field) read(at float64, first, second byte) {
	const firstCommand, firstLetter, channelBit = 0x10, 0x20, 0x08
	pair := [2]byte{first, second}
	if pair == [2]byte{} {
		return
	}
	isRepeat := pair == f.lastCommand
	f.lastCommand = [2]byte{}
	switch {
	case isRepeat:
	case first > 0 && first < firstCommand:
		f.isOtherData = true
	case first >= firstCommand && first < firstLetter:
		f.lastCommand, f.isOtherData, f.current = pair, false, int(first&channelBit/channelBit)
		f.screens[f.current].obey(at, first&^channelBit, second)
	case !f.isOtherData:
		for _, code := range pair {
			if code >= firstLetter {
				f.screens[f.current].write(at, basicLetters[code-firstLetter])
			}
		}
	}
}
