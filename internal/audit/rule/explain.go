package rule

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const maxPaths, maxGroups = 20, 1000

// Explain gives the verdict's reasons. It leaves the snapshot to the caller.
func (v *Verdict) Explain() *picketv1.ExplainResponse {
	groups := v.asker.principals[1:v.asker.granting]
	resp := &picketv1.ExplainResponse{
		Allowed: len(
			v.Denials,
		) == 0,
		Grants:          v.paths(v.grants),
		Chain:           names(v.chain),
		Groups:          names(groups[:min(len(groups), maxGroups)]),
		UserLevel:       uint32(v.asker.level),
		RequiredLevel:   uint32(v.level),
		Version:         v.version.GetNumber(),
		Chunks:          v.version.GetChunks(),
		RetractedChunks: v.version.GetRetractedChunks(),
	}
	if v.version != nil && v.version.Expires != nil {
		resp.ExpiresAt = timestamppb.New(time.UnixMicro(*v.version.Expires))
	}
	for _, kind := range v.Denials {
		resp.Denials = append(resp.Denials, v.denials(kind)...)
	}
	return resp
}

func (v *Verdict) denials(kind picketv1.Denial_Kind) (all []*picketv1.Denial) {
	say := func(path *picketv1.AccessPath, format string, args ...any) {
		all = append(all, &picketv1.Denial{Kind: kind, Path: path, Message: fmt.Sprintf(format, args...)})
	}
	user, doc := v.asker.principals[0].Name, v.chain[0].Name
	switch kind {
	case picketv1.Denial_KIND_NO_GRANT:
		say(nil, "%s", v.whyNoGrant(user, doc))
	case picketv1.Denial_KIND_REQUIRES:
		for _, m := range v.unmet[:min(len(v.unmet), maxPaths)] {
			say(v.path(meeting{v.asker.principals[0], m.depth}), "%s requires %s, and %s is not in it.%s",
				v.chain[m.depth].Name, m.principal.Name, user, v.asker.endedOnWayTo(m.principal))
		}
	case picketv1.Denial_KIND_WALL:
		for _, path := range v.paths(v.walls) {
			say(
				path,
				"%s is blocked from %s.",
				path.Principals[len(path.Principals)-1],
				path.Objects[len(path.Objects)-1],
			)
		}
	case picketv1.Denial_KIND_LEVEL:
		say(
			v.path(meeting{v.asker.principals[0], v.levelDepth}),
			"%s requires level %d, and %s has level %d.",
			v.chain[v.levelDepth].Name,
			v.level,
			user,
			v.asker.level,
		)
	case picketv1.Denial_KIND_OLD_ID:
		for _, present := range v.closedIDs[:min(len(v.closedIDs), maxPaths)] {
			switch {
			case present == keys.ManyIDs:
				say(nil, "A feed has moved %s, and split it into too many parts to check, so nobody may read it.", doc)
			case v.version.LeftAt != 0:
				say(nil, "A feed has moved %s to doc:%s, so nobody may read it; picket review lists it.", doc, present)
			default:
				say(nil, "A feed has moved %s to doc:%s, which %s may not read.", doc, present, user)
			}
		}
	case picketv1.Denial_KIND_DEPARTURE:
		var messages []string
		for _, e := range v.exclusions {
			if message := e.String(); len(messages) < maxPaths && !slices.Contains(messages, message) {
				messages = append(messages, message)
				say(nil, "%s", message)
			}
		}
	case picketv1.Denial_KIND_SUSPENDED:
		say(nil, "%s is suspended.", user)
	case picketv1.Denial_KIND_NO_DOCUMENT:
		say(nil, "%s has never been put.", doc)
	case picketv1.Denial_KIND_RETRACTED:
		switch {
		case v.version.Withdrawn && v.version.MovedTo != "":
			say(nil, "%s is withdrawn, because its file has moved to %q.", doc, v.version.MovedTo)
		case v.version.Withdrawn && v.version.Origin == wire.Version_ORIGIN_NAMED:
			say(nil, "%s is withdrawn, because its row is gone, has no text or has moved.", doc)
		case v.version.Withdrawn:
			say(nil, "%s is withdrawn, because its file is gone.", doc)
		default:
			say(nil, "Version %d of %s is retracted.", v.version.Number, doc)
		}
	case picketv1.Denial_KIND_EXPIRED:
		say(
			nil,
			"Version %d of %s expired at %s.",
			v.version.Number,
			doc,
			time.UnixMicro(*v.version.Expires).UTC().Format(time.RFC3339Nano),
		)
	}
	return all
}

