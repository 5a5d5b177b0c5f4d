// Package tabletcmd is the command that runs a tablet.
package tabletcmd

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/numeral"
	"velmora.example/roadside.git/internal/base/thrift"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/cli/wificheck"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/play/cabin"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/tablet"
)

// tabletRuntime leaves the other cores to the player, and has room for the garbage of some chunks.
var tabletRuntime = thrift.Config{Cores: 2, Garbage: 32 << 20}

type tabletFlags struct {
	portFlags
	bundle, gateway, spool, physics   string
	origins, allowOrigins             []string
	wifi, cellular                    string
	vehicle, line, group, cellularCap string
	licenceServer, screen             string
	translations                      []string
	ageLimit                          int
	gigabytes                         float64
	records                           program.Records
}

// Command is "roadside tablet", and the whole of roadside-tablet.
func Command() *cobra.Command {
	var f tabletFlags
	cmd := &cobra.Command{
		Use:   "tablet --bundle FILE --gateway HOST:PORT [--origin HOST]...",
		Short: "Serve titles from the roadside to an HLS player on this machine",
		Long: `Tablet is a local HLS server. Open http://127.0.0.1:7480/ in a browser, or point any player at

  http://127.0.0.1:7480/titles/NAME/index.m3u8

It reads ahead from whichever access point answers at the gateway address, and verifies every chunk.
With --origin it falls back to cellular; without, it uses the roadside alone.

On a vehicle's network (--listen, --https), each passenger gets a seat of their own. See docs/vehicle.md.`,
		Args: cobra.NoArgs,
		RunE: f.records.Around(f.run),
	}
	flags := cmd.Flags()
	f.addPorts(cmd)
	flags.StringSliceVar(&f.allowOrigins, "allow-origin", nil, "a web `origin`, such as https://films.example, whose pages may use the tablet")
	flags.StringVar(&f.bundle, "bundle", "", `the bundle.pem that "roadside init" wrote, with tablet.pem beside it; or a tablet's own credential`)
	flags.StringVar(&f.gateway, "gateway", "", "`HOST:PORT` that is answered by the access point that the Wi-Fi has joined")
	flags.StringSliceVar(&f.origins, "origin", nil, "origin nodes, as reached over cellular")
	flags.StringVar(&f.wifi, "wifi-interface", "", "network `interface` for the gateway (default: as the machine routes it)")
	flags.StringVar(&f.cellular, "cellular-interface", "", "network `interface` for the origin (default: as the machine routes it)")
	flags.StringVar(&f.spool, "spool", "", "folder to hold chunks in, for this tablet alone (default: roadside/spool-PORT in the user's cache folder)")
	flags.StringVar(&f.physics, "physics", "", "a city.json with the links' rates (default: the reference city's)")
	flags.Float64Var(&f.gigabytes, "tablet-gb", tablet.DefaultPhysics().TabletGB, "most that the tablet holds; overrides --physics")
	flags.StringVar(&f.vehicle, "vehicle", "", "the vehicle's `name`, under which the origin shows what its passengers get")
	flags.StringVar(&f.line, "line", "", "the same for its line (default: the line of the route that it is given)")
	flags.StringVar(&f.cellularCap, "cellular-cap", "", "most cellular data in a calendar month, a `size` such as 5GB (default: no cap)")
	flags.StringVar(&f.licenceServer, "licence-server", "", "the `URL` that is asked for DRM licences over cellular (default: only access points are asked)")
	flags.StringVar(&f.group, "group", "", "follow the central settings of the group with this `name`")
	flags.IntVar(&f.ageLimit, "age-limit", 0, "play only titles that are rated for this `age` or a lower one (default: all, rated or not)")
	flags.StringVar(&f.screen, "screen", "", "fetch no larger picture than fills this `size`, such as 1280x800 (default: what each player says, or any)")
	flags.StringArrayVar(&f.translations, "translation", nil, "a `file` with the page's words in another language; repeatable, and the first is shown first")
	f.records.AddFlags(cmd)
	cmd.AddCommand(wificheck.Tablet())
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("bundle"), cmd.MarkFlagRequired("gateway")))
	return cmd
}

