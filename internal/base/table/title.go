package table

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// checkTitle looks for a line above the header that could be one of its rows, since it has every required cell. That is refused. It is
// only noted if it has just one cell, as any title has, or only words where a row needs a number, as a line of labels has.
func (h *header) checkTitle(above, below []byte) error {
	model := h.cellsOf(below)
	for at, line := range slices.Collect(bytes.Lines(above)) {
		cells, filled, isWhole, isLabels := h.cellsOf(line), 0, !bytes.HasPrefix(line, []byte("sep=")), false
		for i, place := range h.place {
			switch {
			case place == absent:
			case cells[place] == "":
				isWhole = isWhole && h.columns[i].Optional
			default:
				filled++
				needsNumber := i > 0 && !h.columns[i].Optional && isNumber(model[place]) // The first column has names.
				isLabels = isLabels || needsNumber && !strings.ContainsAny(cells[place], "0123456789")
			}
		}
		switch {
		case !isWhole || filled == 0:
		case filled == 1 || isLabels:
			h.doubtful = string(bytes.TrimSpace(line))
		default:
			return fmt.Errorf("line %d looks like a row, and the header is on line %d: put the header first. Was it sorted with the rows?", at+1, h.line)
		}
	}
	return nil
}

// cellsOf gives one for each heading, from the first row of a text.
func (h *header) cellsOf(text []byte) []string {
	row, cells := splitter{separator: h.separator}, make([]string, len(h.headings))
	row.next(text, false)
	copy(cells, row.cells)
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}

func isNumber(cell string) bool { return cell != "" && strings.Trim(cell, "+-−0123456789., ") == "" }
