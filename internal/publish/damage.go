package publish

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	tsPacket = 188
	tsSync   = 0x47
	aesBlock = 16
	boxHead  = 8
)

// checkSegment catches what an interrupted copy leaves behind, from the container's framing. It
// decodes no video, and passes a container that it doesn't know.
func checkSegment(s segment, b []byte) error {
	var err error
	switch {
	case !slices.ContainsFunc(b, func(c byte) bool { return c != 0 }):
		err = errors.New("it is all zeros")
	case s.encrypted:
		if len(b)%aesBlock != 0 {
			err = errors.New("its length is not a whole number of AES blocks")
		}
	case len(b) > 2*tsPacket && b[0] == tsSync && b[tsPacket] == tsSync && b[2*tsPacket] == tsSync:
		err = checkPackets(b)
	case len(b) >= boxHead && slices.Contains([]string{"ftyp", "styp", "sidx", "emsg", "prft", "moof"}, string(b[4:boxHead])):
		err = checkBoxes(b)
	}
	if err != nil {
		return fmt.Errorf("the segment at byte %d of %s is damaged: %w", s.offset, s.path, err)
	}
	return nil
}

func checkPackets(b []byte) error {
	if len(b)%tsPacket != 0 {
		return errors.New("it ends in the middle of an MPEG-TS packet")
	}
	for at := 0; at < len(b); at += tsPacket {
		if b[at] != tsSync {
			return fmt.Errorf("no MPEG-TS packet starts %d bytes into it", at)
		}
	}
	return nil
}

func checkBoxes(b []byte) error {
	for len(b) >= boxHead {
		size := uint64(binary.BigEndian.Uint32(b))
		if size == 0 && string(b[4:boxHead]) == "mdat" { // runs to the end
			return nil
		}
		if size == 1 && len(b) >= 2*boxHead {
			size = binary.BigEndian.Uint64(b[boxHead:])
		}
		if size < boxHead || size > uint64(len(b)) {
			break
		}
		b = b[size:]
	}
	if len(b) > 0 {
		return errors.New("an MP4 box in it is cut short")
	}
	return nil
}
