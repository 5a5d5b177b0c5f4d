package table

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// checkTitle refuses a line above the header that could be one of its rows: it has every required cell, and no words where the first
// row below has a number. If a row needs only one cell, any title looks like one, so that is only noted.
func (h *header) checkTitle(above, below []byte) error {
	model := h.cellsOf(below)
	for at, line := range slices.Collect(bytes.Lines(above)) {
		cells, filled, fits := h.cellsOf(line), 0, !bytes.HasPrefix(line, []byte("sep="))
		for i, place := range h.place {
			switch {
			case place == absent:
			case cells[place] == "":
				fits = fits && h.columns[i].Optional
			default:
				filled++
				fits = fits && (isNumber(cells[place]) || !isNumber(model[place]))
			}
		}
		switch {
		case fits && filled > 1:
			return fmt.Errorf("line %d looks like a row, and the header is on line %d: put the header first. Was it sorted with the rows?", at+1, h.line)
		case fits && filled == 1:
			h.doubtful = string(bytes.TrimSpace(line))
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
