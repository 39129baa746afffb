package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

func row(object, relation string, value any) string {
	return fmt.Sprint(object, ",", relation, ",", value)
}

func ending(until history.Time) string {
	if until == 0 {
		return ""
	}
	return fmt.Sprint(",", int64(until))
}

// rows spells out every fact that holds at a revision.
func (p permissions) rows(revision uint64) map[string]bool {
	rows := map[string]bool{}
	for name, o := range p {
		for _, e := range o.groups {
			if e.exists.at(revision) {
				rows[row(e.to.name, "member", name)+ending(e.until.at(revision))] = true
			}
		}
		for _, e := range o.viewers {
			if e.exists.at(revision) {
				rows[row(name, "viewer", e.to.name)+ending(e.until.at(revision))] = true
			}
		}
		for _, group := range linked(o.required, revision) {
			rows[row(name, "requires", group.name)] = true
		}
		if o.private.at(revision) {
			rows[row(name, "inherit", false)] = true
		}
		for _, blocked := range linked(o.blocked, revision) {
			rows[row(name, "blocked", blocked.name)] = true
		}
		if parent := o.parent.at(revision); parent != nil {
			rows[row(name, "parent", parent.name)] = true
		}
		if level := o.level.at(revision); level > 0 {
			rows[row(name, "level", level)] = true
		}
		if o.suspended.at(revision) {
			rows[row(name, "suspended", true)] = true
		}
	}
	return rows
}

// linked returns the far ends of the edges that exist at a revision.
func linked(edges []*edge, revision uint64) (ends []*object) {
	for _, e := range edges {
		if e.exists.at(revision) {
			ends = append(ends, e.to)
		}
	}
	return ends
}

// listedRows spells out a listing, with the marks of named keys set apart.
func listedRows(listing *picketv1.ListPermissionsResponse) (rows, marks map[string]bool) {
	rows, marks = map[string]bool{}, map[string]bool{}
	for _, change := range listing.GetPermissions() {
		switch r, level := change.GetAdd(), change.GetSetLevel(); {
		case strings.HasSuffix(r.GetObject(), history.MarksSuffix):
			marks[r.GetSubject()] = true
		case r != nil:
			rows[row(r.GetObject(), r.GetRelation(), r.GetSubject())+ending(endOf(r))] = true
		case level != nil:
			rows[row(level.GetObject(), "level", level.GetLevel())] = true
		default:
			rows[row(change.GetSuspend(), "suspended", true)] = true
		}
	}
	return rows, marks
}

func (c *Checker) judgeList(e *history.Event, listing *picketv1.ListPermissionsResponse) {
	acked := c.permissionLog.ackedBefore(e.Start)
	if !c.expect(Lists, e, e.Point.Permissions >= acked, "revision %d was acknowledged before it started", acked) {
		return
	}
	rows, marks := listedRows(listing)
	c.judgeRows(orReadBack(Lists, PermissionsKept, e), e, rows, e.Point.Permissions)
	c.judgeMarks(e, marks)
}

func (c *Checker) judgeRows(rule Rule, e *history.Event, got map[string]bool, revision uint64) {
	want := c.permissions.rows(revision)
	extra, missing := without(got, want), without(want, got)
	c.expect(rule, e, len(extra)+len(missing) == 0, "against revision %d, it lacks %.300s and adds %.300s",
		revision, strings.Join(missing, " "), strings.Join(extra, " "))
}

func without(all, these map[string]bool) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(all)), func(row string) bool { return these[row] })
}
