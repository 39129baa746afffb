package filetree

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// describe fills in the report of a pass that has ended, and returns once what it has opened is searchable.
func (p *pass) describe(ctx context.Context) error {
	doubts, token := p.describeFiles()
	if err := p.listKept(ctx); err != nil {
		return err
	}
	if err := p.listDoubts(ctx, doubts); err != nil || token == "" {
		return err
	}
	return importer.Await(ctx, p.Cluster, token)
}

func (p *pass) describeFiles() (_ map[Doubt][]string, token string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r, files := &p.report, 0
	if p.problem != "" {
		r.Problems, p.isPartial = append(r.Problems, p.problem), true
	}
	doubts, demands := map[Doubt][]string{}, p.finalDemands()
	for name, e := range p.latest {
		id := path.Join(p.Name, name)
		if e.Refused != "" && !e.HasNoReader {
			r.CloseMore(string(e.Refused), id)
			if e.IsDir {
				p.isPartial = p.isPartial || e.Refused == ErrBrokeOff
				r.Problems = append(r.Problems, fmt.Sprintf("nothing in %s is served, since %s", id, e.Refused))
			}
		}
		if p.latest.file(name) == nil || !p.isDocument(name) {
			continue
		}
		files++
		d, isCopied := demands[name]
		switch _, isUnloaded := slices.BinarySearch(p.copy.state.Import.Unloaded, id); {
		case p.view.retracted[name]:
		case isUnloaded:
			r.CloseMore("it gives no text", id)
		case d.isShut || !isCopied:
			r.CloseMore(string(cmp.Or(p.unread[name], ErrChanging)), id)
		}
		for _, doubt := range e.Rule.Doubts {
			doubts[doubt] = append(doubts[doubt], id)
		}
	}
	slices.Sort(r.Problems)
	r.Warnings = slices.Clone(p.copy.state.Import.Remarks)
	p.warnOfKinds()
	r.Changed = r.Changed || p.written > 0
	r.Counts = map[string]int{"files": files, "read": p.fetched, "moved": p.moved, "removed": p.removed, "rules_changed": p.written}
	r.Summary = fmt.Sprintf("Files: %d, of which %d were read. Moved: %d. Removed: %d. Rules changed: %d.", files, p.fetched, p.moved, p.removed, p.written)
	return doubts, p.token
}

func (p *pass) warnOfKinds() {
	const mostNamed = 10
	endings := slices.Sorted(maps.Keys(p.passedOver))
	slices.SortStableFunc(endings, func(a, b string) int { return p.passedOver[b] - p.passedOver[a] })
	endings = endings[:min(len(endings), mostNamed)]
	for i, ending := range endings {
		endings[i] = fmt.Sprintf("%d of %q", p.passedOver[ending], ending)
	}
	if len(endings) > 0 {
		p.report.Warnings = append(p.report.Warnings, "passed over, since their kinds have no reader and no --convert: "+strings.Join(endings, ", "))
	}
}

// listKept names what has a wall that somebody took along from a group of the directory.
func (p *pass) listKept(ctx context.Context) error {
	for req := (&picketv1.ListPermissionsRequest{OnlyHeld: true}); ; {
		page, err := connect.Patiently(ctx, p.Cluster.ListPermissions, req)
		for _, held := range page.GetHeld() {
			if r := held.GetChange().GetRemove(); held.GetChange().GetSource() == connect.RuleSource && keys.ShareOf(r.GetObject()) == p.Name && r.GetRelation() == blocked {
				id := strings.TrimPrefix(r.GetObject(), "doc:")
				if folder, ok := strings.CutPrefix(r.GetObject(), "folder:"); ok {
					id = folder + "/"
				}
				p.report.CloseMore("somebody has kept the wall of a group that they have left, until picket lift removes it", id)
			}
		}
		if req.PageToken = page.GetNextPageToken(); err != nil || req.PageToken == "" {
			return err
		}
	}
}

func (p *pass) listDoubts(ctx context.Context, doubts map[Doubt][]string) error {
	isUnknown := map[string]bool{}
	for doubt := range doubts {
		if doubt.Unless != "" {
			isUnknown[doubt.Unless] = false
		}
	}
	for names := range slices.Chunk(slices.Collect(maps.Keys(isUnknown)), validate.MaxItems) {
		resp, err := connect.Patiently(ctx, p.Cluster.CheckNames, &picketv1.CheckNamesRequest{Names: names})
		if err != nil {
			return err
		}
		for _, name := range resp.GetUnknown() {
			isUnknown[name.GetName()] = true
		}
	}
	for doubt, ids := range doubts {
		if doubt.Unless != "" && !isUnknown[doubt.Unless] {
			continue
		}
		if doubt.Folder != "" {
			ids = []string{path.Join(p.Name, doubt.Folder) + "/"}
		}
		for _, id := range ids {
			p.report.CloseMore(doubt.Reason, id)
		}
	}
	for reason, ids := range p.report.ClosedMore {
		p.report.ClosedMore[reason] = slices.Compact(slices.Sorted(slices.Values(ids)))
	}
	return nil
}
