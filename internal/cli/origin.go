package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/memory"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/model/history"
)

// storageFlags say where an origin node keeps things, and with which keys.
type storageFlags struct {
	dir, keys string
	s3        s3.Config
}

func (f *storageFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "data", "origin-data", "the node's `folder`")
	flags.StringVar(&f.keys, "keys", filepath.Join(keysDir, trust.AuthorityFile), "the origin's key `file`, from roadside init")
	flags.StringVar(&f.s3.URL, "s3", "", "keep objects at this `URL`, https://host/bucket[/prefix], with $AWS_ACCESS_KEY_ID, $AWS_SECRET_ACCESS_KEY and any $AWS_SESSION_TOKEN")
	flags.StringVar(&f.s3.Region, "s3-region", os.Getenv("AWS_REGION"), "the bucket's region ($AWS_REGION; default: ask the server)")
}

func (f *storageFlags) load() (origin.Storage, *trust.Authority, error) {
	storage := origin.Storage{Dir: f.dir}
	if f.s3.URL != "" {
		f.s3.AccessKey, f.s3.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		f.s3.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
		storage.S3 = &f.s3
	}
	authority, err := trust.LoadAuthority(f.keys)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w (roadside init makes it)", err)
	}
	return storage, authority, err
}

// etcdFlags name an outside etcd.
type etcdFlags struct {
	urls []string
	tls  transport.TLSInfo
}

func (f *etcdFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.urls, "etcd", nil, "use the outside etcd at these `URLs`, in place of an embedded one")
	flags.StringVar(&f.tls.TrustedCAFile, "etcd-ca", "", "the outside etcd's CA certificate `file`")
	flags.StringVar(&f.tls.CertFile, "etcd-cert", "", "the client certificate `file` for the outside etcd")
	flags.StringVar(&f.tls.KeyFile, "etcd-key", "", "the client key `file` for the outside etcd")
}

// load gives nil if there is none.
func (f *etcdFlags) load() (config *clientv3.Config, err error) {
	if len(f.urls) == 0 {
		return nil, nil
	}
	config = &clientv3.Config{Endpoints: f.urls}
	if !strings.HasPrefix(f.urls[0], "http://") {
		if config.TLS, err = f.tls.ClientConfig(); err != nil {
			return nil, fmt.Errorf("the outside etcd's TLS files: %w", err)
		}
	}
	return config, nil
}

// originFlags are the settings of one node.
type originFlags struct {
	generation string
	storageFlags
	config    origin.Config
	fleet     fleetFlags
	scrubMB   float64
	memoryGiB float64
	cacheGB   float64
	history   string
	etcd      etcdFlags
}

