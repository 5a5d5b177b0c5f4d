package ap

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/serve"
)

// Config describes an access point. The fields from Dial on are optional.
type Config struct {
	// Dir is its own folder.
	Dir        string
	Credential *trust.Credential
	// Origins has the address of each origin node.
	Origins []string
	// Listener takes tablets' and peers' connections, and Address is where peers reach it.
	Listener net.Listener
	Address  string
	// Quota is the most bytes of chunks that it stores.
	Quota int64
	// Links gives the rates and round trips. Its SpareRoom is ignored.
	Links serve.Config
	// LicenceServer gets tablets' requests for DRM licences. It may be nil.
	LicenceServer *licence.Server

	// Dial and WrapTransport apply to all that it sends, and WrapHandler to all that it serves.
	Dial          wire.DialFunc
	WrapTransport func(http.RoundTripper) http.RoundTripper
	WrapHandler   func(http.Handler) http.Handler
	// RadioBusy is for a WrapHandler that stands in for the radio. It gives all the time for which that has had
	// bytes to carry to a tablet's address, as the kernel otherwise does.
	RadioBusy func(tablet string) time.Duration
	// PromptBlobs leaves even large blobs unpaced, for drills whose rates are scaled down with their chunks.
	PromptBlobs bool
	// Preloading reports whether to fill from the origin alone. A drill does before its time 0, when
	// handshakes with hundreds of peers would cost more than the small chunks that they bring.
	Preloading func() bool
	// Disk takes the place of the store's folder.
	Disk    disk.FS
	History history.Sink
	// OnTransfer hears of each chunk that came over the backhaul, whole or in part. One that took over 10 s
	// is told in several parts.
	OnTransfer func(Transfer)
	// OnOffers is called when Daemon.Offered may have changed. It must not block or call the daemon.
	OnOffers func()
	Log      *slog.Logger
	// LogLevel, if set, follows the central setting.
	LogLevel *slog.LevelVar
}

// Transfer is chunk bytes that came over the backhaul.
type Transfer struct {
	// Fill is true for a placed copy, and false for a pull for viewers.
	Fill  bool
	Chunk chunk.ID
	// From is a peer's index, or holder.Origin.
	From        int32
	First, Last time.Time
	Bytes       int64
}

func (c *Config) check() error {
	if c.Credential.Role != trust.RoleAP {
		return fmt.Errorf("the credential of %s is not an access point's", c.Credential.Subject())
	}
	if len(c.Origins) == 0 {
		return errors.New("no origin address is set")
	}
	for _, rate := range []float64{c.Links.RadioRate, c.Links.LinkRate, c.Links.BackhaulRate} {
		if !(rate > 0) || math.IsInf(rate, 0) {
			return errors.New("the radio's, one tablet's and the backhaul's rates must all be above 0")
		}
	}
	return nil
}
