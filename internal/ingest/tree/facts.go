package tree

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/traces"
)

// facts is all that the rules read from the cluster as they go. It remembers each answer and keeps its first error,
// so that the rules themselves handle none. After an error its answers are empty, and the plan is thrown away.
type facts struct {
	ctx    context.Context //nolint:containedctx // it lives for one call of Plan
	tree   *Tree
	err    error
	traces map[string]storedTraces
	access map[string]Access
}

type storedTraces struct {
	traces.Stored
	// latest is those of the latest version, served or not.
	latest traceset.Set
}

func newFacts(ctx context.Context, t *Tree) *facts {
	return &facts{ctx: ctx, tree: t, traces: map[string]storedTraces{}, access: map[string]Access{}}
}

// readTraces saves tracesOf a call for each document.
func (f *facts) readTraces(ids []string) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { _, known := f.traces[id]; return known || f.tree.stored[id] == nil })
	if len(ids) == 0 || f.err != nil {
		return
	}
	var found map[string]traces.Stored
	found, f.err = f.tree.catalog.TracesOf(f.ctx, ids)
	for _, id := range ids {
		s := found[id]
		f.traces[id] = storedTraces{s, s.Served.Union(s.Retracted).Union(s.Gone)}
	}
}

func (f *facts) tracesOf(id string) storedTraces {
	if _, known := f.traces[id]; !known {
		f.readTraces([]string{id})
	}
	return f.traces[id]
}

// readAccess saves accessOf a call for each file.
func (f *facts) readAccess(ids []string) {
	var objects []string
	for _, id := range ids {
		if _, known := f.access["doc:"+id]; !known {
			objects, f.access["doc:"+id] = append(objects, "doc:"+id), Access{}
			if folder := f.tree.Parent(id); folder != "" {
				objects = append(objects, "folder:"+folder)
			}
		}
	}
	if len(objects) > 0 && f.err == nil {
		var found map[string]Access
		found, f.err = f.tree.catalog.Access(f.ctx, objects, f.tree.Parent)
		maps.Copy(f.access, found)
	}
}

func (f *facts) accessOf(id string) Access {
	f.readAccess([]string{id})
	return f.access["doc:"+id]
}

// accessOfFolder must come after accessOf for a file in it.
func (f *facts) accessOfFolder(id string) Access { return f.access["folder:"+id] }
