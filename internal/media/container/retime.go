package container

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
)

// TSPeriod is the seconds after which the clock of MPEG-TS wraps.
const TSPeriod = float64(1<<33) / tsClock

// RetimeTS copies a file of MPEG-TS, and adds seconds to the times of each unit. by is told the byte at which a unit
// begins, and when it is decoded. The tables and the programme's clock stay as they are.
func RetimeTS(to io.Writer, file io.Reader, by func(at int64, decoded float64) float64) error {
	in, out := bufio.NewReaderSize(file, 1<<16), bufio.NewWriterSize(to, 1<<16)
	head, err := in.Peek(in.Size())
	first, stride := tsGrid(head)
	if stride == 0 || ignoreEOF(err) != nil {
		return errors.Join(errors.New("it can't be read as MPEG-TS"), err)
	}
	_, err = io.CopyN(out, in, int64(first))
	b := make([]byte, stride)
	for at := int64(first); err == nil; at += int64(stride) {
		var n int
		n, err = io.ReadFull(in, b)
		if n >= tsPacket && b[0] == tsSync {
			packet(b[:tsPacket]).retime(func(decoded float64) float64 { return by(at, decoded) })
		}
		_, _ = out.Write(b[:n]) // Flush gives its error.
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return errors.Join(ignoreEOF(err), out.Flush())
}

func (p packet) retime(by func(decoded float64) float64) {
	const flagsAt, timeAt, timeBytes, hasShown, hasDecoded = 7, 9, 5, 0x80, 0x40
	b := p.payload()
	if !p.startsUnit() || len(b) < timeAt+2*timeBytes || !bytes.HasPrefix(b, pesStart) || b[flagsAt]&hasShown == 0 {
		return
	}
	times := [][]byte{b[timeAt:]}
	if b[flagsAt]&hasDecoded != 0 {
		times = append(times, b[timeAt+timeBytes:])
	}
	ticks := int64(math.Round(by(float64(readTicks(times[len(times)-1]))/tsClock) * tsClock))
	for _, t := range times {
		copy(t, appendTicks(nil, t[0]>>4, readTicks(t)+ticks))
	}
}
