package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"zoneproof/internal/cpu"
	"zoneproof/internal/door"
	"zoneproof/internal/frontdoor"
	"zoneproof/internal/observe"
	"zoneproof/internal/provision"
	"zoneproof/internal/socket"
	"zoneproof/internal/sysmon"
	"zoneproof/internal/topology"
)

func doorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "door",
		Short: "Run a door, which keeps an application's connections open when a router is lost",
		Long: `Run a door beside an application, until SIGTERM. The application connects to it in place of a router.
It moves each session to another router when its own is lost, slow or stopping.`,
		Example: "  zoneproof door init --dir cluster --out door\n  zoneproof door --config door --zone a",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	dir := flags.String("config", "", "the door's `folder`, written by door init (required)")
	zone := flags.String("zone", "", "the application's `zone`, whose routers are preferred (default: none)")
	listen := flags.String("listen", frontdoor.DefaultAddress, "`address` for clients")
	metrics := flags.String("metrics", "127.0.0.1:8431", "`IP:PORT` for /metrics, /healthz and /readyz, or off")
	links := flags.Int("links", door.DefaultLinksPerZone, "how many routers of each zone it uses")
	requireFlags(cmd, "config")
	cmd.RunE = func(*cobra.Command, []string) error {
		metricsAddress, err := netip.ParseAddrPort(*metrics)
		switch {
		case err != nil && *metrics != "off":
			return fmt.Errorf("--metrics is %q: use IP:PORT, or off", *metrics)
		case *links < 1 || *links > 256:
			return fmt.Errorf("--links is %d: use 1 to 256", *links)
		}
		config, err := door.Load(*dir, *zone, slog.Default())
		if err != nil {
			return err
		}
		listener, err := socket.Listen(*listen, false)
		if err != nil {
			return err
		}
		config.LinksPerZone = *links
		d := door.New(config)
		if metricsAddress.IsValid() {
			go observe.Listener{Name: "metrics", Address: metricsAddress, Log: config.Log}.Serve(cmd.Context(), observe.Handler(d.Metrics()))
		}
		go cpu.FitThreads(cmd.Context())
		go sysmon.Calm(cmd.Context())
		config.Log.Info("serving clients", "address", listener.Addr())
		d.Serve(cmd.Context(), listener)
		return nil
	}
	cmd.AddCommand(doorInitCommand())
	return cmd
}

func doorInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Write the folder of one door",
		Long: `Write the folder of one door: the cluster's topology, and a certificate that the door shows to its clients.
That certificate gives no access to the cluster. Write a folder for each door, so that each has a key of its own.`,
		Example: "  zoneproof door init --dir cluster --out door",
		Args:    cobra.NoArgs,
	}
	dir := cmd.Flags().String("dir", "", "the cluster's `folder`, written by init (required)")
	authority := cmd.Flags().String("authority", "", "the `folder` of the key that signs, if that is to replace the one in --dir")
	out := cmd.Flags().String("out", "", "new `folder` to write (required)")
	hosts := cmd.Flags().StringSlice("hosts", nil, "`names` or addresses by which clients on other machines reach the door")
	requireFlags(cmd, "dir", "out")
	cmd.RunE = func(*cobra.Command, []string) error {
		if _, err := os.Lstat(*out); !errors.Is(err, fs.ErrNotExist) || *out == "" {
			return fmt.Errorf("--out is %q: name a folder that does not exist yet", *out)
		}
		t, err := topology.Read(filepath.Join(*dir, topology.File))
		if err != nil {
			return err
		}
		return provision.WriteDoor(cmp.Or(*authority, filepath.Join(*dir, provision.AuthorityDir)), *out, t, *hosts...)
	}
	return cmd
}
