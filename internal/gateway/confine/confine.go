// Package confine refuses a confined key's request if it would change anything outside the key's prefixes or folders.
// A call that the package doesn't know is refused.
package confine

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Check judges a request that has not been validated yet. It passes all those of a caller who isn't confined.
func Check(ctx context.Context, who *credential.Caller, request any, cluster *view.View) (Premises, error) {
	to := who.Confinement
	if to == nil {
		return nil, nil
	}
	e, known := effectsOf(request, to)
	if err := e.addGivers(ctx, cluster); err != nil {
		return nil, err
	}
	foreign := slices.IndexFunc(e.sources, func(source string) bool { return source != "" && source != to.Source })
	switch {
	case !known:
		return nil, deny("%s is confined, and may not make this call", who.Name)
	case foreign >= 0:
		return nil, deny("%s may load only as the source %q, and not as %.80q: give --source %s", who.Name, to.Source, e.sources[foreign], to.Source)
	case len(to.Folders) > 0:
		outside, premises, err := findOutside(ctx, to, e, cluster)
		if err != nil || len(outside) == 0 {
			return premises, err
		}
		return nil, deny("%s may change only what lies in the folders %s, and %.200q doesn't; a new document needs its parent first, "+
			"and an id that begins with %s", who.Name, refusal.List(to.Folders), outside[0], refusal.List(prefixesOfNewIDs(to)))
	}
	for _, object := range e.changed {
		if !keys.IsNamedAsOwn(to, object) {
			return nil, deny("%s may change only documents and folders whose ids begin with %s, and not %.200q",
				who.Name, refusal.List(to.Prefixes), object)
		}
	}
	return nil, nil
}

// addGivers adds to e.changed the givers that aren't retracted files.
func (e *effects) addGivers(ctx context.Context, cluster *view.View) error {
	req, isRetractedFile := &wire.GetRequest{}, map[string]bool{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(e.givers))) {
		req.Keys = append(req.Keys, keys.VersionKey(id))
	}
	found, err := cluster.GetLatest(ctx, token.Versions, req)
	if err != nil {
		return err
	}
	for _, op := range found {
		id, v, err := gate.ParseRecord(op)
		if err != nil {
			return err
		}
		isRetractedFile[id] = keys.WhollyRetracted(v) && v.GetOrigin() == wire.Version_ORIGIN_FILE
	}
	e.documents(slices.DeleteFunc(e.givers, func(id string) bool { return isRetractedFile[id] })...)
	return nil
}

// MarkOutside tells a confined caller which of some objects it may not change. Only the version store can tell that an id
// is unused, so without mayBeNew those count as outside too.
func MarkOutside(ctx context.Context, to *picketv1.Confinement, objects []*picketv1.ObjectAccess, mayBeNew bool, cluster *view.View) error {
	e, byName := effects{mayBeNew: mayBeNew}, map[string]*picketv1.ObjectAccess{}
	for _, o := range objects {
		e.changed, byName[o.Object] = append(e.changed, o.Object), o
		o.Outside = len(to.Folders) == 0 && !keys.IsNamedAsOwn(to, o.Object)
	}
	if len(to.Folders) == 0 {
		return nil
	}
	outside, _, err := findOutside(ctx, to, e, cluster)
	for _, name := range outside {
		byName[name].Outside = true
	}
	return err
}

// WithholdFingerprints takes from the records of others' documents whatever would confirm a guess at their text. Files keep
// theirs, without which an import could not tell that text has come from one, and would serve it with no restrictions.
func WithholdFingerprints(ctx context.Context, to *picketv1.Confinement, docs []*picketv1.StoredDocument, cluster *view.View) error {
	docs = slices.DeleteFunc(slices.Clone(docs), func(doc *picketv1.StoredDocument) bool {
		return doc.Origin != picketv1.Origin_ORIGIN_NAMED || keys.IsNamedAsOwn(to, "doc:"+doc.Id)
	})
	if len(docs) == 0 {
		return nil
	}
	objects := make([]*picketv1.ObjectAccess, len(docs))
	for i, doc := range docs {
		objects[i] = &picketv1.ObjectAccess{Object: "doc:" + doc.Id}
	}
	err := MarkOutside(ctx, to, objects, true, cluster)
	for i, doc := range docs {
		if objects[i].Outside || err != nil {
			doc.Digest, doc.Sketch, doc.RetractedSketch, doc.Traces, doc.RetractedTraces, doc.Unread = nil, nil, nil, nil, nil, false
		}
	}
	return err
}

func deny(format string, args ...any) error {
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight, format, args...)
}

func isFileable(object string) bool {
	return strings.HasPrefix(object, "doc:") || strings.HasPrefix(object, "folder:")
}
