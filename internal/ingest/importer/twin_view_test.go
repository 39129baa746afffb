package importer_test

import (
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A restriction is one way in which a person has closed something.
type restriction struct {
	kind restrictionKind
	// subject is the user who is walled off or revoked, or the sentence that is retracted.
	subject string
}

type restrictionKind string

const (
	byWall       restrictionKind = "wall"
	byLevel      restrictionKind = "level"
	byExpiry     restrictionKind = "expiry"
	byRetraction restrictionKind = "retraction"
	byRevocation restrictionKind = "revocation"
	byHold       restrictionKind = "hold"
)

func (r restriction) String() string {
	if r.kind == byRetraction {
		return "the retraction of " + labels([]string{r.subject})[0]
	}
	return strings.TrimSpace("the " + string(r.kind) + " " + r.subject)
}

// followsCopies reports whether no access list owns the restriction.
func (r restriction) followsCopies() bool {
	return r.kind == byExpiry || r.kind == byRetraction || r.kind == byHold
}

type restrictions map[restriction]bool

func (r restrictions) sorted() []restriction {
	return slices.SortedFunc(maps.Keys(r), func(a, b restriction) int { return strings.Compare(a.String(), b.String()) })
}

func unionOf(sets ...restrictions) restrictions {
	all := restrictions{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}

// A clusterView is both stores as their listings show them. It applies the rule of visibility by itself.
type clusterView struct {
	// rows has the subjects of each object and relation.
	rows      map[[2]string][]string
	documents map[string]*picketv1.StoredDocument
	held      map[string]bool
}

func (v clusterView) subjects(object, relation string) []string {
	return v.rows[[2]string{object, relation}]
}

// inChain returns the subjects of a relation on an object and on all that the given kinds of parent lead to.
func (v clusterView) inChain(object, relation string, parents ...string) []string {
	found := slices.Clone(v.subjects(object, relation))
	for _, kind := range parents {
		for _, parent := range v.subjects(object, kind) {
			found = append(found, v.inChain(parent, relation, parents...)...)
		}
	}
	return found
}

func (v clusterView) viewers(id string) []string { return v.inChain("doc:"+id, "viewer", "parent") }

func (v clusterView) serves(id, sentence string) bool {
	return slices.ContainsFunc(v.documents[id].GetContent().GetChunks(), func(chunk *picketv1.Chunk) bool {
		return strings.Contains(chunk.GetText(), sentence)
	})
}

// isServed reports whether anybody can read any of a document.
func (v clusterView) isServed(id string) bool {
	return v.documents[id].GetContent() != nil && len(v.viewers(id)) > 0
}

// restrictions returns an id's walls, level, expiry and hold.
func (v clusterView) restrictions(id string) restrictions {
	found := restrictions{}
	for _, user := range v.inChain("doc:"+id, "blocked", "parent", "parent_walls") {
		found[restriction{byWall, user}] = true
	}
	if len(v.inChain("doc:"+id, "level", "parent", "parent_walls")) > 0 {
		found[restriction{kind: byLevel}] = true
	}
	if v.documents[id].GetExpiresAt() != nil {
		found[restriction{kind: byExpiry}] = true
	}
	if v.held[id] {
		found[restriction{kind: byHold}] = true
	}
	return found
}

// honours reports whether a restriction is in force on an id.
func (v clusterView) honours(id string, r restriction) bool {
	switch {
	case !v.isServed(id):
		return true
	case r.kind == byRetraction:
		return !v.serves(id, r.subject)
	case r.kind == byRevocation:
		return !slices.Contains(v.viewers(id), r.subject)
	}
	return v.restrictions(id)[r]
}