func (f *tabletFlags) config(cmd *cobra.Command, listening net.Addr) (cfg tablet.Config, err error) {
	if _, _, err := net.SplitHostPort(f.gateway); err != nil {
		return cfg, fmt.Errorf("--gateway: %w", err)
	}
	cfg = tablet.Config{Locator: tablet.Gateway{Address: f.gateway, Link: linkOn(f.wifi)}, Origins: f.origins, Spool: f.spool, Physics: tablet.DefaultPhysics()}
	cfg.Cellular = linkOn(f.cellular)
	cfg.Vehicle, cfg.Line, cfg.Group = f.vehicle, f.line, f.group
	cfg.AllowOrigins, cfg.LicenceServer = f.allowOrigins, f.licenceServer
	host, _, _ := net.SplitHostPort(f.listen) // It has been listened on.
	if host != "" && net.ParseIP(host) == nil {
		cfg.AllowOrigins = append(cfg.AllowOrigins, "http://"+f.listen)
	}
	at, _ := netip.ParseAddrPort(listening.String())
	cfg.ServesSeats = f.https != "" || !at.Addr().IsLoopback()
	cfg.Operators, err = parseOperators(f.operators)
	if err != nil {
		return cfg, err
	}
	cfg.CellularCap, err = parseCap(f.cellularCap)
	if err != nil {
		return cfg, err
	}
	if cmd.Flags().Changed("age-limit") {
		cfg.AgeLimit = &f.ageLimit
	}
	if f.screen != "" {
		if cfg.Screen, err = display.ParseSize(f.screen); err != nil {
			return cfg, fmt.Errorf("--screen is %w, not %.40q", err, f.screen)
		}
	}
	for _, path := range f.translations {
		const mostBytes = 1 << 20 // The page's words take a few thousand.
		text, err := durable.ReadFile(path, mostBytes)
		if err != nil {
			return cfg, fmt.Errorf("--translation: %w", err)
		}
		cfg.Translations = append(cfg.Translations, text)
	}
	if f.physics != "" {
		if cfg.Physics, err = scenario.LoadPhysics(f.physics); err != nil {
			return cfg, err
		}
	}
	if cmd.Flags().Changed("tablet-gb") {
		cfg.Physics.TabletGB = f.gigabytes
	}
	if cfg.Spool == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return cfg, fmt.Errorf("give --spool: %w", err)
		}
		_, port, _ := net.SplitHostPort(listening.String())
		cfg.Spool = filepath.Join(cache, "roadside", "spool-"+port)
	}
	cfg.Observer, cfg.History = observer(f.records.Activity), f.records.History
	cfg.Bundle, err = tablet.LoadBundle(f.bundle)
	if err == nil && cfg.Bundle.Anonymous() {
		slog.Warn("there is no tablet.pem beside the bundle, so only an open catalogue will play", "bundle", f.bundle)
	}
	return cfg, err
}

// parseCap gives 0 for no cap.
func parseCap(text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	bytes, err := device.ParseCap(text)
	if err != nil {
		return 0, fmt.Errorf("--cellular-cap is %w, not %q; for no cellular, leave out --origin", err, text)
	}
	err = numeral.Check(text)
	if err != nil {
		return 0, fmt.Errorf("--cellular-cap %w", err)
	}
	return bytes, nil
}

// linkOn only warns of a missing interface, since a modem's may appear after the tablet has started.
func linkOn(name string) tablet.Link {
	if name == "" {
		return tablet.Link{}
	}
	if _, err := net.InterfaceByName(name); err != nil {
		slog.Warn("a link can't be used until its interface appears", "interface", name, "error", err)
	}
	return tablet.OnInterface(name)
}

func (f *tabletFlags) run(cmd *cobra.Command) error {
	tabletRuntime.Start(cmd.Context())
	var open ports
	defer open.leave()
	err := open.open(cmd.Context(), f.portFlags)
	if err != nil {
		return err
	}
	cfg, err := f.config(cmd, open.plain.Addr())
	if err != nil {
		return err
	}
	pin, err := durable.PinFolder(cfg.Spool)
	if err != nil {
		return err
	}
	defer func() { pin.Release(cmd.Context().Err() != nil) }()
	if err := pin.Absent(); err != nil {
		return err
	}
	go func() { _ = pin.Watch(cmd.Context()) }() // A tablet keeps no file open, so a disk that is back needs no restart.
	t, err := tablet.New(cfg)
	if err != nil {
		return err
	}
	open.announce(cmd.OutOrStdout())
	group, ctx := errgroup.WithContext(cmd.Context())
	group.Go(func() error { return t.Run(ctx) })
	open.serve(ctx, group, t, cabin.Uplinks{Gateway: f.gateway, Origins: f.origins, WiFi: f.wifi, Cellular: f.cellular}, cfg.Operators)
	return group.Wait()
}
