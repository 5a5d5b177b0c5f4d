package table

import (
	"math"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/base/numeral"
)

// Float reads a number from least to most. Its decimal mark may be a point or a comma, but must be
// the same throughout the table, so that a thousands separator is never taken for one.
func (r *Row) Float(column int, least, most float64) float64 {
	text, scale := r.withoutUnit(column)
	at := indexMark(text)
	r.notePoint(column, text, at, most/scale)
	if at >= 0 {
		text = r.withDecimalPoint(column, text, at)
	}
	value, err := strconv.ParseFloat(text, 64)
	if scale != 1 {
		const places = 1e9 // so that 0.3 TB is 300 GB, whatever binary fractions make of it
		value = math.Round(value*scale*places) / places
	}
	switch {
	case err != nil || math.IsNaN(value):
		r.Fail(column, "is not a number")
	case value < least:
		r.Fail(column, "is less than %s", plain(least))
	case value > most:
		r.Fail(column, "is more than %s", plain(most))
	default:
		return value
	}
	return 0
}

// withoutUnit gives a cell's number and the size of its unit, which is the heading's unless the cell names one, as "2 TB" does.
func (r *Row) withoutUnit(column int) (number string, scale float64) {
	text := r.Text(column)
	if strings.HasSuffix(r.header.columns[column].Names[0], "_mbps") && strings.Contains(r.Heading(column)+text, "Bps") {
		r.Stop(column, "may be in bytes a second, or in bits: give bits, and write the unit with a small b, as in Mbps")
	}
	if digits, negative := strings.CutPrefix(text, "−"); negative { // as some locales and web pages write it
		text = "-" + digits
	}
	if text != "" && text[len(text)-1] > '9' {
		digits := strings.LastIndexAny(text, "0123456789") + 1
		_, sizes := r.header.columns[column].stems()
		if size := sizes[HeadingKey(text[digits:])]; size != 0 {
			return text[:digits], size
		}
	}
	return text, r.header.scale[column]
}

// Degrees is Number for a coordinate, whose point is always decimal.
func (r *Row) Degrees(column int) float64 {
	if strings.Contains(r.cell(column), ".") && !r.header.points.areDecimal.Load() {
		r.header.points.areDecimal.Store(true)
	}
	return r.Number(column)
}

// Number is Float without bounds.
func (r *Row) Number(column int) float64 { return r.Float(column, math.Inf(-1), math.Inf(1)) }

// FloatOr is Float for a cell that may be empty or absent.
func (r *Row) FloatOr(column int, least, most, otherwise float64) float64 {
	if !r.Has(column) {
		return otherwise
	}
	return r.Float(column, least, most)
}

// Int reads a whole number from least to most.
func (r *Row) Int(column int, least, most int32) int32 {
	if text := r.cell(column); numeral.LooksGrouped(text, indexMark(text)) {
		r.Fail(column, "is ambiguous: write whole numbers without a thousands separator")
	}
	value := r.Float(column, float64(least), float64(most))
	if value != math.Trunc(value) {
		r.Fail(column, "is not a whole number")
	}
	return int32(value)
}

// withDecimalPoint checks the mark at the given place in a number, and returns the number with a point there.
func (r *Row) withDecimalPoint(column int, text string, at int) string {
	mark, usual := text[at], byte(r.header.decimalMark.Load())
	switch {
	case indexMark(text[at+1:]) >= 0:
		r.Fail(column, "is not a number: write it without thousands separators")
	case usual == 0 && mark == ',' && r.header.separator != ';' && numeral.LooksGrouped(text, at):
		r.Stop(column, "is ambiguous: use a decimal point and no thousands separators")
	case usual != mark && strings.Trim(text, "+-0123456789.,eE") == "": // A word with a full stop shows no decimal mark.
		if r.header.decimalMark.CompareAndSwap(0, uint32(mark)); r.header.decimalMark.Load() != uint32(mark) {
			r.Fail(column, "has %q where other numbers have %q: use one decimal mark and no thousands separators", mark, rune(r.header.decimalMark.Load()))
		}
	}
	if mark == ',' {
		return strings.Replace(text, ",", ".", 1)
	}
	return text
}

func indexMark(text string) int {
	for i := range len(text) {
		if text[i] == '.' || text[i] == ',' {
			return i
		}
	}
	return -1
}

func plain(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
