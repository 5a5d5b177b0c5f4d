package originapi

import (
	"testing"
	"testing/synctest"
	"time"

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

func TestCallsGoBackToANodeThatOnlyServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{URLs: []string{"https://o1:7400"}}
		for c.servers.number = 1; ; c.servers.number++ {
			c.Learn(nil)
			if c.Learn([]string{"s1"}); c.preferred.Load() == 1 {
				break
			}
		}
		absence := func(hear func()) time.Duration {
			c.passOver(1)
			left := time.Now()
			for hear(); c.preferred.Load() != 1 && time.Since(left) < time.Hour; hear() {
				time.Sleep(time.Second)
			}
			return time.Since(left)
		}
		require.Equal(t, 20*time.Second, absence(c.Confirm))
		require.Equal(t, 40*time.Second, absence(func() { c.Learn([]string{"s1"}) }), "it has failed again")
		time.Sleep(time.Minute)
		require.Equal(t, 20*time.Second, absence(c.Confirm), "it has served for a while")
		require.Equal(t, time.Hour, absence(func() { c.Learn(nil) }), "it has stopped")
	})
}
