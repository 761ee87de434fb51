package cli

import (
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"regioncheck/internal/base/buffers"
	"regioncheck/internal/base/confine"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
)

// gcPercent lets each role's heap grow further between collections than Go's 100 would. The live
// heaps are small beside the rate of garbage.
var gcPercent = map[identity.Role]int{identity.Verifier: 400, identity.Coordinator: 400, identity.Ledger: 200}

// nodeCommand returns the command that runs a node, with the flags that all roles share.
func nodeCommand(role identity.Role, config *node.Config, command *cobra.Command) *cobra.Command {
	config.Role = role
	command.Use, command.Args = string(role)+" --credentials DIR", cobra.NoArgs
	command.Long += "\n\nIt logs JSON to standard error. SIGTERM or Ctrl-C stops it gracefully."
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if code, ran := confine.RunAsInit(); ran {
			return &exitError{code: code}
		}
		switch {
		case os.Getenv("GOGC") != "":
		case role == identity.Verifier: // At a peak its heap is mostly spent passes.
			buffers.PaceByScanning(gcPercent[role])
		default:
			debug.SetGCPercent(gcPercent[role])
		}
		log, flush := serviceLog(cmd, config.LogLevel)
		defer flush()
		slog.SetDefault(log)
		config.OwnsProcess = true
		return node.Run(cmd.Context(), *config)
	}
	flags := command.Flags()
	flags.StringVar(&config.Credentials, "credentials", "", "folder from init or join; the node renews the keys in it")
	flags.StringVar(&config.Listen, "listen", "", "address to listen on; default: the port of its enrolled address")
	flags.StringVar(&config.ListenOps, "listen-ops", "", "address for /metrics, /healthz and /readyz: HTTP on loopback, HTTPS elsewhere")
	flags.TextVar(&config.SourceIP, "source-ip", netip.Addr{}, "`address` that its connections come from")
	flags.TextVar(&config.LogLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	flags.StringVar(&config.Data, "data", "", "folder for the ledger; only a replica keeps data")
	needFlags(command, "credentials")
	return command
}

func workerCommand() *cobra.Command {
	var level slog.Level
	command := &cobra.Command{
		Use:     node.WorkerCommand,
		Short:   "Serve reads and changes for the coordinator that runs this",
		Example: "  regioncheck " + node.WorkerCommand,
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// A terminal and systemd signal both processes, and the worker must serve for as long as its coordinator does.
			signal.Ignore(os.Interrupt, syscall.SIGTERM)
			log, flush := serviceLog(cmd, level)
			defer flush()
			slog.SetDefault(log)
			return node.RunWorker(cmd.InOrStdin(), cmd.OutOrStdout(), log)
		},
	}
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	return command
}

func addPublicCertificateFlags(command *cobra.Command, config *node.Config) {
	command.Flags().StringVar(&config.TLSCert, "tls-cert", "", "PEM certificate chain to show clients in place of the cluster's own")
	command.Flags().StringVar(&config.TLSKey, "tls-key", "", "PEM private key of --tls-cert")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

func verifierCommand() *cobra.Command {
	config := new(node.Config)
	command := nodeCommand(identity.Verifier, config, &cobra.Command{
		Short:   "Run a verifier",
		Long:    "Run a verifier, which times provers and signs what it measured. It needs Linux.",
		Example: "  regioncheck verifier --credentials /var/lib/regioncheck-verifier --listen-ops 127.0.0.1:9403",
	})
	command.Flags().StringArrayVar(&config.OtherCells, "other-cell", nil, "its credentials `folder` in another cell that it serves; may be repeated; needs --listen")
	command.Flags().StringVar(&config.ListenWebSocket, "listen-websocket", "", "address for browsers; default: the port of its enrolled URL")
	command.Flags().BoolVar(&config.VouchForHost, "vouch-for-host", false, "use packet stamps without inspect-host, on your word that this host has no IPsec, nfqueue or eBPF on tcx")
	addPublicCertificateFlags(command, config)
	return command
}

func coordinatorCommand() *cobra.Command {
	config := new(node.Config)
	command := nodeCommand(identity.Coordinator, config, &cobra.Command{
		Short:   "Run a coordinator",
		Long:    "Run a coordinator, which serves the API: it issues challenges and judges reports.",
		Example: "  regioncheck coordinator --credentials /var/lib/regioncheck-coordinator --listen-ops 127.0.0.1:9402",
	})
	command.Flags().StringVar(&config.ListenNodes, "listen-nodes", "", "address for verifiers' heartbeats; default: the port of its node_address")
	command.Flags().DurationVar(&config.MaxNotice, "max-notice", node.DefaultMaxNotice, "the longest that it serves on after SIGTERM, for load balancers to notice; allow it 5s more to stop")
	command.Flags().StringVar(&config.PublicURL, "public-url", "", "URL at which agents reach the service, such as a load balancer's; its failures count as outages")
	command.Flags().BoolVar(&config.WithoutWitness, "without-witness", false, "serve though no verifier or coordinator can show that the ledger is current")
	addPublicCertificateFlags(command, config)
	return command
}

func ledgerCommand() *cobra.Command {
	config := new(node.Config)
	command := nodeCommand(identity.Ledger, config, &cobra.Command{
		Short:   "Run a replica of the ledger",
		Long:    "Run a replica of the ledger, which stores verdicts and the catalog.",
		Example: "  regioncheck ledger --credentials /var/lib/regioncheck-ledger --data /var/lib/regioncheck-data",
	})
	command.Flags().StringVar(&config.Window, "window", humanize.IBytes(store.DefaultWindow), "`size` of the recent log that is kept unpacked; the same on every replica")
	command.Flags().StringVar(&config.Archive, "archive", "", "move packs to the S3 bucket at this `URL`, https://HOST/BUCKET[/PREFIX], with the key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from REGIONCHECK_ARCHIVE_KEY_COMMAND")
	needFlags(command, "data")
	return command
}
