package importer

import (
	"fmt"

	"velmora.example/roadside.git/internal/base/table"
)

// shortestStayS is half the step to which a contact's times are rounded.
const shortestStayS = 0.005

// checkLengths refuses a log whose stays would nearly all last under a second.
func checkLengths(file string, rows []logRow) error {
	var short, long int
	for _, row := range rows {
		switch {
		case row.duration >= 1:
			long++
		case row.duration > 0:
			short++
		}
	}
	if short < 2 || long > 0 && (long >= short || !table.Few(long, short+long)) {
		return nil
	}
	return fmt.Errorf("%s: %d of its %d lengths are under a second, as a spreadsheet's fractions of a day are: "+
		"write them in seconds, or such as 0:01:15", file, short, short+long)
}
