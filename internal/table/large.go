package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
)

const blockBytes = 1 << 20

// ReadLargeFile is ReadFile on all cores. The table is cut into blocks, and parse adds each row to
// its block's B, for several blocks at once. Then merge gets the blocks one at a time, in order.
func ReadLargeFile[B any](path string, columns []Column, parse func(*Row, *B), merge func(B)) error {
	file, err := Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	head, body, err := readHeader(path, file, columns)
	if err != nil {
		return err
	}
	type parsed struct {
		block B
		err   error
	}
	var queue []chan parsed
	cutter, lines := blockCutter{r: body}, head.line
	for !cutter.done || len(queue) > 0 {
		if !cutter.done && len(queue) < runtime.GOMAXPROCS(0) {
			text, err := cutter.next()
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			result := make(chan parsed, 1)
			go func(linesBefore int) {
				var p parsed
				p.err = head.readRows(bytes.NewReader(text), linesBefore, func(row *Row) { parse(row, &p.block) })
				result <- p
			}(lines)
			queue, lines = append(queue, result), lines+bytes.Count(text, []byte{'\n'})
			continue
		}
		first := <-queue[0]
		if first.err != nil {
			return first.err
		}
		merge(first.block)
		queue = queue[1:]
	}
	if len(cutter.rest) > maxLineBytes {
		return fmt.Errorf("%s: a quoted value is longer than 16 MB", path)
	}
	return nil
}

// blockCutter cuts text after line ends that are not inside quotes.
type blockCutter struct {
	r    io.Reader
	rest []byte
	done bool
}

func (c *blockCutter) next() ([]byte, error) {
	for {
		block := bytes.NewBuffer(slices.Grow(slices.Clip(c.rest), blockBytes+bytes.MinRead))
		_, err := io.CopyN(block, c.r, blockBytes)
		if c.rest = block.Bytes(); errors.Is(err, io.EOF) || err == nil && len(c.rest) > maxLineBytes {
			c.done = true // or a quote is never closed, which the reader of this block reports
			return c.rest, nil
		} else if err != nil {
			return nil, err
		}
		quotes := bytes.Count(c.rest, []byte{'"'})
		for end := len(c.rest); end > 0; end-- {
			if last := c.rest[end-1]; last == '"' {
				quotes--
			} else if last == '\n' && quotes%2 == 0 {
				text := c.rest[:end]
				c.rest = c.rest[end:]
				return text, nil
			}
		}
	}
}
