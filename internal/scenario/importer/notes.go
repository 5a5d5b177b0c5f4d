package importer

import (
	"fmt"
	"strings"
)

// Note says what was dropped, mended, chosen or made up, and why.
type Note struct {
	// File is the input that it is about, if any.
	File string `json:"file,omitempty"`
	Text string `json:"text"`
	// Count is how many things the text is about, and Example names the first. A note on no such things has neither.
	Count   int    `json:"count,omitempty"`
	Example string `json:"example,omitempty"`
}

// String gives the note as one line.
func (n Note) String() string {
	line := n.Text
	if n.Count > 0 {
		line = fmt.Sprint(n.Count, " ", n.Text)
	}
	if n.Example != "" {
		line += fmt.Sprintf(" (such as %.60q)", n.Example)
	}
	if n.File != "" {
		line = n.File + ": " + line
	}
	return line
}

// notes collects notes, in the order in which each first came up.
type notes struct {
	list  []Note
	index map[[2]string]int
}

func (n *notes) tell(file, format string, args ...any) {
	n.list = append(n.list, Note{File: file, Text: fmt.Sprintf(format, args...)})
}

// count adds one thing to the note with this text, which begins with the things' name in the plural.
func (n *notes) count(file, text, example string) {
	at, known := n.index[[2]string{file, text}]
	if !known {
		if n.index == nil {
			n.index = map[[2]string]int{}
		}
		at, n.list = len(n.list), append(n.list, Note{File: file, Text: text, Example: strings.Clone(example)})
		n.index[[2]string{file, text}] = at
	}
	n.list[at].Count++
}
