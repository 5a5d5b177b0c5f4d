// Package numeral finds the numbers that people read in two ways.
package numeral

import (
	"fmt"
	"regexp"
	"strings"
)

// LooksGrouped reports whether the mark at the given place could separate thousands.
func LooksGrouped(text string, at int) bool {
	if at < 1 || len(text)-at != 4 {
		return false
	}
	whole := strings.TrimLeft(text[:at], "+-")
	return len(whole) >= 1 && len(whole) <= 3 && whole[0] != '0'
}

var leadingNumber = regexp.MustCompile(`^[-+]?[0-9.]*`)

// Check refuses an amount such as 5.000 or 5.000MB, which is five in some countries and five thousand in others.
func Check(amount string) error {
	number := leadingNumber.FindString(amount)
	if LooksGrouped(number, strings.IndexByte(number, '.')) {
		return fmt.Errorf("%.40q is ambiguous: write it with no thousands separator, or with more or fewer decimals", amount)
	}
	return nil
}