func originCommand() *cobra.Command {
	var f originFlags
	var trial int
	cmd := &cobra.Command{
		Use:   "origin",
		Short: "Run an origin node",
		Long: "Run an origin node, which keeps the titles and placements.\n\n" +
			"A node with an empty, rolled-back or damaged disk catches up from its peers by itself.",
		Example: "  roadside origin                                      one node\n" +
			"  roadside origin --trial 3                            three on this machine, on ports 7400 to 7402\n" +
			"  roadside origin --peers o1.net,o2.net,o3.net --node 2   the second of three machines",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if trial != 0 {
				return runTrial(cmd, &f, trial)
			}
			return f.run(cmd)
		},
	}
	f.add(cmd)
	f.fleet.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.config.Listen, "listen", "", "the `address` to listen on (default: this node's port in --peers, or :7400)")
	flags.StringSliceVar(&f.config.Peers, "peers", nil, "the `addresses` of all 3 or 5 nodes, in the same order on each")
	flags.IntVar(&f.config.Number, "node", 0, "this node's place in --peers, from 1")
	flags.StringVar(&f.config.ServeOnly, "serve-only", "", "only serve, with no vote; devices reach this node at this `address`")
	flags.Float64Var(&f.cacheGB, "cache-gb", origin.DefaultCacheBytes/1e9, "with --serve-only: GB of chunks to keep")
	flags.IntVar(&trial, "trial", 0, "start this many nodes on this machine, each a process with a folder under --data")
	flags.StringSliceVar(&f.config.Hosts, "host", nil, "further `names` for the node's certificate, for browsers and Prometheus")
	flags.Func("trust-disk", "start without absent peers: you know that they are stopped, and that this disk has not been rolled back. "+
		"It holds once, and again with each new `date`", f.trustDisk)
	flags.Lookup("trust-disk").NoOptDefVal = "true"
	flags.StringVar(&f.generation, "vm-generation", "", "a `file` that changes when this machine is put back to a snapshot")
	flags.BoolVar(&f.config.OpenCatalogue, "open-catalogue", false, "let anyone watch, with no tablet's credential, here and at the access points")
	flags.DurationVar(&f.config.LongestLease, "longest-lease", 0, "the most that roadside lease may set, and what changes wait for after a restore (default: no leases)")
	flags.Float64Var(&f.config.RequestsPerSecond, "request-rate", origin.DefaultRequestsPerSecond, "requests a second allowed to each client")
	flags.Float64Var(&f.memoryGiB, "request-memory", wire.DefaultMemory>>30, "GiB that open requests may hold")
	flags.Float64Var(&f.scrubMB, "scrub-rate", 0, "MB a second at which stored objects are checked (default: 50, or enough to be through in 3 days)")
	program.MayBeThousands(flags, "cache-gb", "request-rate", "scrub-rate")
	flags.DurationVar(&f.config.ScrubPause, "scrub-pause", origin.DefaultScrubPause, "time between two checks of the whole store")
	flags.DurationVar(&f.config.KeepReceipts, "keep-receipts", origin.DefaultKeepReceipts, "time for which a repeated command is not carried out again; each takes 500 bytes of etcd")
	flags.StringVar(&f.history, "history", "", "append events for roadside check to this `file`")
	f.etcd.add(cmd)
	return cmd
}

// trustDisk takes a date, or true or false. A word such as "no" must not pass for a date.
func (f *originFlags) trustDisk(value string) error {
	given, err := strconv.ParseBool(value)
	if err == nil {
		f.config.TrustDisk, f.config.TrustWord = given, ""
		return nil
	}
	if !strings.ContainsAny(value, "0123456789") {
		return errors.New("give it alone, or with the date or time, as in --trust-disk=2027-01-08T12:30")
	}
	f.config.TrustDisk, f.config.TrustWord = true, value
	return nil
}

func (f *originFlags) run(cmd *cobra.Command) (err error) {
	config := f.config
	config.RequestMemory = int64(f.memoryGiB * (1 << 30))
	config.CacheBytes = int64(f.cacheGB * 1e9)
	config.ScrubBytesPerSecond = f.scrubMB * 1e6
	if config.Storage, config.Authority, err = f.load(); err != nil {
		return err
	}
	if config.Etcd, err = f.etcd.load(); err != nil {
		return err
	}
	if f.generation != "" {
		config.Clocks, err = member.WithGeneration(member.MachineClocks(), f.generation)
		if err != nil {
			return fmt.Errorf("--vm-generation: %w", err)
		}
	}
	if f.history != "" {
		writer, openErr := history.Append(f.history)
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, writer.Close()) }()
		config.History = writer.Record
	}
	if config.Mount, err = f.fleet.mount(config.History); err != nil {
		return err
	}
	config.Memory = memory.OfProcess()
	config.Memory.TellCollector()
	go memory.TrimGarbage(cmd.Context())
	return program.OnAnyDisk(cmd.Context(), f.dir, func(ctx context.Context, absent error) error {
		if config.AbsentDisk = absent; absent != nil && config.Etcd != nil { // Any node of an outside etcd may take new titles.
			return absent
		}
		node, err := origin.New(ctx, config)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "listening on", node.Addr())
		return node.Run(ctx)
	})
}
