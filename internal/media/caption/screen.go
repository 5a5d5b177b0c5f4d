package caption

import "strings"

const rows, columns = 15, 32

var (
	basicLetters    = []rune(` !"#$%&'()á+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[é]íóúabcdefghijklmnopqrstuvwxyzç÷Ññ█`)
	specialLetters  = []rune(`®°½¿™¢£♪à èâêîôû`)
	extendedLetters = []rune(`ÁÉÓÚÜü‘¡*’—©℠•“”ÀÂÇÈÊËëÎÏïÔÙùÛ«»` + `ÃãÍÌìÒòÕõ{}\^_|~ÄäÖöß¥¤│ÅåØø┌┐└┘`)
	// addressedRows has the row, from 0, for the four bits that name one in a command.
	addressedRows = [16]int{10, 10, 0, 1, 2, 3, 11, 12, 13, 14, 4, 5, 6, 7, 8, 9}
)

// mode says where letters go.
type mode int

const (
	// popOn fills a hidden page, which is then shown at once.
	popOn mode = iota
	// paintOn and rollUp write on the screen. rollUp scrolls it.
	paintOn
	rollUp
	// textService is no caption.
	textService
)

// page has the letters of each row. One that is too long for a television is kept whole.
type page [rows][]rune

func (p *page) String() string {
	var lines []string
	for _, row := range p {
		if words := strings.Fields(string(row)); len(words) > 0 {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return strings.Join(lines, "\n")
}

// screen is what a television keeps for one channel. A row that is written on the screen is given whole, from its first letter on.
type screen struct {
	mode          mode
	shown, hidden page
	row, column   int
	// rolled is how many rows rollUp keeps.
	rolled int
	// since is when the present cue began, and isRowBegun is set if that has the row that is being written.
	since      float64
	isRowBegun bool
	cues       []Cue
}

// endCue must be called before anything is taken off the screen.
func (s *screen) endCue(at float64) {
	text, last := s.shown.String(), len(s.cues)-1
	switch {
	case text == "" || at <= s.since:
	case last >= 0 && s.cues[last].Text == text && s.cues[last].To == s.since:
		s.cues[last].To = at
	default:
		s.cues = append(s.cues, Cue{s.since, at, text})
	}
	s.since, s.isRowBegun = at, false
}

// line gives the row that the cursor is in, which then reaches beyond the cursor.
func (s *screen) line() *[]rune {
	line := &s.shown[s.row]
	if s.mode == popOn {
		line = &s.hidden[s.row]
	}
	for len(*line) <= s.column {
		*line = append(*line, ' ')
	}
	return line
}

func (s *screen) write(at float64, letter rune) {
	if s.mode == textService {
		return
	}
	if s.mode != popOn && !s.isRowBegun {
		s.endCue(at)
		s.isRowBegun = true
	}
	(*s.line())[s.column] = letter
	s.column++
}

// obey takes a command as the first channel has it.
func (s *screen) obey(at float64, first, second byte) {
	switch {
	case second < 0x20:
	case (first == 0x14 || first == 0x15) && second < 0x30:
		s.control(at, second)
	case s.mode == textService:
	case second >= 0x40:
		s.address(first, second)
	case first == 0x11 && second < 0x30: // A change of style takes up a place.
		s.write(at, ' ')
	case first == 0x11:
		s.write(at, specialLetters[second-0x30])
	case first == 0x12 || first == 0x13: // It replaces a plainer letter, sent for older televisions.
		s.column = max(0, s.column-1)
		s.write(at, extendedLetters[(first-0x12)*0x20+second-0x20])
	case first == 0x17 && second <= 0x23: // a tab
		s.column += int(second - 0x20)
	}
}

// address moves the cursor, and with it the rows that roll.
func (s *screen) address(first, second byte) {
	const indents = 0x10
	row := addressedRows[first&7<<1|second>>5&1]
	if s.mode == rollUp {
		s.moveRolled(s.rolled, row)
	} else {
		s.isRowBegun = false
	}
	s.row, s.column = row, 0
	if second&indents != 0 {
		s.column = int(second>>1&7) * columns / 8
	}
}

// moveRolled leaves only so many rows, up to the cursor's, and makes them end at another.
func (s *screen) moveRolled(count, last int) {
	var moved page
	for i := range min(count, s.row+1, last+1) {
		moved[last-i] = s.shown[s.row-i]
	}
	s.shown = moved
}

func (s *screen) control(at float64, code byte) {
	const (
		resumeLoading, backspace, deleteToEnd, rollTwo, rollFour, resumeDirect = 0x20, 0x21, 0x24, 0x25, 0x27, 0x29
		restartText, resumeText, eraseShown, newRow, eraseHidden, swapPages    = 0x2a, 0x2b, 0x2c, 0x2d, 0x2e, 0x2f
	)
	switch {
	case code == resumeLoading:
		s.mode = popOn
	case code == resumeDirect:
		s.mode = paintOn
	case code == restartText || code == resumeText:
		s.mode = textService
	case code >= rollTwo && code <= rollFour:
		if s.mode == popOn || s.mode == paintOn {
			s.endCue(at)
			s.shown, s.hidden, s.row, s.column = page{}, page{}, rows-1, 0
		}
		s.mode, s.rolled = rollUp, 2+int(code-rollTwo)
	case code == eraseShown:
		s.endCue(at)
		s.shown = page{}
	case code == eraseHidden:
		s.hidden = page{}
	case code == swapPages:
		s.endCue(at)
		s.mode, s.shown, s.hidden = popOn, s.hidden, s.shown
	case s.mode == textService:
	case code == newRow && s.mode == rollUp:
		s.endCue(at)
		s.moveRolled(s.rolled-1, s.row-1)
		s.column = 0
	case code == backspace:
		s.column = max(0, s.column-1)
		(*s.line())[s.column] = ' '
	case code == deleteToEnd:
		s.endCue(at)
		line := s.line()
		*line = (*line)[:s.column]
	}
}
