package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/display"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --dir DIR",
		Short: "Write a new cluster's configuration and keys",
		Args:  cobra.NoArgs,
	}
	flags := addInitFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := flags.create(cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if flags.json {
			return display.NodesJSON(out, config)
		}
		if err := display.Nodes(out, config); err != nil {
			return err
		}
		fmt.Fprintf(out, "\nThe index has %s.\n", display.Shape(config))
		flags.sayNeeds(out, config)
		fmt.Fprintf(out, "The admin key is in %s.\n", cluster.AdminKeyFile(flags.dir))
		if flags.hosts != "" {
			fmt.Fprintf(out, "Copy the directory to each host, or just what one needs:\n  %s\n",
				display.Command(os.Args[0], "bundle", "--dir", flags.dir, "--host", "HOST", "--out", "OUT"))
		}
		fmt.Fprintf(out, "Start the nodes of a host with:\n  %s\n", display.Command(os.Args[0], "up", "--dir", flags.dir))
		return nil
	}
	return cmd
}

// sayNeeds says what the corpus will need of each index node, if its size was given.
func (f *initFlags) sayNeeds(out io.Writer, config *cluster.Config) {
	if f.options.Chunks == 0 {
		return
	}
	corpus, shards := f.options.Corpus(), len(config.Shards())
	needs, unit := corpus.Needs(), float64(shards<<30)
	fmt.Fprintf(out, "Each index node will need about %.1f GiB of memory and %.1f GiB of disk.\n",
		float64(needs.Memory)/unit, float64(needs.Disk)/unit)
	fmt.Fprintf(out, "Each gateway will need about %.1f GiB for its mirror.\n", float64(corpus.MirrorBytes())/(1<<30))
	if shards > cluster.MostAdvisedShards {
		fmt.Fprintf(out, "Every search visits all %d shards. With --index-memory %d there would be %d at most, and a search would cost less.\n",
			shards, corpus.MemoryFor(cluster.MostAdvisedShards), cluster.MostAdvisedShards)
	}
}

// initFlags are shared by init and up.
type initFlags struct {
	dir, hosts string
	json       bool
	options    cluster.Options
	// shape has the flags that mean something only for a new cluster.
	shape *pflag.FlagSet
}

func addInitFlags(cmd *cobra.Command) *initFlags {
	f := &initFlags{shape: pflag.NewFlagSet("shape", pflag.ContinueOnError)}
	dirFlag(cmd, &f.dir)
	cmd.Flags().BoolVar(&f.json, "json", false, "print the admin key and the nodes as JSON")
	f.shape.IntVar(&f.options.Shards, "shards", cluster.DefaultShards,
		"shards of the index; with --hosts, as many as the index lines can give voters")
	f.shape.IntVar(&f.options.Replicas, "replicas", cluster.DefaultReplicas,
		"voters of each shard, which make its content durable; with --hosts, this also sets a shard's size")
	f.shape.IntVar(&f.options.Copies, "copies", 0, "serving copies of each shard, beside its voters")
	f.shape.IntVar(&f.options.Chunks, "chunks", 0,
		"with --hosts: make the fewest shards that hold this many chunks, and serving copies of the other index nodes")
	f.shape.IntVar(&f.options.Documents, "documents", 0,
		"with --chunks: how many documents they are in, since short ones take more memory (default: one for 14 chunks)")
	f.shape.IntVar(&f.options.ChunkSize, "chunk-size", cluster.DefaultChunkSize,
		"with --chunks: the text of a usual chunk, in `bytes`")
	f.shape.IntVar(&f.options.IndexMemory, "index-memory", cluster.DefaultIndexMemory,
		"with --chunks: the memory of each index node, in `GiB`")
	f.shape.IntVar(&f.options.StoreReplicas, "store-replicas", cluster.DefaultStoreReplicas, "replicas of each store; five are advised in production")
	f.shape.IntVar(&f.options.Gateways, "gateways", cluster.DefaultGateways, "gateways")
	f.shape.IntVar(&f.options.BasePort, "base-port", cluster.DefaultBasePort, "the first port on each host")
	f.shape.StringVar(&f.hosts, "hosts", "", "a `FILE` with a line \"ROLE HOST [ZONE]\" for each node and spare, which sets the counts")
	acceptRiskFlag(f.shape, &f.options.AcceptRisk)
	f.shape.BoolVar(&f.options.TLS, "tls", false, "make gateways speak TLS on loopback too")
	f.shape.StringArrayVar(&f.options.Balancers, "load-balancer", nil,
		"a DNS `NAME` or IP address for the load balancer's certificate, which picket bundle makes; may be repeated, and implies --tls")
	f.shape.DurationVar(&f.options.Settings.KeepSuperseded, "keep-superseded", 0, "how long auditors can read a replaced version")
	f.shape.DurationVar(&f.options.Settings.HistoryKeep, "history-keep", cluster.DefaultHistoryKeep, "how long the stores keep their history for audits")
	repairAfterFlag(f.shape, &f.options.RepairAfter)
	addEmbeddingFlags(f.shape, &f.options.Settings.Embedding)
	f.shape.Func("trail-sync", "", checkTrailSync)
	_ = f.shape.MarkHidden("trail-sync") // it has just been defined
	cmd.Flags().AddFlagSet(f.shape)
	return f
}

// checkTrailSync keeps working the scripts that name the only way in which the trail is synced.
func checkTrailSync(when string) error {
	if when != "before-response" {
		return errors.New("the audit trail is always synced before the response: leave this flag out")
	}
	return nil
}

// resolve returns the options that the flags ask for.
func (f *initFlags) resolve() (options cluster.Options, err error) {
	options = f.options
	for name, count := range map[string]*int{
		"shards": &options.Shards, "replicas": &options.Replicas, "store-replicas": &options.StoreReplicas,
		"gateways": &options.Gateways, "base-port": &options.BasePort, "index-memory": &options.IndexMemory,
		"chunk-size": &options.ChunkSize,
	} {
		if *count < 1 {
			return options, fmt.Errorf("--%s must be at least 1", name)
		}
		if !f.shape.Changed(name) {
			*count = 0 // so that a hosts file can tell what was asked for from a default
		}
	}
	for name, count := range map[string]int{"chunks": options.Chunks, "documents": options.Documents} {
		if f.shape.Changed(name) && count < 1 {
			return options, fmt.Errorf("--%s must be at least 1", name)
		}
	}
	if f.shape.Changed("copies") { // even 0 copies say how large a shard is
		options.Replicas = f.options.Replicas
	}
	if options.Settings.HistoryKeep <= 0 {
		return options, fmt.Errorf("--history-keep must be positive, not %v", options.Settings.HistoryKeep)
	}
	if err := resolveEmbeddingFlags(&options.Settings.Embedding); err != nil {
		return options, err
	}
	if f.hosts != "" {
		options.Hosts, options.Zones, err = cluster.ReadHosts(f.hosts)
	}
	return options, err
}

func (f *initFlags) create(notices io.Writer) (*cluster.Config, error) {
	options, err := f.resolve()
	if err != nil {
		return nil, err
	}
	if e := options.Settings.Embedding; e.Model != "" && !f.shape.Changed("dimensions") {
		fmt.Fprintf(notices, "Vectors of %s will have %d dimensions for the cluster's life, and a service may cut longer ones to fit. "+
			"If the model has more, start again with --dimensions.\n", e.Model, e.Dimensions)
	}
	config, err := cluster.Init(f.dir, options)
	if err == nil {
		sayRisks(notices, config)
	}
	return config, err
}
