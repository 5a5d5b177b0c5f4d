package tabletcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/play/cabin"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/tablet"
)

// portFlags say where the tablet is asked, and by whom.
type portFlags struct {
	listen, https    string
	certificate, key string
	operators        []string
}

func (f *portFlags) addPorts(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7480", "address for players; whoever asks from beyond loopback is a passenger, with a seat of their own")
	flags.StringVar(&f.https, "https", "", "a second `address`, such as :443, that serves passengers alone over HTTPS")
	flags.StringVar(&f.certificate, "certificate", "", "PEM `file` with the certificate and its chain for --https; a renewed one needs no restart")
	flags.StringVar(&f.key, "key", "", "PEM `file` with that certificate's key")
	flags.StringSliceVar(&f.operators, "operator", nil, "an `address` or network, such as 10.9.0.0/24, that --listen trusts as it does loopback")
	cmd.MarkFlagsRequiredTogether("https", "certificate", "key")
}

func parseOperators(texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if address, notOne := netip.ParseAddr(text); notOne == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("--operator is an IP address, or a network such as 10.9.0.0/24, not %q", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

// ports are those that are open. Only plain is never nil.
type ports struct {
	plain, loopback, secure *portkeep.Port
	certificate             *certificate
}

func tcpAddress(p *portkeep.Port) netip.AddrPort {
	address, _ := netip.ParseAddrPort(p.Addr().String()) // A port has one.
	return address
}

// open may have opened some ports when it fails, so leave follows either way.
func (p *ports) open(ctx context.Context, f portFlags) (err error) {
	p.plain, err = portkeep.Listen(ctx, f.listen)
	if err != nil {
		return err
	}
	if at := tcpAddress(p.plain); !at.Addr().IsLoopback() && !at.Addr().IsUnspecified() {
		p.loopback, err = portkeep.Listen(ctx, "127.0.0.1:"+strconv.Itoa(int(at.Port())))
		if err != nil {
			slog.Warn("without loopback, only an --operator can set the route or read the metrics", "error", err)
		}
	}
	if f.https == "" {
		return nil
	}
	p.certificate, err = loadCertificate(f.certificate, f.key)
	if err != nil {
		return err
	}
	p.secure, err = portkeep.Listen(ctx, f.https)
	if errors.Is(err, syscall.EACCES) {
		return fmt.Errorf("--https: a port below 1024 needs CAP_NET_BIND_SERVICE: %w", err)
	}
	if err != nil {
		return fmt.Errorf("--https: %w", err)
	}
	return nil
}

func (p *ports) leave() {
	for _, port := range []*portkeep.Port{p.plain, p.loopback, p.secure} {
		if port != nil {
			port.Leave()
		}
	}
}

func (p *ports) announce(out io.Writer) {
	fmt.Fprintf(out, "Play http://%s%s\n", p.plain.Addr(), tablet.TitlePath("NAME"))
	fmt.Fprintf(out, "The passenger's page is at http://%s/\n", p.plain.Addr())
	if p.secure != nil {
		fmt.Fprintf(out, "Phones find it at https://%s/\n", net.JoinHostPort(p.certificate.host(), strconv.Itoa(int(tcpAddress(p.secure).Port()))))
	}
}

func (p *ports) serve(ctx context.Context, group *errgroup.Group, t *tablet.Tablet, uplinks cabin.Uplinks, operators []netip.Prefix) {
	limits := wire.PlayerLimits()
	if !tcpAddress(p.plain).Addr().IsLoopback() {
		limits = wire.PassengerLimits()
	}
	group.Go(func() error { return limits.Serve(ctx, uplinks.Listener(p.plain, operators), nil, t.Handler()) })
	if p.loopback != nil {
		group.Go(func() error { return wire.PlayerLimits().Serve(ctx, p.loopback, nil, t.Handler()) })
	}
	if p.secure != nil {
		go p.certificate.follow(ctx)
		group.Go(func() error {
			return wire.PassengerLimits().Serve(ctx, uplinks.Listener(p.secure, nil), p.certificate.config(), t.PassengerHandler())
		})
	}
}
