package filetree

import (
	"context"
	"errors"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
)

// A directory asks for a walk before it opens anything, and walls its joiners off from a share that gives none (package connect).
// Any whole walk that began after the question or the wall settles it.

// walkAndAnswer is walk, with all that the directories wait for. A failure to hear them holds up no closing.
func (p *pass) walkAndAnswer(ctx, walking context.Context) (listing, error) {
	answer, unheard := p.turn.HearDirectories(walking)
	keepOuts, unseen := p.keepOuts(walking)
	l, err := p.walk(ctx, walking)
	if err != nil {
		return l, err
	}
	if err := errors.Join(unheard, unseen, answer(ctx)); err != nil {
		return l, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var ended []row
	for object, access := range p.view.access {
		for _, g := range p.gatesOf(access) {
			if slices.Contains(keepOuts, g.group) {
				ended = append(ended, row{object, g})
			}
		}
	}
	slices.SortFunc(ended, func(a, b row) int { return len(b.object) - len(a.object) }) // the top's last, since keepOuts finds those
	return l, p.lower(ctx, ended)
}

// keepOuts returns the groups of those that stand now, or did at the last walk.
func (p *pass) keepOuts(ctx context.Context) (groups []string, _ error) {
	req := &picketv1.DescribeAccessRequest{Objects: []string{p.folderObject(".")}, PermissionsOnly: true}
	top, err := connect.Patiently(ctx, p.Cluster.DescribeAccess, req)
	add := func(access *picketv1.ObjectAccess) {
		for _, group := range access.GetBlocked() {
			if (Gate{relation: blocked, group: group}).isKeepOut(p.Name) && !slices.Contains(groups, group) {
				groups = append(groups, group)
			}
		}
	}
	for _, access := range top.GetObjects() {
		add(access)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.view != nil {
		for _, access := range p.view.access {
			add(access)
		}
	}
	return groups, err
}
