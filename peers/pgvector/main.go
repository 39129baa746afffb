// Command pgvector runs picket bench's workload, driver and checks against
// PostgreSQL with pgvector and row-level security. See docs/reference/peers.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/lab/bench"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

func main() {
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "pgvector:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	var system postgres
	corpus, options := larkmoor.Config{Seed: 1}, bench.DefaultOptions()
	url := pflag.String("url", "", "a superuser's connection to a server of its own, such as server.sh starts (required)")
	connections := pflag.Int("connections", 8, "connections for reads, and as many for writes")
	skipLoad := pflag.Bool("skip-load", false, "the server already holds this corpus")
	pflag.IntVar(&corpus.Chunks, "chunks", 1_000_000, "size of the corpus")
	pflag.BoolVar(&corpus.Uniform, "uniform", false, "uniform vectors, instead of clustered")
	pflag.StringVar(&system.hnsw, "hnsw", "m = 32, ef_construction = 100", "parameters of the graph")
	pflag.StringToIntVar(&system.plans, "ef", map[string]int{"manager": 120, "auditor": 80}, "hnsw.ef_search by kind of user; the others search exactly")
	pflag.Float64SliceVar(&options.Rates, "rate", []float64{100}, "as in picket bench")
	pflag.DurationVar(&options.Duration, "duration", options.Duration, "as in picket bench")
	pflag.DurationVar(&options.Warmup, "warmup", options.Warmup, "as in picket bench")
	pflag.Float64Var(&options.PermissionRate, "permission-rate", options.PermissionRate, "as in picket bench")
	pflag.Float64Var(&options.DocumentRate, "document-rate", options.DocumentRate, "as in picket bench")
	pflag.Parse()
	options.Progress = os.Stderr
	if *url == "" {
		return errors.New("--url is required")
	}

	if system.world, err = larkmoor.New(corpus); err != nil {
		return err
	}
	if err := system.open(ctx, *url, *connections); err != nil {
		return err
	}
	var loaded *bench.LoadReport
	if !*skipLoad {
		if loaded, err = bench.Load(ctx, &system, system.world, bench.LoadOptions{Parts: 1, Workers: 4, Progress: os.Stderr}); err != nil {
			return err
		}
	}
	report, err := bench.Run(ctx, &system, system.world, options)
	if err != nil {
		return err
	}
	report.Load = loaded
	fmt.Print(report)
	if report.Verdict.Violations > 0 {
		return errors.New("some answers were wrong")
	}
	return nil
}
