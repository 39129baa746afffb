// Package rule is the auditor's own statement of who may see what. It works on
// the stores' records, and shares no logic with the code that answers queries.
package rule

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An Asker is one user at one revision of the permission store, and one time.
type Asker struct {
	objects  past.Objects
	revision uint64
	time     int64
	// principals begins with the user, and has nearer groups first. via has each one's predecessor.
	principals []*past.Object
	via        map[*past.Object]*past.Object
	// granting counts the first principals, which no walls-only or ended membership is needed to reach.
	granting  int
	level     uint8
	suspended bool
	// ended has the memberships of those first principals that have ended.
	ended []ending
	// left has the last epoch in which the user left each group. It is nil until a departure needs it.
	left map[string]int64
}

// An ending is a viewer or a member whose time has come.
type ending struct {
	object, subject *past.Object
	until           int64
}

// Become makes the asker a user. The user, and each document to be judged, must be among the objects.
// The time is in microseconds since 1970.
func (a *Asker) Become(objects past.Objects, revision uint64, time int64, user string) {
	if a.via == nil {
		a.via = map[*past.Object]*past.Object{}
	}
	clear(a.via)
	*a = Asker{
		objects:    objects,
		revision:   revision,
		time:       time,
		principals: append(a.principals[:0], objects["user:"+user]),
		via:        a.via,
	}
	a.via[a.principals[0]] = nil
	wallsOnly := a.follow(false)
	if a.granting = len(a.principals); wallsOnly {
		a.follow(true)
	}
}

// follow adds the groups above the principals, and reports whether it met a walls-only or ended membership.
func (a *Asker) follow(wallsOnlyToo bool) (met bool) {
	for i := 0; i < len(a.principals); i++ {
		passed := a.passedEnds(a.principals[i])
		for _, f := range a.principals[i].Facts {
			switch until, hasEnded := passed[f.Target]; {
			case !f.Has(a.revision):
			case f.WallsOnly && !wallsOnlyToo:
				met = true
			case f.Relation == keys.MemberOf && hasEnded && !wallsOnlyToo:
				met, a.ended = true, append(a.ended, ending{f.Target, a.principals[i], until})
			case f.Relation == keys.MemberOf && !a.is(f.Target):
				a.via[f.Target], a.principals = a.principals[i], append(a.principals, f.Target)
			case f.Relation == keys.Level && i == 0:
				a.level = f.Level
			case f.Relation == keys.Suspended && i == 0:
				a.suspended = true
			}
		}
	}
	return met
}

// passedEnds returns the ends that have come among an object's viewers, or a principal's groups. It is nil for most.
func (a *Asker) passedEnds(object *past.Object) (passed map[*past.Object]int64) {
	for _, f := range object.Facts {
		if f.Relation.IsEnd() && f.Has(a.revision) && a.time >= f.Until {
			if passed == nil {
				passed = map[*past.Object]int64{}
			}
			passed[f.Target] = f.Until
		}
	}
	return passed
}

func (a *Asker) hasGrantsOf(principal *past.Object) bool {
	return a.is(principal) && !slices.Contains(a.principals[a.granting:], principal)
}

// IsSuspended reports whether the user is, and so may see nothing.
func (a *Asker) IsSuspended() bool { return a.suspended }

func (a *Asker) is(principal *past.Object) bool {
	_, ok := a.via[principal]
	return ok
}

// A meeting is a principal of the user that an object in the chain names.
type meeting struct {
	principal *past.Object
	depth     int
}

// A Verdict is about one user and one document. It is valid until its asker becomes another.
type Verdict struct {
	// Denials is empty if the user may see every chunk that isn't retracted.
	Denials []picketv1.Denial_Kind

	asker         *Asker
	version       *wire.Version
	chain         []*past.Object
	grants, walls []meeting
	level         uint8
	levelDepth    int
	// cut says that the chain has passed a walls-only parent.
	cut bool
	// ungranted is a viewer that doesn't count because of a walls-only link or an ended membership, if there is one.
	ungranted *past.Object
	// private is the first in the chain that doesn't inherit, and uninherited says that it is why some viewer doesn't count.
	private     *past.Object
	uninherited bool
	// ended has the user's viewers that have ended, and unmet the required groups that the user isn't in.
	ended []ending
	unmet []meeting
	// exclusions are those of the lowest object whose departures keep the user out, and cutGrants counts the grants that this ends.
	exclusions []exclusion
	cutGrants  int
	// closedIDs has those of the document's present ids that keep the user out.
	closedIDs []string
}

