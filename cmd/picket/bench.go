package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/bench"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
	"larkmoor.example/picket/internal/lab/chaos/faults"
	"larkmoor.example/picket/internal/text/embed"
)

type benchFlags struct {
	corpus    larkmoor.Config
	shape     cluster.Options
	load      bench.LoadOptions
	options   bench.Options
	nodeCores int
	// upgradeFrom is the build that the temporary cluster begins with, if that is an earlier one.
	upgradeFrom string

	dir, binary, data, workload, vectors, protocol, part, jsonFile, timelineFile string
	skipLoad, loadOnly                                                           bool
}

func benchCommand() *cobra.Command {
	b := benchFlags{options: bench.DefaultOptions()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Load a generated insurer, search it under churn, and check every answer",
		Long: `Loads a generated insurer, searches it open loop while permissions and documents
change, checks every answer, and prints latency and recall for each kind of user.
It exits with 1 if any answer broke a promise.

Without --dir it runs a temporary cluster of its own. With --dir it writes its
corpus into that cluster for good, so use one that holds nothing else.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return b.run(cmd) },
	}
	f, o := command.Flags(), &b.options
	f.SortFlags = false
	f.IntVar(&b.corpus.Chunks, "chunks", 100_000, "size of the corpus; the full size is 150000000")
	f.StringVar(&b.workload, "workload", "default",
		"default; claims: 1 KB chunks, 12 metadata fields, a folder for each claim, some searches for 100;\n"+
			"or typed: claims with prose, searched by words as people do")
	f.IntVar(&b.corpus.Claims, "claims", 0, "folders of the claims and typed workloads (default: one for each 150 chunks)")
	f.BoolVar(&b.corpus.Limits, "limits", false, "give 12% of the claims a required group, inherit false or an until, and some users an ended membership")
	f.BoolVar(&b.corpus.Library, "library", false, "open a sixth of the corpus to all staff; one load serves runs with it and without")
	f.StringVar(&b.vectors, "vectors", "clustered", "clustered or uniform")
	f.Uint64Var(&b.corpus.Seed, "seed", 1, "chooses the corpus")

	f.StringVar(&b.dir, "dir", "", "directory of a running cluster, local or remote")
	f.StringVar(&b.binary, "cluster-binary", "", "with --dir: the picket `file` that the cluster runs, if that is another release")
	f.IntVar(&b.shape.Shards, "shards", 2, "shards of the temporary cluster")
	f.IntVar(&b.shape.Replicas, "replicas", 1, "voters of each of its shards")
	f.IntVar(&b.shape.Copies, "copies", 0, "serving copies of each of its shards, beside the voters")
	f.IntVar(&b.shape.StoreReplicas, "store-replicas", 3, "replicas of each of its stores")
	f.IntVar(&b.shape.Gateways, "gateways", 1, "its gateways")
	f.IntVar(&b.shape.Settings.Embedding.Dimensions, "dimensions", embed.DefaultDimensions, "the length of its vectors, from 64 up")
	f.StringVar(&b.data, "data", "", "directory in which it keeps its files (default: the system's temporary one)")

	f.BoolVar(&b.skipLoad, "skip-load", false, "the cluster already holds this corpus")
	f.BoolVar(&o.ExtraLoad, "extra-load", false, "with --skip-load: only search, unchecked, beside another machine's run")
	f.BoolVar(&b.loadOnly, "load-only", false, "load, and stop")
	f.StringVar(&b.part, "part", "0/1", "with --load-only: load part `i/n`, counting i from 0")
	f.IntVar(&b.load.Workers, "load-workers", 8, "writes out at once while loading")

	f.Float64SliceVar(&o.Rates, "rate", o.Rates, "`reads` a second; a list is a ramp, which stops once p99 passes 80 ms")
	f.DurationVar(&o.Duration, "duration", o.Duration, "timed part of each rate")
	f.DurationVar(&o.Warmup, "warmup", o.Warmup, "untimed start of each rate")
	f.StringVar(&o.Op, "op", o.Op, "search; get for GetDocument; or floor for searches that do no work")
	f.StringVar(&o.By, "by", o.By, "what a search sends: vector, text, or both; the typed workload sends text unless told")
	f.IntVar(&o.Limit, "limit", o.Limit, "results for each search")
	f.StringToStringVar(&o.Filter, "filter", nil, "metadata `key=value`: line=marine keeps 20% of documents, year=2020 keeps 5%")
	f.Func("range", "metadata `key=first..last`: year=2020..2023 keeps 20% of documents, and in the claims workload\n"+
		"received=2020-03-01..2020-04-30 keeps 1%; repeat for both", func(text string) error {
		r, err := larkmoor.ParseRange(text)
		o.Ranges = append(o.Ranges, r)
		return err
	})
	f.StringVar(&b.protocol, "protocol", "connect", "connect, grpc or json")
	f.StringVar(&o.Client, "client", o.Client,
		"go, which fails over and regulates itself; or plain, which does neither, behind a balancer that follows /readyz")
	f.Float64Var(&o.PermissionRate, "permission-rate", o.PermissionRate, "permission changes a second")
	f.Float64Var(&o.DocumentRate, "document-rate", o.DocumentRate, "new versions and retractions a second")
	f.Float64Var(&o.FolderRate, "folder-rate", o.FolderRate, "folders made or moved a second, in the claims workload")
	f.StringVar(&o.Event, "event", "", "one of "+strings.Join(bench.Events, ", ")+
		";\nthose of zones, and upgrade, put the temporary cluster in three zones")
	f.DurationVar(&o.EventAt, "event-at", o.EventAt, "when the event happens, after the warm-up")
	f.StringSliceVar(&o.Pause, "pause", nil, "`nodes` of the temporary cluster that stop at the event, such as index-0-0")
	f.DurationVar(&o.PauseFor, "pause-for", o.PauseFor, "how long they stop, the zone fails, or the burst, slow gateway, re-index or leaving lasts")
	f.BoolVar(&o.SpareLeaders, "spare-leaders", false, "the zone that fails has neither store's leader, in place of both")
	f.IntVar(&b.nodeCores, "node-cores", 0, "in three zones: pin each node to its own among the machine's first `n` cores, with taskset")
	f.StringVar(&b.upgradeFrom, "upgrade-from", "", "with --event upgrade: the earlier picket `file` that the cluster begins with")
	f.StringSliceVar(&o.Neighbour, "neighbour", nil,
		"`kinds` of noise that a second key makes meanwhile: "+strings.Join(bench.NoiseKinds(), ", "))
	f.StringSliceVar(&o.Paste, "paste", nil, "`kinds` of costly queries beside typed ones, by the same key: "+strings.Join(bench.PasteKinds, ", "))
	f.BoolVar(&o.Profile, "profile", false, "also report the searches' serial rounds to the index, and where their time went")
	f.BoolVar(&o.SearchBox, "search-box", false,
		"a tenth each of the typed searches have a count and two facets, a sort, a typo, or operators")
	f.BoolVar(&o.Costs, "costs", false, "first meter the cluster idle, with only reads and with only writes, to tell what each costs")
	f.IntVar(&o.RecallSamples, "recall-samples", o.RecallSamples, "answers of each kind of user to compare with exact search")
	f.StringVar(&b.jsonFile, "json", "", "also write the report as JSON to `file`")
	f.StringVar(&b.timelineFile, "timeline", "", "write each second's latency as CSV to `file`")

	f.Lookup("rate").DefValue = "3000"
	command.MarkFlagsMutuallyExclusive("skip-load", "load-only")
	for _, name := range []string{"shards", "replicas", "copies", "store-replicas", "gateways", "dimensions", "data", "pause"} {
		command.MarkFlagsMutuallyExclusive("dir", name)
	}
	return command
}

func (b *benchFlags) validate() error {
	_, err := fmt.Sscanf(b.part+"\n", "%d/%d\n", &b.load.Part, &b.load.Parts)
	switch {
	case err != nil || b.load.Part < 0 || b.load.Part >= b.load.Parts || b.load.Parts > 1000:
		return fmt.Errorf("--part is i/n, with i from 0 to n-1 and n at most 1000, not %q", b.part)
	case b.load.Parts > 1 && !b.loadOnly:
		return errors.New("--part needs --load-only")
	case (b.options.Event == bench.Upgrade) != (b.upgradeFrom != ""):
		return errors.New("--event upgrade and --upgrade-from need each other")
	case b.nodeCores < 0 || b.nodeCores > 0 && !b.options.NeedsZones():
		return errors.New("--node-cores must be positive, and needs an --event in three zones")
	case b.options.NeedsZones() && b.dir != "":
		return fmt.Errorf("--event %s needs the temporary cluster, so leave out --dir", b.options.Event)
	case b.options.ExtraLoad && !b.skipLoad:
		return errors.New("--extra-load needs --skip-load")
	case b.dir == "" && (b.skipLoad || b.loadOnly || b.binary != ""):
		return errors.New("--skip-load, --load-only and --cluster-binary need --dir")
	case min(b.load.Workers, b.shape.Shards, b.shape.Replicas, b.shape.StoreReplicas, b.shape.Gateways) < 1:
		return errors.New("--load-workers, --shards, --replicas, --store-replicas and --gateways are at least 1")
	case !slices.Contains(bench.Protocols, b.protocol):
		return fmt.Errorf("--protocol is one of %v, not %q", bench.Protocols, b.protocol)
	}
	return cmp.Or(b.validateCorpus(), b.options.Validate(), b.options.ValidateFor(b.corpus))
}

func (b *benchFlags) validateCorpus() error {
	switch {
	case b.workload != "default" && b.workload != "claims" && b.workload != "typed":
		return fmt.Errorf("--workload is default, claims or typed, not %q", b.workload)
	case b.workload == "default" && slices.ContainsFunc(b.options.Ranges, func(r larkmoor.Range) bool { return r.Key != "year" }):
		return errors.New("--range received needs --workload claims")
	case b.corpus.Claims != 0 && b.workload == "default":
		return errors.New("--claims needs --workload claims or typed")
	case b.corpus.Claims != 0 && (b.corpus.Claims < larkmoor.MinClaims || b.corpus.Claims > larkmoor.MaxClaims):
		return fmt.Errorf("--claims is from %d to %d", larkmoor.MinClaims, larkmoor.MaxClaims)
	case b.vectors != "clustered" && b.vectors != "uniform":
		return fmt.Errorf("--vectors is clustered or uniform, not %q", b.vectors)
	}
	return nil
}

// dimensions returns the length of the cluster's vectors.
func (b *benchFlags) dimensions() (int, error) {
	settings := b.shape.Settings
	if b.dir != "" {
		config, err := cluster.Load(b.dir)
		if err != nil {
			return 0, err
		}
		settings = config.Settings
	}
	if n := settings.Embedding.Dimensions; n < embed.DefaultDimensions || n > embed.MaxDimensions {
		return 0, fmt.Errorf("the workload needs --dimensions from %d to %d, not %d",
			embed.DefaultDimensions, embed.MaxDimensions, n)
	}
	return settings.Embedding.Dimensions, nil
}

func (b *benchFlags) open(cmd *cobra.Command) (*bench.Cluster, error) {
	if b.options.ExtraLoad {
		return bench.ConnectClient(b.dir, b.protocol)
	}
	if b.dir != "" {
		return bench.Connect(cmd.Context(), b.dir, b.binary, b.protocol)
	}
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if b.options.NeedsZones() {
		shape := faults.Shape{Options: b.shape, UpgradeFrom: b.upgradeFrom, NodeCores: b.nodeCores}
		return bench.StartInZones(cmd.Context(), binary, b.data, shape, b.protocol)
	}
	return bench.StartCluster(cmd.Context(), binary, b.data, b.shape, b.protocol, cmd.ErrOrStderr())
}

func (b *benchFlags) run(cmd *cobra.Command) (err error) {
	if b.corpus.Typed = b.workload == "typed"; b.corpus.Typed && !cmd.Flags().Changed("by") {
		b.options.By = model.ByText
	}
	if err := b.validate(); err != nil {
		return err
	}
	if b.corpus.Dimensions, err = b.dimensions(); err != nil {
		return err
	}
	b.corpus.Uniform = b.vectors == "uniform"
	if b.workload != "default" && b.corpus.Claims == 0 {
		b.corpus.Claims = larkmoor.DefaultClaims(b.corpus.Chunks)
	}
	b.options.Disposable = b.dir == ""
	b.load.Progress, b.options.Progress = cmd.ErrOrStderr(), cmd.ErrOrStderr()
	world, err := larkmoor.New(b.corpus)
	if err != nil {
		return fmt.Errorf("--chunks: %w", err)
	}
	system, err := b.open(cmd)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, system.Close()) }()

	var loaded *bench.LoadReport
	if !b.skipLoad {
		if loaded, err = bench.Load(cmd.Context(), system, world, b.load); err != nil {
			return err
		}
	}
	if b.loadOnly {
		fmt.Fprintln(cmd.OutOrStdout(), loaded)
		return b.saveJSON(map[string]any{"load": loaded})
	}
	report, err := bench.Run(cmd.Context(), system, world, b.options)
	if err != nil {
		return err
	}
	report.Load = loaded
	fmt.Fprint(cmd.OutOrStdout(), report)
	if b.timelineFile != "" {
		err = os.WriteFile(b.timelineFile, report.Timeline(), 0o666)
	}
	if n := report.Verdict.Violations; n > 0 {
		err = errors.Join(err, fmt.Errorf("%d answers broke a promise", n))
	}
	return errors.Join(err, b.saveJSON(report))
}

func (b *benchFlags) saveJSON(report any) error {
	if b.jsonFile == "" {
		return nil
	}
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(b.jsonFile, append(text, '\n'), 0o666)
}
