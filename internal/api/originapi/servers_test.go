package originapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewNodesTakeAnEvenShareAndMoveNobodyElse(t *testing.T) {
	const numbers = 5000
	c := &Client{URLs: []string{"https://o1:7400", "https://o2:7400", "https://o3:7400"}}
	c.Learn([]string{"s1"})
	var before []string
	for number := range numbers {
		before = append(before, c.Home(number))
	}
	c.Learn([]string{"o1", "s1", "s2"})
	shares := map[string]int{}
	for number, was := range before {
		home := c.Home(number)
		shares[home]++
		require.Contains(t, []string{was, "https://s2:7400"}, home)
	}
	require.Len(t, shares, 5)
	for node, share := range shares {
		require.InEpsilon(t, numbers/5, share, 0.1, node)
	}
	c.Learn(nil)
	require.Equal(t, c.URLs, c.All())
}
