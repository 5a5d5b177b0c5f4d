// Package apcmd is the command that runs an access point.
package apcmd

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/thrift"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/cli/wificheck"
	"velmora.example/roadside.git/internal/model/activity"
	"velmora.example/roadside.git/internal/offer/announce"
	"velmora.example/roadside.git/internal/offer/ap"
	"velmora.example/roadside.git/internal/offer/serve"
)

// apRuntime has cores for many times any radio, and each further one costs memory. The heap is mostly an
// index, and the box is small.
var apRuntime = thrift.Config{Cores: 4, Garbage: 4 << 20}

// Command is "roadside ap", and the whole of roadside-ap.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ap",
		Short: "Run an access point",
		Long: `Run an access point: store its share of the placement, serve tablets, and relay for them.

The first start needs --trust and a one-time --token (or $ROADSIDE_TOKEN) from "roadside aps add".
The credential that it gets is kept in the folder. A new token at a later start replaces it.`,
		Example: "  roadside-ap --dir /var/lib/roadside-ap --origin o1,o2,o3 --trust bundle.pem --token TOKEN",
		Args:    cobra.NoArgs,
	}
	var cfg ap.Config
	var enrolment ap.Enrolment
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "the access point's own folder")
	flags.StringSliceVar(&cfg.Origins, "origin", nil, "the origin nodes, as host or host:port")
	flags.StringVar(&cfg.Address, "advertise", "", "host:port at which peers reach it (default: the address that the origin sees)")
	flags.StringVar(&enrolment.Path, "credential", "", "its credential's file (default DIR/ap.pem)")
	flags.StringVar(&enrolment.BundlePath, "trust", "", "the cluster's public trust file, for the first start")
	token := flags.String("token", "", "one-time enrolment token; a new one replaces the credential")
	listen := flags.String("listen", ":7410", "address for tablets and peers")
	storage := flags.Float64("storage-gb", 200, "most chunk bytes to store")
	backhaul := flags.Float64("backhaul-mbps", 20, "the backhaul's rate each way; a slower one is measured")
	radio := flags.Float64("radio-ap-mbps", 150, "first guess at what the radio sends to all tablets together; the real rate is measured")
	link := flags.Float64("radio-link-mbps", 60, "first guess at what one tablet gets; the real rate is measured")
	radioRTT := flags.Duration("radio-rtt", 10*time.Millisecond, "round trip to a tablet")
	backhaulRTT := flags.Duration("backhaul-rtt", 30*time.Millisecond, "round trip to the origin")
	licenceServer := flags.String("licence-server", "", "the one `URL` to which tablets' requests for DRM licences are passed")
	var records program.Records
	records.AddFlags(cmd)
	cmd.AddCommand(wificheck.Site())
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cobra.CheckErr(cmd.MarkFlagRequired("origin"))

	start := func(ctx context.Context) error {
		const mbps = 1e6 / 8
		cfg.History = records.History
		cfg.LogLevel = &program.LogLevel
		cfg.Quota = int64(*storage * 1e9)
		cfg.Links = serve.Config{
			MeasuresStreams: true,
			RadioRate:       *radio * mbps, LinkRate: *link * mbps, BackhaulRate: *backhaul * mbps,
			RadioRTT: radioRTT.Seconds(), BackhaulRTT: backhaulRTT.Seconds(),
		}
		enrolment.Path = cmp.Or(enrolment.Path, filepath.Join(cfg.Dir, "ap.pem"))
		enrolment.Origins, enrolment.Token = cfg.Origins, trust.Token(cmp.Or(*token, os.Getenv("ROADSIDE_TOKEN")))
		apRuntime.Start(ctx)
		err := durable.MakeDirUnsynced(cfg.Dir)
		if err != nil {
			return err
		}
		cfg.LicenceServer, err = licence.NewServer(*licenceServer, nil)
		if err != nil {
			return err
		}
		// Listening comes first, so that a wrong address does not use up the token.
		cfg.Listener, err = wire.Listen(ctx, *listen)
		if err != nil {
			return err
		}
		defer cfg.Listener.Close()
		cfg.Address = cmp.Or(cfg.Address, cfg.Listener.Addr().String())
		announcing, stop := context.WithCancel(ctx)
		defer stop()
		go announce.Run(announcing, cfg.Listener.Addr())
		return enrolment.Run(ctx, func(ctx context.Context, credential *trust.Credential) error {
			return run(ctx, &cfg, credential, records.Activity)
		})
	}
	cmd.RunE = records.Around(func(cmd *cobra.Command) error { return program.OnItsDisk(cmd.Context(), cfg.Dir, start) })
	return cmd
}

// run runs the access point under one credential. The run under an earlier one has closed the listener.
func run(ctx context.Context, cfg *ap.Config, credential *trust.Credential, log *activity.Writer) (err error) {
	if cfg.Credential != nil {
		cfg.Listener, err = wire.Listen(ctx, cfg.Listener.Addr().String())
		if err != nil {
			return err
		}
		defer cfg.Listener.Close()
	}
	cfg.Credential = credential
	if log != nil {
		return runLogged(ctx, *cfg, log)
	}
	daemon, err := ap.New(*cfg)
	if err != nil {
		return err
	}
	return daemon.Run(ctx)
}