// Judge applies the rule to a document, whose record is version or nil. Its present ids must be among the objects too.
func (a *Asker) Judge(doc string, version *wire.Version) Verdict {
	v := a.judgePermissions(doc)
	v.version = version
	for _, present := range version.GetPresentIds() {
		if version.LeftAt != 0 || len(a.judgePermissions(present).Denials) > 0 { // from protocol 8 on, nobody reads it
			v.closedIDs = append(v.closedIDs, present)
		}
	}
	v.deny(picketv1.Denial_KIND_OLD_ID, len(v.closedIDs) > 0)
	v.deny(picketv1.Denial_KIND_SUSPENDED, a.suspended)
	v.deny(picketv1.Denial_KIND_NO_DOCUMENT, version == nil)
	if version != nil {
		v.deny(picketv1.Denial_KIND_RETRACTED, version.Retracted || len(version.RetractedChunks) >= int(version.Chunks))
		v.deny(picketv1.Denial_KIND_EXPIRED, version.Expires != nil && a.time >= *version.Expires)
	}
	return v
}

func (v *Verdict) deny(kind picketv1.Denial_Kind, denied bool) {
	if denied {
		v.Denials = append(v.Denials, kind)
	}
}

// judgePermissions goes only by the rules of one id and its folders.
func (a *Asker) judgePermissions(doc string) Verdict {
	v := Verdict{asker: a, chain: make([]*past.Object, 0, 8)}
	for object := a.objects["doc:"+doc]; object != nil && len(v.chain) <= len(a.objects); { // the store refuses cycles
		v.chain = append(v.chain, object)
		parent := v.climb(object)
		if v.exclusions == nil {
			v.exclusions = a.exclusionsAt(object)
		}
		object = parent
	}
	v.deny(picketv1.Denial_KIND_NO_GRANT, len(v.grants)+v.cutGrants == 0)
	v.deny(picketv1.Denial_KIND_DEPARTURE, len(v.grants) == 0 && v.cutGrants > 0 || v.exclusions != nil && v.exclusions[0].object == v.chain[0])
	v.deny(picketv1.Denial_KIND_WALL, len(v.walls) > 0)
	v.deny(picketv1.Denial_KIND_REQUIRES, len(v.unmet) > 0)
	v.deny(picketv1.Denial_KIND_LEVEL, a.level < v.level)
	return v
}

// climb takes in the facts of the chain's last object, and returns its parent.
func (v *Verdict) climb(object *past.Object) (parent *past.Object) {
	depth, grants, inherited, passed := len(v.chain)-1, !v.cut, v.private == nil, v.asker.passedEnds(object)
	for _, f := range object.Facts {
		switch until, hasEnded := passed[f.Target]; {
		case !f.Has(v.asker.revision):
		case f.Relation == keys.Parent:
			parent, v.cut = f.Target, v.cut || f.WallsOnly
		case f.Relation == keys.NoInherit && inherited:
			v.private = object
		case f.Relation == keys.Requires && !v.asker.hasGrantsOf(f.Target):
			v.unmet = append(v.unmet, meeting{f.Target, depth})
		case f.Relation == keys.Viewer && !inherited:
			v.uninherited = v.uninherited || v.asker.hasGrantsOf(f.Target)
		case f.Relation == keys.Viewer && hasEnded && v.asker.is(f.Target):
			v.ended = append(v.ended, ending{object, f.Target, until})
		case f.Relation == keys.Viewer && grants && v.asker.hasGrantsOf(f.Target):
			v.addGrant(meeting{f.Target, depth})
		case f.Relation == keys.Viewer && v.asker.is(f.Target):
			v.ungranted = f.Target
		case f.Relation == keys.Blocked && v.asker.is(f.Target):
			v.walls = append(v.walls, meeting{f.Target, depth})
		case f.Relation == keys.Level && f.Level > v.level:
			v.level, v.levelDepth = f.Level, depth
		}
	}
	return parent
}

// Live reports whether a version has a chunk, and neither is retracted.
func Live(version *wire.Version, chunk uint32) bool {
	_, retracted := slices.BinarySearch(version.GetRetractedChunks(), chunk)
	return chunk < version.GetChunks() && !retracted && !version.GetRetracted()
}
