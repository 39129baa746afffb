package past

import (
	"bytes"
	"context"
	"slices"

	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/wire"
)

// A Fact is one thing that the permission store said of an object, for a time.
type Fact struct {
	Span
	Relation record.Relation
	Level    uint8
	// Target is written "type:id".
	Target string
}

// Facts is by object, written "type:id".
type Facts map[string][]Fact

// Facts returns all that held within a span of the given users and documents,
// and of each group and folder that was then above them.
func (r *Reader) Facts(ctx context.Context, objects []string, within Span) (Facts, error) {
	facts := make(Facts, 2*len(objects))
	var owners [][]byte
	want := func(object string) {
		if _, known := facts[object]; !known {
			facts[object], owners = nil, append(owners, record.FactPrefix(object))
		}
	}
	for _, object := range objects {
		want(object)
	}
	for len(owners) > 0 {
		round := owners
		owners = nil
		slices.SortFunc(round, bytes.Compare)
		err := r.read(ctx, round, within, func(key, value []byte, span Span) error {
			object, fact, err := parseFact(key, value, span)
			if fact.Relation == record.Parent || fact.Relation == record.MemberOf {
				want(fact.Target)
			}
			facts[object] = append(facts[object], fact)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return facts, nil
}

func parseFact(key, value []byte, span Span) (object string, fact Fact, err error) {
	stored, err := record.ParseFact(key, value)
	switch stored.Bucket {
	case record.Principals:
		object = string(stored.Owner)
	case record.Folders:
		object = "folder:" + string(stored.Owner)
	default:
		object = "doc:" + string(stored.Owner)
	}
	fact = Fact{Span: span, Relation: stored.Relation}
	switch stored.Relation {
	case record.Parent:
		fact.Target = "folder:" + string(stored.Target)
	case record.Level:
		fact.Level = stored.Level()
	default:
		fact.Target = string(stored.Target)
	}
	return object, fact, err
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

// Versions reads the records of documents, which may be named more than once.
func (r *Reader) Versions(ctx context.Context, docs []string, within Span) (Versions, error) {
	versions := make(Versions, len(docs))
	var keys [][]byte
	for _, doc := range docs {
		if _, known := versions[doc]; !known {
			versions[doc], keys = nil, append(keys, record.VersionKey(doc))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return versions, r.read(ctx, keys, within, func(key, value []byte, span Span) error {
		doc, version := string(record.Name(key)), &wire.Version{}
		versions[doc] = append(versions[doc], dated{span, version})
		return version.UnmarshalVT(value)
	})
}
