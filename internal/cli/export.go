package cli

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// startsFormula reports a text that a spreadsheet would run, and one that looks as asText leaves such a text.
func startsFormula(text string) bool {
	return strings.IndexAny(strings.TrimLeft(text, "' \t\n\f\r"), "-=+@") == 0
}

// laterFormula matches such a text within a name. Where the comma is a decimal sign, spreadsheets split at semicolons.
var laterFormula = regexp.MustCompile(`;(['"\s]*[-=+@])`)

// asText keeps a name, and each part of it after a semicolon, from being a formula in a CSV file, by an apostrophe before it.
func asText(name string) string {
	if startsFormula(name) {
		name = "'" + name
	}
	if strings.Contains(name, ";") { // The expression is slow.
		name = laterFormula.ReplaceAllString(name, ";'$1")
	}
	return name
}

// An export writes rows of the history as they come, since they may be more than memory holds. CSV has the columns of the JSON.
type export[Row any] struct {
	out *bufio.Writer
	// table is nil for JSON.
	table *csv.Writer
	zone  *time.Location
	// cells are the fields of row, in which each is put to be written.
	row   Row
	cells []reflect.Value
	// comma goes before the next row of JSON.
	comma string
}

func newExport[Row any](out io.Writer, asCSV bool, zone *time.Location) *export[Row] {
	e := &export[Row]{out: bufio.NewWriter(out), zone: zone}
	if !asCSV {
		fmt.Fprint(e.out, `{"rows":[`)
		return e
	}
	var headings []string
	eachCell(reflect.ValueOf(&e.row).Elem(), "", func(name string, cell reflect.Value) {
		headings, e.cells = append(headings, name), append(e.cells, cell)
	})
	e.table = csv.NewWriter(e.out)
	_ = e.table.Write(headings) // The buffer keeps any failure.
	return e
}

func (e *export[Row]) write(rows []Row) error {
	record := make([]string, len(e.cells))
	for i := range rows {
		var err error
		if e.table != nil {
			e.row = rows[i]
			for c, cell := range e.cells {
				record[c] = e.cell(cell)
			}
			err = e.table.Write(record)
		} else {
			var text []byte
			if text, err = json.Marshal(&rows[i]); err == nil {
				_, err = fmt.Fprintf(e.out, "%s\n%s", e.comma, text)
			}
			e.comma = ","
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// close takes all of the answer but its rows.
func (e *export[Row]) close(rest fleetapi.History[Row]) error {
	if e.table != nil {
		e.table.Flush()
		return errors.Join(e.table.Error(), e.out.Flush())
	}
	text, err := json.Marshal(struct {
		fleetapi.History[Row]
		Rows []Row `json:"rows,omitempty"` // It hides the other.
	}{History: rest})
	if err != nil {
		return err
	}
	fmt.Fprintf(e.out, "\n],%s\n", text[1:])
	return e.out.Flush()
}

// eachCell flattens a row. The parts of an array are numbered from 0.
func eachCell(v reflect.Value, name string, visit func(name string, cell reflect.Value)) {
	switch {
	case v.Kind() == reflect.Struct && v.Type() != reflect.TypeFor[time.Time]():
		for field, value := range v.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			eachCell(value, name, visit)
		}
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			eachCell(v.Index(i), name+"_"+strconv.Itoa(i), visit)
		}
	default:
		visit(name, v)
	}
}

func (e *export[Row]) cell(v reflect.Value) string {
	switch value := v.Addr().Interface().(type) {
	case *string:
		return asText(*value)
	case *float64:
		return strconv.FormatFloat(*value, 'f', -1, 64)
	case *time.Time:
		if value.IsZero() {
			return ""
		}
		return value.In(e.zone).Format(time.RFC3339)
	default:
		return fmt.Sprint(v.Interface())
	}
}
