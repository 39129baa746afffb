// Package confine holds a confined key to one rule: it names only documents and folders whose ids have one of its prefixes.
// A write that names another is refused (Check), and a read answers as if there were no other (Serve). The rule reads no
// stored state, so nothing that happens while a request is under way can change what the request may do.
//
// A call that the package doesn't know is refused, and a new field of one that it knows fails fields_test.go.
package confine

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/keys"
)

// Check judges a request that has not been validated yet. It passes all those of a caller who isn't confined.
func Check(who *credential.Caller, request any) error {
	to := who.Confinement
	if to == nil {
		return nil
	}
	if len(to.Folders) > 0 { // an earlier release made it, and its prefixes alone could reach what its folders did not
		return deny("%s is confined to folders, which keys that write no longer are: revoke it, and make another with "+
			"picket key create --prefix PREFIX --source %s", who.Name, to.Source)
	}
	var n names
	if known := n.addRequest(request); !known {
		return deny("%s is confined, and may not make this call", who.Name)
	}
	if n.files {
		return deny("%s is confined, and to import files is to compare them with all others: use a key that isn't confined, "+
			"or send the documents as JSON Lines", who.Name)
	}
	if i := slices.IndexFunc(n.sources, func(source string) bool { return source != "" && source != to.Source }); i >= 0 {
		return deny("%s may load only as the source %q, and not as %.80q: give --source %s", who.Name, to.Source, n.sources[i], to.Source)
	}
	for _, object := range n.objects {
		if !keys.IsNamedAsOwn(to, object) {
			return deny("%s may name only documents and folders whose ids begin with %s, and not %.200q",
				who.Name, refusal.List(to.Prefixes), object)
		}
	}
	return nil
}

// MayKnow returns the test of whether a request's caller may learn that a name, written "type:id", exists.
func MayKnow(ctx context.Context) func(name string) bool {
	return scope{credential.Of(ctx).Confinement}.mayKnow
}

// A scope is what one key may name.
type scope struct{ *picketv1.Confinement }

func (s scope) has(object string) bool { return keys.IsNamedAsOwn(s.Confinement, object) }

// mayKnow includes users and groups, which any key may grant to.
func (s scope) mayKnow(name string) bool {
	return s.Confinement == nil || s.has(name) || !strings.HasPrefix(name, "doc:") && !strings.HasPrefix(name, "folder:")
}

// ownIDs returns those of some documents' ids that the key may name.
func (s scope) ownIDs(ids []string) []string {
	return keep(ids, func(id string) bool { return s.has("doc:" + id) })
}

// keep changes its list.
func keep[T any](list []T, wanted func(T) bool) []T {
	return slices.DeleteFunc(list, func(item T) bool { return !wanted(item) })
}

func deny(format string, args ...any) error {
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight, format, args...)
}
