package tablet

import (
	"context"

	"velmora.example/roadside.git/tablet/internal/link"
)

// OnInterface gives a Link whose connections use only the named network interface, whatever the
// machine's default route is. The interface may come and go. It needs Linux.
func OnInterface(name string) Link {
	return Link{Dial: link.DialOn(name)}
}

// Gateway is the Locator of a real vehicle: a fixed address that is answered by whichever access
// point the Wi-Fi has joined.
//
// When the Wi-Fi roams and its carrier stays up, the kernel goes on sending to the last access point's
// hardware address, for half a minute or more. So a Gateway has it ask anew before each connection.
// That needs CAP_NET_ADMIN, on Linux. Without it, the Gateway logs one warning.
//
// A tablet with a Gateway also has wpa_supplicant leave an access point whose daemon doesn't serve, if another is in
// range. It must be allowed to use the interface's socket in /run/wpa_supplicant.
type Gateway struct {
	Address string
	Link    Link
}

// Locate implements Locator.
func (g Gateway) Locate(ctx context.Context, visit func(context.Context, Contact)) {
	roaming := Link{Dial: link.DialRoaming(g.Address, g.Link.Dial), Wrap: g.Link.Wrap}
	visit(ctx, Contact{Address: g.Address, Link: roaming, AP: Unknown})
}
