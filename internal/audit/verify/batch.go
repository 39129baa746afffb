package verify

import (
	"context"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/rule"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// These bound a batch's memory: its responses and results together, and the revisions that it spans.
const batchItems, batchRevisions = 100_000, 500_000

// A batch is responses that are checked against one reading of the stores.
type batch struct {
	responses []response
	items     int
	// spans hold the snapshots. One is zero until it holds any.
	spans  [2]past.Span
	stamps [2]stamps
}

func (b *batch) widened(r response) [2]past.Span {
	spans := b.spans
	for _, of := range r.stores() {
		at := r.snapshot.Pair[of].Revision
		if spans[of] == (past.Span{}) {
			spans[of].First = at
		}
		spans[of] = past.Span{First: min(spans[of].First, at), Last: max(spans[of].Last, at)}
	}
	return spans
}

func (b *batch) fits(r response) bool {
	spans := b.widened(r)
	return b.items < batchItems && max(spans[0].Last-spans[0].First, spans[1].Last-spans[1].First) <= batchRevisions
}

func (b *batch) add(r response) {
	b.responses, b.items, b.spans = append(b.responses, r), b.items+1+len(r.Shown), b.widened(r)
}

// evidence is what the stores held of all that a batch names.
type evidence struct {
	objects  past.Objects
	versions past.Versions
}

func (v *verifier) gather(ctx context.Context, b *batch) (e evidence, err error) {
	var objects, docs []string
	for _, r := range b.responses {
		for _, shown := range r.Shown {
			if docs = append(docs, shown.Document); r.forUser() {
				objects = append(objects, "doc:"+shown.Document)
			}
		}
		if r.forUser() {
			objects = append(objects, "user:"+r.User)
		}
	}
	if e.versions, err = v.stores[token.Versions].Versions(ctx, docs, b.spans[token.Versions]); err != nil {
		return e, err
	}
	e.objects, err = v.stores[token.Permissions].Objects(ctx, append(objects, e.versions.PresentIDs()...), b.spans[token.Permissions])
	return e, err
}

// submit has a batch checked, as soon as a worker is free.
func (v *verifier) submit(ctx context.Context, b *batch) (err error) {
	if len(b.responses) == 0 {
		return nil
	}
	for _, of := range token.Stores {
		if b.stamps[of], err = v.stores[of].stamps(ctx, b.spans[of]); err != nil {
			return err
		}
	}
	v.batches.Go(func() error { return v.check(ctx, b) })
	return nil
}

func (v *verifier) check(ctx context.Context, b *batch) error {
	e, err := v.gather(ctx, b)
	if err != nil {
		return err
	}
	var asker rule.Asker
	var chunks int64
	for _, r := range b.responses {
		if r.forUser() {
			v.checkClosed(r, b.stamps)
			asker.Become(e.objects, r.snapshot.Pair[token.Permissions].Revision, r.snapshot.Time, r.User)
			v.checkCounted(r, asker.IsSuspended())
		}
		for _, shown := range r.Shown {
			version := e.versions.At(shown.Document, r.snapshot.Pair[token.Versions].Revision)
			if chunks += int64(len(shown.Chunks)); !r.forUser() || v.checkAllowed(r, &asker, shown, version) {
				v.checkVersion(r, shown, version)
			}
		}
	}
	v.tally.count(func(r *Report) { r.Responses, r.Chunks = r.Responses+int64(len(b.responses)), r.Chunks+chunks })
	return v.checkTexts(ctx, b, e.versions)
}

func (v *verifier) checkClosed(r response, stamps [2]stamps) {
	for _, of := range token.Stores {
		other := r.snapshot.Pair[of.Other()]
		if s := stamps[of].highest(r.snapshot.Pair[of].Revision, other.History); s.needs > other.Revision {
			v.tally.find(
				Torn,
				r.id(),
				"its snapshot has revision %d of the %s, which came after revision %d of the %s, but has only %d of that",
				s.revision,
				of,
				s.needs,
				of.Other(),
				other.Revision,
			)
		}
	}
}

func (v *verifier) checkAllowed(
	r response,
	asker *rule.Asker,
	shown *wire.TrailEntry_Shown,
	version *wire.Version,
) bool {
	verdict := asker.Judge(shown.Document, version)
	if len(verdict.Denials) > 0 {
		v.tally.find(Leak, r.id(), "%q was shown %q. %s", r.User, shown.Document, reasons(verdict.Explain()))
	}
	return len(verdict.Denials) == 0
}

func reasons(why *picketv1.ExplainResponse) string {
	var all []string
	for _, denial := range why.Denials {
		all = append(all, denial.Message)
	}
	return strings.Join(all, " ")
}

func (v *verifier) checkVersion(r response, shown *wire.TrailEntry_Shown, version *wire.Version) {
	isPatched := version.GetTextSince() != 0 && version.TextSince <= shown.Version && shown.Version < version.Number
	if version == nil || shown.Version != version.Number && (!isPatched || r.Call != wire.TrailEntry_CALL_CHECK) {
		v.tally.find(
			Leak,
			r.id(),
			"it held version %d of %q, but the latest was %d",
			shown.Version,
			shown.Document,
			version.GetNumber(),
		)
		return
	}
	for _, chunk := range shown.Chunks {
		if !rule.Live(version, chunk) {
			v.tally.find(
				Leak,
				r.id(),
				"it held chunk %d of %q, which was retracted or never existed",
				chunk,
				shown.Document,
			)
		}
	}
}
