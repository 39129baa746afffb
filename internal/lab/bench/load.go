package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

const (
	changesPerWrite   = 10_000
	documentsPerWrite = 1000
	claimsPerWrite    = changesPerWrite / 4

	// The manifest is a document that says which corpus a cluster holds. No generated user sees it.
	manifestID, manifestUser = "larkmoor-manifest", "larkmoor-bench"
)

// LoadOptions say how to load.
type LoadOptions struct {
	// This process loads part Part, from 0, of Parts.
	Part, Parts int
	Workers     int
	Progress    io.Writer
}

// LoadReport gives the seconds from the start of a load to each of its ends.
type LoadReport struct {
	Chunks     int64   `json:"chunks"`
	Saved      float64 `json:"saved_s"`
	Searchable float64 `json:"searchable_s"`
	Settled    float64 `json:"settled_s"`
}

// Load writes one part of the corpus and waits until it is searchable. Repeating a load is harmless.
func Load(ctx context.Context, system System, world *larkmoor.World, options LoadOptions) (*LoadReport, error) {
	began := time.Now()
	if err := writeManifest(ctx, system, world); err != nil {
		return nil, err
	}
	if options.Part == 0 {
		if err := loadOrganisation(ctx, system, world, options.Workers); err != nil {
			return nil, err
		}
	}
	chunks, err := loadDocuments(ctx, system, world, options)
	if err != nil {
		return nil, err
	}
	report := &LoadReport{Chunks: chunks, Saved: time.Since(began).Seconds()}
	fmt.Fprintf(options.Progress, "saved after %.1f s; waiting for the index\n", report.Saved)
	if err := system.AwaitSearchable(ctx); err != nil {
		return nil, err
	}
	report.Searchable = time.Since(began).Seconds()
	err = system.AwaitSettled(ctx)
	report.Settled = time.Since(began).Seconds()
	return report, err
}

// loadOrganisation writes all permissions but the documents' own.
func loadOrganisation(ctx context.Context, system System, world *larkmoor.World, workers int) error {
	write := func(ctx context.Context, changes larkmoor.Changes) error {
		_, err := writePermissions(ctx, system, changes)
		return err
	}
	if err := inBatches(ctx, workers, world.Organisation(), changesPerWrite, write); err != nil {
		return err
	}
	writeClaims := func(ctx context.Context, claims []uint32) error { return write(ctx, world.ClaimRules(claims)) }
	return inBatches(ctx, workers, sequence[uint32](0, world.Claims), claimsPerWrite, writeClaims)
}

func loadDocuments(ctx context.Context, system System, world *larkmoor.World, options LoadOptions) (int64, error) {
	docs := sequence[uint32](world.Documents*options.Part/options.Parts, world.Documents*(options.Part+1)/options.Parts)
	var chunks, lastShown atomic.Int64
	began := time.Now()
	err := inBatches(ctx, options.Workers, docs, documentsPerPut(world), func(ctx context.Context, batch []uint32) error {
		n, err := loadBatch(ctx, system, world, batch)
		if err != nil {
			return err
		}
		done, elapsed := float64(chunks.Add(n)), time.Since(began)
		if tick := int64(elapsed / (5 * time.Second)); tick > lastShown.Swap(tick) {
			fmt.Fprintf(options.Progress, "loading: %.0f%%, %.0f chunks a second\n", 100*done*float64(options.Parts)/float64(world.Chunks), done/elapsed.Seconds())
		}
		return nil
	})
	return chunks.Load(), err
}

// documentsPerPut is fewer where vectors are longer, so that a put fits a request even as JSON.
func documentsPerPut(world *larkmoor.World) int {
	return documentsPerWrite * len(larkmoor.Vector{}) / len(world.Widen(new(larkmoor.Vector)))
}

// loadBatch writes some documents' rules and then their content.
func loadBatch(ctx context.Context, system System, world *larkmoor.World, batch []uint32) (chunks int64, err error) {
	var rules larkmoor.Changes
	documents := make([]*picketv1.Document, len(batch))
	for i, doc := range batch {
		d := world.Doc(doc)
		rules, documents[i] = d.AppendRules(rules), world.Document(&d, 0, d.Expires)
		if world.IsVolatile(doc) {
			documents[i].Reinstate = true
		} else {
			// A second load skips it, so it stays at the version 1 that the checks expect.
			documents[i].SourceVersion = new(uint64(1))
		}
		chunks += int64(d.Chunks)
	}
	if _, err = writePermissions(ctx, system, rules); err == nil {
		_, err = putDocuments(ctx, system, documents...)
	}
	return chunks, err
}

func sequence[T int | uint32](from, to int) []T {
	out := make([]T, to-from)
	for i := range out {
		out[i] = T(from + i)
	}
	return out
}

func inBatches[T any](ctx context.Context, workers int, items []T, size int, do func(context.Context, []T) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for batch := range slices.Chunk(items, size) {
		if running.Err() != nil {
			break
		}
		group.Go(func() error { return do(running, batch) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func manifestOf(world *larkmoor.World) string {
	vectors := map[bool]string{false: "clustered", true: "uniform"}[world.Uniform]
	flags := fmt.Sprintf("--chunks %d --vectors %s --seed %d", world.Chunks, vectors, world.Seed)
	if world.Claims > 0 {
		workload := map[bool]string{false: "claims", true: "typed"}[world.Typed]
		flags += fmt.Sprintf(" --workload %s --claims %d", workload, world.Claims)
	}
	if world.Limits {
		flags += " --limits"
	}
	return flags
}

// holds reports whether a load of this corpus has begun. Another corpus is an error.
func holds(ctx context.Context, system System, world *larkmoor.World) (bool, error) {
	resp, err := persist(ctx, system.GetDocument, &picketv1.GetDocumentRequest{User: manifestUser, DocumentId: manifestID})
	switch title := resp.GetDocument().GetTitle(); {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return false, nil
	case err != nil:
		return false, fmt.Errorf("asking which corpus is loaded: %w", err)
	case title != manifestOf(world):
		return false, fmt.Errorf("the cluster holds another corpus: give %s, or use a new cluster", title)
	}
	return true, nil
}

// writeManifest writes the manifest, unless it is there.
func writeManifest(ctx context.Context, system System, world *larkmoor.World) error {
	if claimed, err := holds(ctx, system, world); claimed || err != nil {
		return err
	}
	chunks := []*picketv1.Chunk{{Text: "manifest", Vector: world.Widen(&larkmoor.Vector{1})}}
	return putOwnDocument(ctx, system, &picketv1.Document{Id: manifestID, Title: manifestOf(world), Chunks: chunks})
}

// putOwnDocument puts a document that only manifestUser sees.
func putOwnDocument(ctx context.Context, system System, document *picketv1.Document) error {
	grant := &picketv1.Relationship{Object: "doc:" + document.Id, Relation: "viewer", Subject: "user:" + manifestUser}
	if _, err := writePermissions(ctx, system, larkmoor.Changes{{Change: &picketv1.PermissionChange_Add{Add: grant}}}); err != nil {
		return err
	}
	_, err := putDocuments(ctx, system, document)
	return err
}