func (v *Verdict) whyNoGrant(user, doc string) string {
	var reasons []string
	for _, e := range v.ended[:min(len(v.ended), maxPaths)] {
		reasons = append(reasons, fmt.Sprintf("%s was a viewer of %s until %s.", e.subject.Name, e.object.Name, keys.FormatEnd(e.until)))
	}
	if v.uninherited {
		reasons = append(reasons, fmt.Sprintf("%s has inherit false, so the viewers above it don't count.", v.private.Name))
	}
	switch ended := v.asker.endedOnWayTo(v.ungranted); {
	case ended != "":
		reasons = append(reasons, strings.TrimSpace(ended))
	case len(reasons) > 0:
	case v.ungranted != nil:
		return fmt.Sprintf("Every grant that leads from %s to %s passes a walls-only membership or parent, which grants nothing.", user, doc)
	default:
		return fmt.Sprintf("Neither %s nor any of their groups is a viewer of %s or of a folder above it.", user, doc)
	}
	return strings.Join(reasons, " ")
}

// endedOnWayTo returns a sentence, after a space, if the shortest way to a group passes a membership that has ended.
func (a *Asker) endedOnWayTo(group *past.Object) string {
	for ; group != nil; group = a.via[group] {
		for _, e := range a.ended {
			if e.object == group && e.subject == a.via[group] {
				return fmt.Sprintf(" %s was a member of %s until %s.", e.subject.Name, e.object.Name, keys.FormatEnd(e.until))
			}
		}
	}
	return ""
}

// paths returns the shortest few. It spells out only those, since each may be as long as the chain.
func (v *Verdict) paths(meetings []meeting) []*picketv1.AccessPath {
	hops := make(map[*past.Object]int, len(v.asker.principals))
	for _, p := range v.asker.principals[1:] { // nearer ones come first
		hops[p] = hops[v.asker.via[p]] + 1
	}
	meetings = slices.SortedStableFunc(slices.Values(meetings), func(a, b meeting) int {
		byLength := cmp.Compare(hops[a.principal]+a.depth, hops[b.principal]+b.depth)
		return cmp.Or(byLength, cmp.Compare(a.principal.Name, b.principal.Name))
	})
	paths := make([]*picketv1.AccessPath, min(len(meetings), maxPaths))
	for i := range paths {
		paths[i] = v.path(meetings[i])
	}
	return paths
}

func (v *Verdict) path(m meeting) *picketv1.AccessPath {
	path := &picketv1.AccessPath{Objects: names(v.chain[:m.depth+1])}
	until := v.asker.endOf(v.chain[m.depth], m.principal)
	for p := m.principal; p != nil; p = v.asker.via[p] {
		path.Principals = append(path.Principals, p.Name)
		if member := v.asker.via[p]; member != nil {
			until = min(until, v.asker.endOf(member, p))
		}
	}
	if until != math.MaxInt64 && slices.Contains(v.grants, m) {
		path.Until = keys.EndTimestamp(until)
	}
	slices.Reverse(path.Principals)
	return path
}

// endOf returns the end of an object's viewer or of a principal's group, or math.MaxInt64.
func (a *Asker) endOf(object, target *past.Object) int64 {
	for _, f := range object.Facts {
		if f.Relation.IsEnd() && f.Target == target && f.Has(a.revision) {
			return f.Until
		}
	}
	return math.MaxInt64
}

func names(objects []*past.Object) []string {
	all := make([]string, len(objects))
	for i, o := range objects {
		all[i] = o.Name
	}
	return all
}
