package past

import (
	"bytes"
	"context"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An Object is a user, group, folder or document.
type Object struct {
	// Name is written "type:id".
	Name  string
	Facts []Fact
	// wanted says that Facts has been read, or will be. An object that is only named as a viewer needn't be.
	wanted bool
}

// A Fact is one thing that the permission store said of an object, for a time.
type Fact struct {
	Span
	Relation keys.Relation
	Level    uint8
	Target   *Object
	// WallsOnly says that a membership or parent grants nothing.
	WallsOnly bool
	// Until is the time of an end, in microseconds since 1970, or the epoch of a leaver.
	Until int64
	// Record is that of a frozen object, which is part of a departure.
	Record *wire.Frozen
}

// Objects is by name.
type Objects map[string]*Object

type loader struct {
	objects Objects
	// owners are the prefixes of the next round, and queued has their objects.
	owners [][]byte
	queued map[string]*Object
}

func (l *loader) object(name string) *Object {
	o := l.objects[name]
	if o == nil {
		o = &Object{Name: name}
		l.objects[name] = o
	}
	return o
}

func (l *loader) want(o *Object) {
	if !o.wanted {
		owner := keys.FactPrefix(o.Name)
		o.wanted, l.owners, l.queued[string(owner)] = true, append(l.owners, owner), o
	}
}

// Objects returns all that held within a span of the named users and documents,
// and of each group and folder that was then above them.
func (r *Reader) Objects(ctx context.Context, names []string, within Span) (Objects, error) {
	l := &loader{objects: make(Objects, 2*len(names)), queued: make(map[string]*Object, len(names))}
	for _, name := range names {
		l.want(l.object(name))
	}
	for len(l.owners) > 0 {
		owners, queued := l.owners, l.queued
		l.owners, l.queued = nil, map[string]*Object{}
		slices.SortFunc(owners, bytes.Compare)
		err := r.read(ctx, owners, within, func(key, value []byte, span Span) error {
			stored, err := keys.ParseFact(key, value)
			if err == nil {
				owner, _ := ownerOf(r.store, key) // it has just been parsed
				o := queued[string(owner)]
				f := l.fact(stored, span)
				f.Record, err = l.record(stored)
				o.Facts = append(o.Facts, f)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return l.objects, nil
}

func (l *loader) fact(stored keys.Fact, span Span) Fact {
	f := Fact{Span: span, Relation: stored.Relation, WallsOnly: stored.WallsOnly, Until: stored.Until}
	switch stored.Relation {
	case keys.Viewer, keys.Blocked, keys.Requires, keys.ViewerEnd, keys.MemberEnd, keys.Leaver:
		f.Target = l.object(string(stored.Target))
	case keys.MemberOf, keys.Departure:
		f.Target = l.object(string(stored.Target))
		l.want(f.Target)
	case keys.Parent:
		f.Target = l.object("folder:" + string(stored.Target))
		l.want(f.Target)
	case keys.Level:
		f.Level = stored.Level()
	}
	return f
}

// record returns nil unless a fact is a frozen object's.
func (l *loader) record(stored keys.Fact) (*wire.Frozen, error) {
	if stored.Relation != keys.Frozen {
		return nil, nil
	}
	record := &wire.Frozen{}
	err := record.UnmarshalVT(stored.Record)
	for _, name := range slices.Concat(record.GetDeparture().GetExclusions(), record.GetDeparture().GetViewers()) {
		l.want(l.object(name))
	}
	if base := record.GetRules().GetBase(); base != "" {
		l.want(l.object(base))
	}
	return record, err
}

type dated struct {
	Span
	version *wire.Version
}

// Versions is the records that some documents had within a span.
type Versions map[string][]dated

// At returns a document's record at a revision, or nil if it had none.
func (v Versions) At(doc string, revision uint64) *wire.Version {
	for _, d := range v[doc] {
		if d.Has(revision) {
			return d.version
		}
	}
	return nil
}

// PresentIDs returns the objects that the documents have been moved to, whose rules bear on them.
func (v Versions) PresentIDs() (objects []string) {
	for _, records := range v {
		for _, d := range records {
			for _, id := range d.version.GetPresentIds() {
				objects = append(objects, "doc:"+id)
			}
		}
	}
	return objects
}

// Versions reads the records of documents, which may be named more than once.
func (r *Reader) Versions(ctx context.Context, docs []string, within Span) (Versions, error) {
	versions := make(Versions, len(docs))
	var wanted [][]byte
	for _, doc := range docs {
		if _, known := versions[doc]; !known {
			versions[doc], wanted = nil, append(wanted, keys.VersionKey(doc))
		}
	}
	slices.SortFunc(wanted, bytes.Compare)
	return versions, r.read(ctx, wanted, within, func(key, value []byte, span Span) error {
		doc, version := string(keys.Name(key)), &wire.Version{}
		versions[doc] = append(versions[doc], dated{span, version})
		return version.UnmarshalVT(value)
	})
}
