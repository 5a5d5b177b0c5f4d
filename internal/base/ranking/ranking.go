// Package ranking orders things by a value, without moving them.
package ranking

import (
	"cmp"
	"slices"
)

// Of gives the indexes of the values, that of the largest first. Equal values keep their order.
func Of[T cmp.Ordered](values []T) []int {
	return By(len(values), func(i int) T { return values[i] })
}

// By is Of for the n values that a function gives.
func By[T cmp.Ordered](n int, value func(i int) T) []int {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(value(b), value(a)) })
	return order
}
