package filetree

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// An imported is what is remembered of an import. This is a stored format.
type imported struct {
	// Digest stands for the copy, the options, and the view afterwards.
	Digest uint64
	// Unloaded is as in importer.Report.
	Unloaded []string
	Remarks  []string
	// HasQuestions says that an answer may give the next import something to do.
	HasQuestions bool
}

func (p *pass) digest() uint64 {
	sum := p.view.digest + p.copy.state.Fetches + xxh3.HashString(p.options.Way())
	var b []byte
	for place, f := range p.copy.found {
		if strings.HasPrefix(place, filesFolder) && !f.isDir {
			b = binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(append(b[:0], place...), f.inode), f.size), f.modified)
			sum += xxh3.Hash(b)
		}
	}
	return sum
}

// mustLoad reports whether an import could change anything.
func (p *pass) mustLoad() bool {
	last := p.copy.state.Import
	return last == nil || last.HasQuestions || p.options.Retry || last.Digest != p.digest()
}

// load is steps 3 and 4.
func (p *pass) load(ctx context.Context) (err error) {
	if err := p.confirm(ctx); err != nil {
		return err
	}
	demands, before := p.demands(), p.view.served
	if err := p.close(ctx, demands); err != nil {
		return err
	}
	last := &imported{}
	if len(demands) > 0 {
		if err := p.watching(ctx, func() error { return p.importCopy(ctx, last) }); err != nil {
			return err
		}
		if err := p.reclaim(ctx); err != nil {
			return err
		}
	}
	if p.view, err = p.look(ctx, before, p.copy.files()); err != nil {
		return err
	}
	if err := p.copy.erase(p.view.retracted); err != nil {
		return err
	}
	last.Digest, p.options.Retry = p.digest(), false
	p.copy.state.Import, p.copy.isDirty = last, true
	return p.copy.save()
}

// reclaim goes on closing while it lists. Unless something has moved, it takes a twentieth of the time at most.
func (p *pass) reclaim(ctx context.Context) error {
	began := time.Now()
	if began.Before(p.reclaimAt) || !p.view.hasWalls() {
		return nil
	}
	var changes []*picketv1.PermissionChange
	err := p.watching(ctx, func() (err error) {
		changes, err = p.reclaims(ctx)
		return err
	})
	if err == nil {
		err = p.write(ctx, changes)
	}
	if err == nil {
		const restFactor = 20
		p.reclaimAt = time.Now().Add(restFactor * time.Since(began))
	}
	return err
}

func (p *pass) importCopy(ctx context.Context, into *imported) error {
	options := p.options
	options.Source, options.AsOf, options.Folders, options.Progress = p.Name, time.Now(), true, p.Progress
	options.CacheDir = p.copy.at("cache")
	options.Tree.As, options.Tree.ByPath, options.Tree.MaxRemovals = p.Name, new(true), p.MaxRemovals
	options.Tree.Moved = true       // checkFolder has seen to the name
	if p.copy.state.Import != nil { // so whatever the copy lacks has passed its own guard
		options.Tree.MaxRemovals = new(1 << 30)
	}
	r, err := importer.Import(ctx, p.Cluster, []string{p.copy.at(filesFolder)}, options)
	if r == nil || r.Moved+p.moved > 0 {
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
	into.Unloaded, into.HasQuestions = r.Unloaded, r.Questions > 0
	p.report.Changed = r.Added+r.Replaced+r.Moved+r.Withdrawn+r.Patched > 0
	return nil
}
