// Package known marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is named TestKnownIssue..., lives in its package's known_test.go or known_internal_test.go, and has a
// row in docs/known-issues.md. "make known" runs them all, and prints each bug.
package known

import (
	"fmt"
	"testing"
)

// Bug takes the one verdict of a test that is expected to be false: whether the product did right. The rest says what
// it did instead. All else in the test is set-up, whose failure fails the test as usual.
func Bug(t testing.TB, right bool, format string, args ...any) {
	t.Helper()
	switch {
	case t.Failed():
	case right:
		t.Errorf("%s no longer shows its bug: make it an ordinary test, and take its row out of docs/known-issues.md", t.Name())
	default:
		t.Logf("KNOWN ISSUE %s: %s", t.Name(), fmt.Sprintf(format, args...))
	}
}
