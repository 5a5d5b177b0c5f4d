package tablet

import (
	"context"
	"net"
	"testing"
)

func TestAGatewayMayHaveAZone(t *testing.T) {
	w := newWorld(t)
	film, a := w.film(2, 4), w.ap(&fakeAP{})
	wifi := Link{Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, a.address)
	}}
	r := w.rider(func(c *Config) { c.Locator = Gateway{Address: "[fe80::1%wlan0]:7410", Link: wifi} })
	r.play(r.watch(0), film, 0, 2)
}
