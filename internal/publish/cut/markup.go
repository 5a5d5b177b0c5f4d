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
	command = regexp.MustCompile(`^(?:([biup])(\d*)\s*|(r)(.*))$`)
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
	styles    styleSheet
	// own has the tags of the event's style, and usual those of the style in force.
	own, usual []string
}

// cueText gives the lines of an event as WebVTT. None is blank, since that would end the cue.
func cueText(event, codec string, styles styleSheet) string {
	const fields, styleField = 9, 2
	parts := strings.SplitN(strings.ToValidUTF8(event, "\ufffd"), ",", fields)
	text, markup := parts[len(parts)-1], otherMarkup
	if codec == "ass" || codec == "ssa" {
		markup = assMarkup
	}
	w := cueWriter{styles: styles}
	if len(parts) == fields {
		w.own = styles.tagsOr(parts[styleField], styles["Default"])
	}
	w.reset(w.own)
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
		switch name, value := parts[1]+parts[3], parts[2]+parts[4]; {
		case name == "r":
			w.reset(w.styles.tagsOr(value, w.own))
		case name == "p":
			w.isDrawing = isOn(value)
		case value == "":
			w.set(name, slices.Contains(w.usual, name))
		default:
			w.set(name, isOn(value))
		}
	}
}

func (w *cueWriter) reset(tags []string) {
	w.closeFrom(0)
	w.usual = tags
	w.begin(tags...)
}

func (w *cueWriter) set(tag string, wanted bool) {
	switch depth := slices.Index(w.open, tag); {
	case wanted && depth < 0:
		w.begin(tag)
	case !wanted && depth >= 0:
		inner := slices.Clone(w.open[depth+1:])
		w.closeFrom(depth)
		w.begin(inner...)
	}
}

func (w *cueWriter) begin(tags ...string) {
	for _, tag := range tags {
		w.open = append(w.open, tag)
		w.text.WriteString("<" + tag + ">")
	}
}

func (w *cueWriter) closeFrom(depth int) {
	for _, name := range slices.Backward(w.open[depth:]) {
		w.text.WriteString("</" + name + ">")
	}
	w.open = w.open[:depth]
}
