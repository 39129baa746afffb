package filetree

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

// An imported is what is remembered of an import. This is a stored format.
type imported struct {
	// Digest stands for the survey, the options, and the view afterwards. Questions counts those that were open in the cluster.
	Digest    uint64
	Questions int
	// Unloaded is as in importer.Report.
	Unloaded []string
	Remarks  []string
	// Waits says that an answer may give the next import something to put.
	Waits bool
}

// unloaded takes nil too.
func (i *imported) unloaded() []string {
	if i == nil {
		return nil
	}
	return i.Unloaded
}

func (p *pass) digest(s survey) uint64 {
	return s.digest + p.view.digest + xxh3.HashString(p.options.Way())
}

// mustLoad reports whether an import could change anything.
func (p *pass) mustLoad(ctx context.Context) (bool, error) {
	p.mu.Lock()
	s, last := p.survey(), p.copy.state.Import
	hasChanged := last == nil || last.Waits || s.hasNews || p.options.Retry || last.Digest != p.digest(s)
	p.mu.Unlock()
	if p.problem = s.problem; hasChanged || last.Questions == 0 {
		return hasChanged, nil
	}
	open, err := connect.Patiently(ctx, p.Cluster.ListQuestions, &picketv1.ListQuestionsRequest{TotalsOnly: true})
	return int(open.GetTotal()) != last.Questions, err
}

// load is steps 3 and 4, unless nothing has changed.
func (p *pass) load(ctx context.Context) error {
	if err := p.lookAtOverlap(ctx); err != nil {
		return err
	}
	if must, err := p.mustLoad(ctx); err != nil || !must {
		return err
	}
	if err := p.confirm(ctx); err != nil {
		return err
	}
	var s survey
	last := &imported{}
	err := p.copy.use(func() error {
		err := p.locked(func() error {
			s, p.leavers = p.survey(), p.view.served
			return p.close(ctx, p.demands())
		})
		if err != nil {
			return err
		}
		return p.importCopy(ctx, s.Share, last)
	})
	if err != nil {
		return err
	}
	if err := p.reclaim(ctx); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.refresh(ctx); err != nil {
		return err
	}
	last.Digest, p.problem, p.options.Retry = p.digest(s), s.problem, false
	p.copy.noteImport(last, p.Name, s.Share)
	if err := p.copy.erase(p.view.retracted); err != nil {
		return err
	}
	return p.copy.save()
}

// reclaim takes a twentieth of the time at most, unless something has moved.
func (p *pass) reclaim(ctx context.Context) error {
	began := time.Now()
	p.mu.Lock()
	hasWalls := p.view.hasWalls()
	p.mu.Unlock()
	if began.Before(p.reclaimAt) || !hasWalls {
		return nil
	}
	changes, err := p.reclaims(ctx)
	if err == nil {
		err = p.locked(func() error {
			_, err := p.write(ctx, p.turn.Close, changes)
			return err
		})
	}
	if err == nil {
		const restFactor = 20
		p.reclaimAt = time.Now().Add(restFactor * time.Since(began))
	}
	return err
}

func (p *pass) importCopy(ctx context.Context, share *tree.Share, into *imported) (err error) {
	if share.Others, err = connect.Sources(ctx, p.Cluster); err != nil {
		return err
	}
	options := p.options
	options.Source, options.AsOf, options.Folders, options.Progress = p.Name, time.Now(), true, p.Progress
	options.CacheDir = p.copy.at("cache")
	options.AllowUnknown = true // a server makes no typos
	// checkFolder has seen to the name, and the survey to the removals.
	options.Tree = tree.Options{As: p.Name, Share: share, ByPath: new(true), Moved: true, MaxRemovals: new(1 << 30)}
	r, err := importer.Import(ctx, p.turn.Cluster(), []string{p.copy.at(filesFolder)}, options)
	if r == nil || r.Moved > 0 {
		p.reclaimAt = time.Time{}
	}
	if r == nil {
		return err
	}
	remarks := slices.Clone(r.Warnings)
	if err != nil { // it names the files that gave no text
		remarks = append(remarks, err.Error())
	}
	if held := (&importer.Report{Questions: r.Questions, HeldDocuments: r.HeldDocuments, Held: r.Held}).String(); held != "" {
		remarks = append(remarks, strings.TrimSpace(held))
	}
	for _, remark := range remarks {
		into.Remarks = append(into.Remarks, strings.ReplaceAll(remark, p.copy.at(filesFolder), p.Name))
	}
	into.Unloaded, into.Questions, into.Waits = r.Unloaded, r.Questions, r.Questions > 0 && len(r.Unloaded)+len(r.HeldDocuments) > 0
	p.moved, p.removed = r.Moved, r.Withdrawn
	p.report.Changed = r.Added+r.Replaced+r.Moved+r.Withdrawn+r.Patched > 0
	return nil
}
