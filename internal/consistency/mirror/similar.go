package mirror

import (
	"context"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
)

// Similar maps each of the names, written "type:id", to another that differs only in
// case, Unicode form or spaces, if it knows one that passes mayTell. It reads every name of those types.
func (m *Mirror) Similar(ctx context.Context, names []string, mayTell func(string) bool) map[string]string {
	wanted := map[string][]string{}
	for _, name := range names {
		folded := keys.Folded(name)
		wanted[folded] = append(wanted[folded], name)
	}
	similar := map[string]string{}
	var folded []byte
	m.eachNameLike(ctx, names, func(prefix string, known []byte) {
		folded = keys.AppendFolded(append(folded[:0], prefix...), known)
		for _, name := range wanted[string(folded)] {
			if name != prefix+string(known) && mayTell(prefix+string(known)) {
				similar[name] = prefix + string(known)
			}
		}
	})
	return similar
}

// Spellings returns all the names that Similar could give for one, sorted.
func (m *Mirror) Spellings(ctx context.Context, name string) (spellings []string) {
	wanted := keys.Folded(name)
	var folded []byte
	m.eachNameLike(ctx, []string{name}, func(prefix string, known []byte) {
		folded = keys.AppendFolded(append(folded[:0], prefix...), known)
		if string(folded) == wanted && prefix+string(known) != name {
			spellings = append(spellings, prefix+string(known))
		}
	})
	slices.Sort(spellings)
	return spellings
}

// Longer maps each of the names to another that begins with it, if it knows one that passes mayTell. It reads every name of those types.
func (m *Mirror) Longer(ctx context.Context, names []string, mayTell func(string) bool) map[string]string {
	longer := map[string]string{}
	m.eachNameLike(ctx, names, func(prefix string, known []byte) {
		for _, name := range names {
			start, ok := strings.CutPrefix(name, prefix)
			if ok && len(known) > len(start) && string(known[:len(start)]) == start && mayTell(prefix+string(known)) {
				longer[name] = prefix + string(known)
			}
		}
	})
	return longer
}

// eachNameLike visits the known names of the same types as these, each in two parts.
func (m *Mirror) eachNameLike(ctx context.Context, names []string, visit func(prefix string, rest []byte)) {
	types := map[string]bool{}
	for _, name := range names {
		kind, _, _ := strings.Cut(name, ":")
		types[kind] = true
	}
	if types["user"] || types["group"] {
		eachName(ctx, m, &m.state.principals, func(name []byte) { visit("", name) })
	}
	if types["folder"] {
		eachName(ctx, m, &m.state.folders, func(id []byte) { visit("folder:", id) })
	}
	if types["doc"] {
		eachName(ctx, m, &m.state.documents, func(id []byte) { visit("doc:", id) })
	}
}

// eachName holds the lock only to list one shard's names. Their bytes are never overwritten.
func eachName[Row comparable](ctx context.Context, m *Mirror, t *table[Row], visit func(name []byte)) {
	var names [][]byte
	for i := 0; i < len(t.shards) && ctx.Err() == nil; i++ {
		m.mu.RLock()
		names = t.shards[i].appendNames(names[:0])
		m.mu.RUnlock()
		for _, name := range names {
			visit(name)
		}
	}
}
