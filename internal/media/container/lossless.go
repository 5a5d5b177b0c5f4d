package container

import (
	"bytes"
	"math/bits"
)

// In lossless sound a long run of zeros may be silence, or the unused low bits of its samples. Such a frame is checked by its own structure.

func hasZeros(frame []byte) bool {
	return bytes.HasPrefix(frame, zeros[:headBytes]) || bytes.Contains(frame, zeros[:holeBytes])
}

// flacHasHole goes by the checksum that ends a frame (RFC 9639, 9.3).
func flacHasHole(frame []byte) bool {
	if !hasZeros(frame) {
		return false
	}
	const polynomial = 0x8005
	var sum uint16
	for _, b := range frame {
		sum ^= uint16(b) << 8
		for range 8 {
			sum = sum<<1 ^ polynomial*(sum>>15)
		}
	}
	return sum != 0 || frame[0] == 0
}

// alacFrame reads a frame of ALAC for its length alone. That has no checksum, but its codes end just at the frame's end only if all of them are there.
type alacFrame struct {
	b []byte
	// at counts bits. It may pass the end, where all are 0.
	at int
	// These come from the sample description.
	samples, depth, growth, firstMean, mostBits int
}

func (t track) alacHasHole(sample []byte) bool {
	const lastElement = 7
	if !hasZeros(sample) || len(t.entries) == 0 {
		return false
	}
	setup := fullBox(find(from(t.entries[0].body, soundEntryBytes), "alac"))
	f := alacFrame{b: sample, samples: int(setup.next(4))}
	setup.next(1) // its version
	f.depth, f.growth, f.firstMean, f.mostBits = int(setup.next(1)), int(setup.next(1)), int(setup.next(1)), int(setup.next(1))
	if setup.short {
		return false
	}
	for f.left() > 0 {
		kind := f.take(3)
		if kind == lastElement {
			return f.left() < 0 || f.left() >= 8
		}
		channels := map[int]int{0: 1, 1: 2, 3: 1}[kind]
		if channels == 0 || !f.skipElement(channels) {
			break
		}
	}
	return true
}

func (f *alacFrame) left() int { return 8*len(f.b) - f.at }

func (f *alacFrame) take(count int) (value int) {
	for range count {
		value <<= 1
		if f.left() > 0 {
			value |= int(f.b[f.at/8] >> (7 - f.at%8) & 1)
		}
		f.at++
	}
	return value
}

// skipElement reports whether it is sound.
func (f *alacFrame) skipElement(channels int) bool {
	const unused, mixing, predictor, coefficient, mostSamples = 16, 16, 8, 16, 1 << 16
	f.at += unused
	statesLength, lowBits, isRaw, samples := f.take(1) == 1, 8*f.take(2), f.take(1) == 1, f.samples
	if statesLength {
		samples = f.take(32)
	}
	if samples <= 0 || samples > mostSamples {
		return false
	}
	if isRaw { // Encoders keep these for noise, in which silence may begin or end, and not do both.
		begins := f.at/8 + 1
		f.at += samples * channels * f.depth
		return f.left() > 0 && !HasHole(bytes.TrimLeft(f.b[begins:max(begins, f.at/8)], "\x00"))
	}
	f.at += mixing
	var growths []int
	for range channels {
		f.at += predictor
		growths = append(growths, f.take(3)*f.growth/4)
		order := f.take(5)
		f.at += coefficient * order
	}
	f.at += samples * channels * lowBits
	for _, growth := range growths {
		if !f.skipCodes(samples, growth, f.depth-lowBits+channels-1) {
			return false
		}
	}
	return true
}

// skipCodes follows one channel's Rice codes, whose size goes by the running mean of their values. It reports whether they make just so many samples.
func (f *alacFrame) skipCodes(samples, growth, depth int) bool {
	const most, quiet, runBits = 0xffff, 128, 16
	log2 := func(n int) int { return max(0, bits.Len(uint(n))-1) }
	mean, afterRun := f.firstMean, 0
	for ; samples > 0 && f.left() > 0; samples-- {
		value := f.code(log2(mean>>9+3), depth) + afterRun
		mean, afterRun = mean+value*growth-mean*growth>>9, 0
		if value > most {
			mean = most
		}
		if mean < quiet && samples > 1 { // A run of zeros follows.
			samples -= f.code(7-log2(mean)+(mean+16)>>6, runBits)
			mean, afterRun = 0, 1
		}
	}
	return samples == 0
}

func (f *alacFrame) code(size, depth int) (value int) {
	const escape = 9
	size = min(size, f.mostBits)
	for value < escape && f.take(1) == 1 {
		value++
	}
	if value == escape {
		return f.take(depth)
	}
	if size <= 1 {
		return value
	}
	value = value<<size - value
	if rest := f.take(size); rest > 1 {
		return value + rest - 1
	}
	f.at--
	return value
}
