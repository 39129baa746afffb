// Package confine refuses a confined key's request if it would change anything outside the key's prefixes or folders.
// A call that the package doesn't know is refused.
package confine

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/view"
)

// Check judges a request that has not been validated yet. It passes all those of a caller who isn't confined.
func Check(ctx context.Context, who *credential.Caller, request any, cluster *view.View) error {
	to := who.Confinement
	if to == nil {
		return nil
	}
	e, known := effectsOf(request)
	foreign := slices.IndexFunc(e.sources, func(source string) bool { return source != "" && source != to.Source })
	switch {
	case !known:
		return deny("%s is confined, and may not make this call", who.Name)
	case foreign >= 0:
		return deny("%s may load only as the source %q, and not as %.80q: give --source %s", who.Name, to.Source, e.sources[foreign], to.Source)
	case len(to.Folders) > 0:
		outside, err := firstOutside(ctx, to, e, cluster)
		if err != nil || outside < 0 {
			return err
		}
		return deny("%s may change only what lies in the folders %s, and %.200q doesn't; a new document needs its parent first, "+
			"and an id that begins with %s", who.Name, refusal.List(to.Folders), e.changed[outside], refusal.List(prefixesOfNewIDs(to)))
	}
	for _, object := range e.changed {
		if !hasPrefix(object, to.Prefixes) {
			return deny("%s may change only documents and folders whose ids begin with %s, and not %.200q",
				who.Name, refusal.List(to.Prefixes), object)
		}
	}
	return nil
}

func deny(format string, args ...any) error {
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight, format, args...)
}

func hasPrefix(object string, prefixes []string) bool {
	kind, id, _ := strings.Cut(object, ":")
	if kind == "folder" {
		id += "/"
	}
	return isFileable(object) && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(id, prefix) })
}

func isFileable(object string) bool {
	return strings.HasPrefix(object, "doc:") || strings.HasPrefix(object, "folder:")
}
