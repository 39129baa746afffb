package check

import (
	"cmp"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// mostGrants is how many paths an explanation lists.
const mostGrants = 20

// pastHistory reports whether a call asked about a snapshot that the cluster need no longer keep. Its revisions can be
// much older than its time: a gateway that was paused in the middle of a read takes the time when it wakes.
func (c *Checker) pastHistory(e *history.Event) bool {
	if len(e.Presented) == 0 {
		return false
	}
	at, keptFrom := e.Presented[0], e.End.Add(maxUncertainty-c.report.terms.HistoryKeep)
	return at.Time < keptFrom ||
		at.Permissions < c.permissionLog.ackedBefore(keptFrom) || at.Versions < c.versionLog.ackedBefore(keptFrom)
}

func (c *Checker) judgeExplanation(e *history.Event, req *picketv1.ExplainRequest, got *picketv1.ExplainResponse) {
	if len(e.Presented) == 0 {
		c.judgePair(e, Fresh, Agree)
	} else {
		c.expect(Explains, e, e.Point == e.Presented[0], "it was asked about %v", e.Presented[0])
	}
	s := c.versions.at(req.GetDocumentId(), e.Point.Versions)
	if !c.remembers(e.Point) || s == nil {
		return
	}
	want, grants := c.explain(e, req, s)
	agrees := got.GetAllowed() == want.GetAllowed() && sameSet(kindsOf(got), kindsOf(want)) &&
		got.GetVersion() == want.GetVersion() && slices.Equal(got.GetChain(), want.GetChain()) &&
		sameSet(slices.DeleteFunc(got.Groups, isHold), want.GetGroups()) &&
		got.GetUserLevel() == want.GetUserLevel() && got.GetRequiredLevel() == want.GetRequiredLevel() &&
		len(got.GetGrants()) == min(mostGrants, grants) &&
		(s.retracted || sameSet(got.GetRetractedChunks(), s.retractedChunks))
	for _, path := range got.GetGrants() {
		agrees = agrees && c.permissions.grants(path, e.Point.Permissions)
	}
	c.expect(Explains, e, agrees, "%v: the model has %d grants and %v, but the answer is %v", req, grants, want, got)
}

// isHold recognises the groups that a load puts everyone in for a moment, to wall off what it moves.
func isHold(group string) bool { return strings.HasPrefix(group, "group:picket-hold-") }

// explain returns the model's answer without its paths, and how many grants apply.
func (c *Checker) explain(e *history.Event, req *picketv1.ExplainRequest, s *state) (*picketv1.ExplainResponse, int) {
	v, revision, grants := c.snapshotView(e, req.GetUser()), e.Point.Permissions, 0
	want := &picketv1.ExplainResponse{Version: s.number(), UserLevel: v.level}
	for principal := range v.always {
		if principal != c.permissions.find("user:"+req.GetUser()) {
			want.Groups = append(want.Groups, principal.name)
		}
	}
	doc, inherits := c.versions.byID[req.GetDocumentId()].object, true
	for o := doc; o != nil && !slices.Contains(want.Chain, o.name); o = o.parent.at(revision) {
		want.Chain = append(want.Chain, o.name)
		want.RequiredLevel = max(want.RequiredLevel, o.level.at(revision))
		for _, viewer := range o.viewers {
			if inherits && v.always[viewer.to] && viewer.grants(at(revision), e.Point.Time) {
				grants++
			}
		}
		inherits = inherits && !o.private.at(revision)
	}
	ruling := v.chain(doc)
	for kind, holds := range map[picketv1.Denial_Kind]bool{
		picketv1.Denial_KIND_NO_GRANT:  !ruling.granted,
		picketv1.Denial_KIND_WALL:      ruling.walled,
		picketv1.Denial_KIND_REQUIRES:  ruling.unmet,
		picketv1.Denial_KIND_LEVEL:     ruling.tooHigh,
		picketv1.Denial_KIND_SUSPENDED: v.suspended,
		picketv1.Denial_KIND_EXPIRED:   s.expired(e.Point.Time),
		picketv1.Denial_KIND_RETRACTED: !s.hasText(),
	} {
		if holds {
			want.Denials = append(want.Denials, &picketv1.Denial{Kind: kind})
		}
	}
	want.Allowed = len(want.Denials) == 0
	return want, grants
}

// grants reports whether every step of a path exists at a revision.
func (p permissions) grants(path *picketv1.AccessPath, revision uint64) bool {
	who, what := path.GetPrincipals(), path.GetObjects()
	if len(who) == 0 || len(what) == 0 {
		return false
	}
	holds := slices.Contains(linked(p.find(what[len(what)-1]).viewers, revision), p.find(who[len(who)-1]))
	for i := 1; i < len(who); i++ {
		holds = holds && slices.Contains(linked(p.find(who[i-1]).groups, revision), p.find(who[i]))
	}
	for i := 1; i < len(what); i++ {
		holds = holds && p.find(what[i-1]).parent.at(revision) == p.find(what[i])
	}
	return holds
}

func kindsOf(explanation *picketv1.ExplainResponse) (kinds []picketv1.Denial_Kind) {
	for _, denial := range explanation.GetDenials() {
		kinds = append(kinds, denial.GetKind())
	}
	return kinds
}

func sameSet[T cmp.Ordered](a, b []T) bool {
	sorted := func(items []T) []T { return slices.Compact(slices.Sorted(slices.Values(items))) }
	return slices.Equal(sorted(a), sorted(b))
}
