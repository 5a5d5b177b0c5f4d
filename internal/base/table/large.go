package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
)

// blockBytes is enough work to be worth a goroutine, and little memory for each core.
const blockBytes = 1 << 20

// ReadLargeFile is ReadFile on all cores. The table is cut into blocks, and parse adds each row to
// its block's B, for several blocks at once. Then merge gets the blocks one at a time, in order.
func ReadLargeFile[B any](path string, columns []Column, parse func(*Row, *B), merge func(B)) error {
	file, err := Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	head, cutter, err := Reader{}.readHeader(path, file, columns)
	if err != nil {
		return err
	}
	type parsed struct {
		block B
		err   error
	}
	var queue []chan parsed
	for !cutter.done || len(queue) > 0 {
		if !cutter.done && len(queue) < runtime.GOMAXPROCS(0) {
			text, err := cutter.next()
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			result := make(chan parsed, 1)
			go func() {
				var p parsed
				rows := rowReader{header: head, each: func(row *Row) { parse(row, &p.block) }}
				p.err = rows.readBlock(text)
				result <- p
			}()
			queue = append(queue, result)
			continue
		}
		first := <-queue[0]
		if first.err != nil {
			return first.err
		}
		merge(first.block)
		queue = queue[1:]
	}
	return head.checkPoints()
}

// A block is whole rows of a table.
type block struct {
	text        []byte
	linesBefore int
}

// blockCutter cuts text between rows.
type blockCutter struct {
	r     io.Reader
	rows  splitter
	lines int
	rest  []byte
	done  bool
}

func (c *blockCutter) next() (block, error) {
	for {
		buffer := bytes.NewBuffer(slices.Grow(slices.Clip(c.rest), blockBytes+bytes.MinRead))
		_, err := io.CopyN(buffer, c.r, blockBytes)
		c.rest = buffer.Bytes()
		c.done = errors.Is(err, io.EOF)
		if err != nil && !c.done {
			return block{}, err
		}
		length := c.wholeRows()
		if length > 0 || c.done {
			cut := block{c.rest[:length], c.lines}
			c.rest = c.rest[length:]
			c.lines += bytes.Count(cut.text, []byte{'\n'})
			return cut, nil
		}
	}
}

// wholeRows gives the length of the rows that are complete in the text so far.
func (c *blockCutter) wholeRows() (length int) {
	if c.done {
		return len(c.rest)
	}
	if bytes.IndexByte(c.rest, '"') < 0 {
		return bytes.LastIndexByte(c.rest, '\n') + 1
	}
	for {
		row := c.rows.next(c.rest[length:], true)
		if row == 0 {
			break
		}
		length += row
	}
	if length == 0 && len(c.rest) > maxLineBytes { // The first line's quote is never closed.
		return bytes.IndexByte(c.rest, '\n') + 1
	}
	return length
}
