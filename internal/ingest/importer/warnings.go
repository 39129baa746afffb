package importer

import (
	"context"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/keys"
)

// warn names some files, if there are any.
func (l *loader) warn(text string, ids []string) {
	if len(ids) > 0 {
		l.report.Warnings = append(l.report.Warnings, text+": "+some(ids, len(ids)))
	}
}

// findUnseen looks for an added document without a viewer, after a load that had no permissions. It is only a hint, so it
// finds none if the key may not read those.
func (l *loader) findUnseen(ctx context.Context) {
	if len(l.someAdded) == 0 || l.report.Permissions > 0 {
		return
	}
	resp, err := l.cluster.DescribeAccess(ctx, &picketv1.DescribeAccessRequest{Objects: l.someAdded, PermissionsOnly: true})
	if err != nil || resp.GetPermissionsHidden() {
		return
	}
	rulesOf := map[string]*picketv1.ObjectAccess{}
	for _, object := range resp.GetObjects() {
		rulesOf[object.GetObject()] = object
	}
	for _, object := range slices.Sorted(slices.Values(l.someAdded)) {
		rules := rulesOf[object]
		for rules != nil && len(rules.GetViewers()) == 0 {
			rules = rulesOf[rules.GetParent()]
		}
		if rules == nil {
			l.report.Unseen = strings.TrimPrefix(object, "doc:")
			return
		}
	}
}

// warnOf reports what a plan couldn't be sure of, and keeps out the files that must wait until a person has answered.
func (l *loader) warnOf(plan *tree.Plan) {
	for _, id := range plan.Waiting {
		l.input.wait(id, "it shares text or its name with too many restricted files, and waits until picket review "+
			"has an answer for them; --release --stock frees a sentence that all of them have")
	}
	l.warn("withdrawn with their grants, as second copies of files that have longer ids", plan.Duplicates)
	l.warn("these files expire with the documents that their text comes from, unless picket expire gives them "+
		"another date", plan.Expiring)
	l.warn("the text of these documents can't be read, so no restriction follows a small part of it to another file",
		plan.Uncompared)
	l.warn("these files repeat themselves so much that only part of them was compared with other files' retracted text", plan.TooSlow)
	l.warn("so much has been edited out of these files that the earliest of it won't be known in another file",
		plan.Forgetful)
}

// warnOfOldEditions names those that the permission store has closed.
func (l *loader) warnOfOldEditions() {
	closed := map[string]bool{}
	for _, c := range l.plannedMoves.Moves {
		if c.Withholds && l.closed[tree.Move{From: "doc:" + c.From, To: "doc:" + c.To}] {
			closed[c.To] = true
		}
	}
	l.warn("these stale files take back text from others, and are now closed as far as those; picket review lists them",
		slices.Sorted(maps.Keys(closed)))
}

// An UnreadError ends an import that can't tell what text has left some documents.
type UnreadError struct{ Documents []string }

func (e *UnreadError) Error() string {
	return "the stored text of these documents can't be read, and some of it may have gone to other files: " +
		some(e.Documents, len(e.Documents)) + ".\nNo document was loaded or withdrawn, and nothing was granted. " +
		"Import again once their shards are up (see picket status). If their text is lost for good, retract them first"
}

// warnOfConnectors says what the permission store makes of an export's rows that picket connect wrote.
func warnOfConnectors(files *rules.Set) []string {
	for r := range files.All() {
		if r.Relation == rules.Member && keys.IsConnectorsGroup([]byte(r.Object)) {
			return []string{"only picket connect may fill its groups or open its rules, so these files' members of such groups bring walls, " +
				"and no grants; start each connector anew on this cluster"}
		}
	}
	return nil
}
