package cut

import (
	"regexp"
	"slices"
	"strings"
)

// ffmpeg gives every text subtitle as an event of ASS. Only its words, and bold, italics and underlining, go into WebVTT.

var (
	// assMarkup is a block in braces, or an escape. In other subtitles, a block with no command is the author's text.
	assMarkup   = regexp.MustCompile(`\\[Nnh{}]|\{[^}]*\}`)
	otherMarkup = regexp.MustCompile(`\\[Nnh{}]|\{\\[^}]*\}`)
	// command sets a style, begins or ends a drawing, or resets the styles.
	command = regexp.MustCompile(`^(?:([biup])(\d*)\s*|(r).*)$`)
	escapes = map[string]string{`\N`: "\n", `\n`: "\n", `\h`: "\u00a0", `\{`: "{", `\}`: "}"}
	// asText keeps a "<" from hiding the rest of its cue.
	asText    = strings.NewReplacer("<", "&lt;", "\x00", "")
	plainText = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")
	lineBreak = regexp.MustCompile(`[\r\n]+`)
)

// cueWriter builds the text of a cue.
type cueWriter struct {
	text strings.Builder
	// open has the styles whose tags are not closed yet.
	open      []string
	isDrawing bool
}

// cueText gives the lines of an event as WebVTT. None is blank, since that would end the cue.
func cueText(event, codec string) string {
	const fields = 9
	parts := strings.SplitN(strings.ToValidUTF8(event, "\ufffd"), ",", fields)
	text, markup := parts[len(parts)-1], otherMarkup
	if codec == "ass" || codec == "ssa" {
		markup = assMarkup
	}
	var w cueWriter
	var done int
	for _, found := range markup.FindAllStringIndex(text, -1) {
		w.write(text[done:found[0]])
		w.obey(text[found[0]:found[1]])
		done = found[1]
	}
	w.write(text[done:])
	w.closeFrom(0)
	lines := strings.Trim(lineBreak.ReplaceAllString(w.text.String(), "\n"), "\n")
	return strings.ReplaceAll(lines, "->", "-&gt;")
}

func (w *cueWriter) write(words string) {
	if !w.isDrawing {
		w.text.WriteString(asText.Replace(words))
	}
}

func (w *cueWriter) obey(markup string) {
	if escaped, isEscape := escapes[markup]; isEscape {
		w.write(escaped)
		return
	}
	for _, text := range strings.Split(strings.Trim(markup, "{}"), `\`)[1:] {
		parts := command.FindStringSubmatch(text)
		if parts == nil {
			continue
		}
		name, isOn := parts[1]+parts[3], strings.Trim(parts[2], "0") != ""
		switch depth := slices.Index(w.open, name); {
		case name == "r":
			w.closeFrom(0)
		case name == "p":
			w.isDrawing = isOn
		case isOn && depth < 0:
			w.open = append(w.open, name)
			w.text.WriteString("<" + name + ">")
		case !isOn && depth >= 0:
			w.closeFrom(depth)
		}
	}
}

func (w *cueWriter) closeFrom(depth int) {
	for _, name := range slices.Backward(w.open[depth:]) {
		w.text.WriteString("</" + name + ">")
	}
	w.open = w.open[:depth]
}
