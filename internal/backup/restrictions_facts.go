package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// listFacts lists the changes after which nobody sees what either our facts or theirs hide from them.
//
// Most facts simply go the stricter way. A membership or a parent brings both grants and walls, so where the two
// sides differ, ours is removed, for which the store keeps its walls, and theirs is added as walls-only.
func (l *lister) listFacts(n *news) error {
	for _, d := range n.under(func(key []byte) bool { return keys.BucketOf(key).HoldsFacts() && !isOfDepartures(key) }) {
		ours, err := keys.ParseFact(d.key, d.ours.GetValue())
		if err != nil {
			return err
		}
		theirs, _ := keys.ParseFact(d.key, d.theirs.GetValue()) // only a key can be malformed
		switch {
		case isConnectors(ours) && ours.Relation.IsEnd() && n.edits.clients[string(d.key)]: // a pass here has renewed the lease
			continue
		case ours.Restricts() || ours.Relation == keys.Level:
			if isStricter(d.pair) {
				l.addFact(kindRestrict, d.key, d.theirs.GetValue())
			}
		case d.ours != nil && d.theirs != nil && bytes.Equal(ours.Target, theirs.Target) && ours.WallsOnly == theirs.WallsOnly && !isKeptMembership(theirs):
			// Its sources say who may end it, or move its object.
			l.add(restriction{Kind: kindRecord, Key: d.key, Value: d.theirs.Value, Replaces: d.base.GetValue()},
				"note that %s comes from %s", quoteRow(theirs), theirs.Sources())
		case isLink(ours):
			l.listLink(n, d, ours, theirs)
		case d.theirs == nil:
			l.addFact(kindRemove, d.key, d.ours.Value)
		}
		l.noteLeftOut(d.pair, ours, theirs)
	}
	return l.listPinned(n)
}

// listPinned lists what a person closed there without leaving a fact that says so, such as a grant that came and was
// revoked. Only its pin tells, and a feed may have opened it here.
func (l *lister) listPinned(n *news) error {
	for _, d := range n.under(hasPrefix(keys.Pinned.Key(""))) {
		if isOfDepartures(d.key) {
			continue
		}
		key := keys.Name(d.key)
		before, isEdited := n.edits.before[string(key)]
		stricter, err := theirPinIsStricter(d.pair)
		p, isOnlyHere := n.onlyHere[string(key)]
		if !isOnlyHere {
			p = n.changed[string(key)].pair
		}
		ours, malformed := keys.ParseFact(key, p.ours.GetValue())
		if err = cmp.Or(err, malformed); err != nil {
			return err
		}
		theirs, _ := keys.ParseFact(key, p.theirs.GetValue())
		hadNoText := theirs.WallsOnly && theirs.Sources() == keys.FolderSource && bytes.Equal(ours.Target, theirs.Target)
		switch {
		case !stricter || !isEdited:
		case before == nil && (ours.Relation == keys.Viewer || ours.Relation == keys.MemberOf):
			l.addFact(kindRemove, key, nil)
		case ours.Relation == keys.Parent && (isOnlyHere && p.theirs == nil || hadNoText):
			l.addFact(kindRemove, key, p.ours.GetValue())
		case isOnlyHere && (ours.Restricts() || ours.Relation == keys.Level) && isStricter(p):
			l.addFact(kindRestrict, key, p.theirs.GetValue())
		}
	}
	return nil
}

func isLink(f keys.Fact) bool { return f.Relation == keys.MemberOf || f.Relation == keys.Parent }

func isKeptMembership(f keys.Fact) bool {
	return f.Relation == keys.MemberOf && f.Sources() == keys.Kept
}

// isStricter compares their restriction or clearance with ours.
func isStricter(p pair) bool {
	ours, _ := keys.ParseFact(p.key, p.ours.GetValue())
	theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue())
	switch {
	case !ours.Restricts():
		return theirs.Level() < ours.Level()
	case p.ours == nil || p.theirs == nil:
		return p.theirs != nil
	case theirs.Strength() != ours.Strength():
		return theirs.Strength() > ours.Strength()
	}
	// If it has another source there, ours must not be able to lift it.
	return !isByHand(ours) && slices.ContainsFunc(sourcesOf(theirs), func(source string) bool { return !slices.Contains(sourcesOf(ours), source) })
}

func (l *lister) listLink(n *news, d difference, ours, theirs keys.Fact) {
	byHand := keys.WallsOnlyValue(nil, []string{keys.ByHand})
	if ours.Relation == keys.Parent {
		byHand = keys.WallsOnlyValue(ours.Target, []string{keys.ByHand})
	}
	if isKeptMembership(theirs) { // it stands for copies of walls, and the member has left there
		defer l.addFact(kindWallsOnly, d.key, d.theirs.Value)
		if d.theirs = nil; d.ours == nil || isKeptMembership(ours) {
			return
		}
	}
	if d.ours != nil && d.theirs != nil && bytes.Equal(ours.Target, theirs.Target) {
		if theirs.Sources() != keys.FolderSource && theirs.WallsOnly && !ours.WallsOnly { // that source's only says that a file had no text
			l.addFact(kindOwnLink, d.key, byHand)
		}
		return
	}
	// Only one parent can bring the walls that are yet to come, and that is the later choice.
	_, isEdited := n.edits.before[string(d.key)]
	oursIsLater := d.ours != nil && (n.edits.clients[string(d.key)] && !n.isOutdated(d.pair) || n.edits.isClosedByHand(d.key) || isEdited && n.isOutlasted)
	if d.ours != nil {
		l.addFact(kindRemove, d.key, d.ours.Value)
	}
	if d.theirs != nil {
		l.addFact(kindWallsOnly, d.key, d.theirs.Value)
	}
	if oursIsLater && d.theirs != nil {
		l.addFact(kindLeave, d.key, d.theirs.Value)
	}
	if oursIsLater {
		l.addFact(kindOwnLink, d.key, byHand)
	} else if d.ours != nil {
		l.listLeftByFeeds(n, d.key, ours)
	}
}

// listLeftByFeeds follows the removal or change of a link, which is applied as a person's. A feed that names the folder or group
// again is then held back, but must still bring its walls, unless it had gone on naming it there against a person's word.
func (l *lister) listLeftByFeeds(n *news, key []byte, link keys.Fact) {
	r := restriction{Kind: kindRecord, Key: keys.PinKey(key), Folder: string(link.Target)}
	place := "folder"
	if link.Relation == keys.MemberOf {
		r.Folder, r.Group, place = "", string(link.Target), "group"
	}
	_, pin, _ := parsePair[wire.PermissionPin](n.changed[string(r.Key)].pair) // listPinned reports a malformed one
	isOverruled := slices.ContainsFunc(pin.GetWishes(), func(wish *wire.PermissionPin_Wish) bool {
		return isFeedsWish(wish, []byte(r.Folder)) && !wish.Restricts
	})
	if !isOverruled && slices.ContainsFunc(sourcesOf(link), isFeed) {
		l.add(r, "apply the %s's walls if a feed repeats %s", place, quoteRow(link))
	}
}

func isFeed(source string) bool { return source != keys.ByHand && source != keys.FolderSource }

func isFeedsWish(wish *wire.PermissionPin_Wish, folder []byte) bool {
	return wish.Present && isFeed(wish.Source) && bytes.Equal(wish.Target, folder)
}

// withWallsOf returns a parent's pin in which each feed's request for a folder brings that folder's walls and level.
// The requests in a membership's pin name no folder.
func withWallsOf(folder string, value []byte) ([]byte, error) {
	var pin wire.PermissionPin
	if err := pin.UnmarshalVT(value); err != nil {
		return nil, err
	}
	for _, wish := range pin.Wishes {
		wish.Restricts = wish.Restricts || isFeedsWish(wish, []byte(folder))
	}
	return pin.MarshalVT()
}

func (l *lister) addFact(k kind, key, value []byte) {
	fact, _ := keys.ParseFact(key, value) // the key has been parsed before
	fact.WallsOnly = fact.WallsOnly || k == kindWallsOnly
	verb := "set"
	if k == kindRemove || k == kindLeave {
		verb = "revoke"
	}
	l.add(restriction{Kind: k, Key: key, Value: value}, "%s %s", verb, quoteRow(fact))
}

// noteLeftOut names a change that opens access, unless a person has closed the same fact here.
func (l *lister) noteLeftOut(p pair, ours, theirs keys.Fact) {
	switch {
	case l.edits[token.Permissions].isClosedByHand(p.key):
	case ours.Restricts():
		if p.ours != nil && (p.theirs == nil || theirs.Strength() < ours.Strength()) {
			l.leftOut = append(l.leftOut, "the end of "+quoteRow(ours))
		}
	case p.theirs == nil || theirs.WallsOnly:
	case ours.Relation == keys.Level && theirs.Level() <= ours.Level():
	case p.ours == nil || ours.WallsOnly || !bytes.Equal(ours.Target, theirs.Target):
		l.leftOut = append(l.leftOut, quoteRow(theirs))
	}
}

// quoteRow writes a fact as an export's row.
func quoteRow(f keys.Fact) string {
	switch f.Relation {
	case keys.Level:
		return strconv.Quote(fmt.Sprint(f.Name(), " level ", f.Level()))
	case keys.Suspended:
		return strconv.Quote(f.Name() + " suspended true")
	default:
		r := f.Relationship()
		if f.Relation.IsEnd() {
			r.Subject += " " + trail.FormatTime(f.Until)
		}
		return strconv.Quote(r.Object + " " + r.Relation + " " + r.Subject)
	}
}

func sourcesOf(f keys.Fact) []string { return strings.Split(f.Sources(), ",") }

func isByHand(f keys.Fact) bool { return slices.Contains(sourcesOf(f), keys.ByHand) }

// factCommand returns the command that applies restrictions of one kind, given our records of their keys. It is that of
// a person without the right to lift any, so that later loads respect them.
func factCommand(list []restriction, ours []*wire.Op) (*wire.PermissionCommand, error) {
	switch list[0].Kind {
	case kindOrigin, kindKeepOut:
		return lateMovesCommand(list), nil
	case kindDeparture, kindLeaver:
		return departuresCommand(list)
	case kindSpelling, kindOldName:
		return namesCommand(list)
	default:
	}
	req := &picketv1.WritePermissionsRequest{AllowUnknown: true, KeepWalls: true}
	// A walls-only membership in place of one that grants there must end no grant under the user's other names.
	command := &wire.PermissionCommand{Raw: &wire.RawWrite{}, StandIns: list[0].Kind == kindWallsOnly || list[0].Adds}
	for i, r := range list {
		fact, err := keys.ParseFact(r.Key, r.Value)
		if err != nil {
			return nil, err
		}
		switch p := (pair{key: r.Key, ours: ours[i], theirs: &wire.Op{Value: r.Value}}); {
		case r.Lacked:
			for _, source := range sourcesOf(fact) {
				change := fact.Change(false)
				change.Source, change.Missing = source, true
				req.Changes = append(req.Changes, change)
			}
		case r.Kind == kindRemove || r.Kind == kindLeave || r.Kind == kindRelink && !r.Adds:
			req.Changes = append(req.Changes, repeated(fact, false))
		case r.Kind != kindRestrict:
			req.Changes = append(req.Changes, wallsOnlyChanges(fact)...)
		case isStricter(p):
			req.Changes = append(req.Changes, repeated(fact, true))
			unchanged := p.set(p.ours.GetValue()) // or a level or an end that a client has just set could be loosened
			unchanged.Delete = p.ours == nil
			command.Raw.Entries = append(command.Raw.Entries, unchanged)
		}
	}
	var err error
	command.Request, err = req.MarshalVT()
	return command, err
}

// repeated makes a connector's row as that connector. It reads its source again, so no stale file can undo the row,
// while as a person's the row would outlast every later pass.
func repeated(f keys.Fact, present bool) *picketv1.PermissionChange {
	change := f.Change(present)
	if isConnectors(f) {
		change.Source = f.Sources()
	}
	return change
}

func isConnectors(f keys.Fact) bool {
	name, _, _ := strings.Cut(f.Sources(), ".")
	return len(sourcesOf(f)) == 1 && name == keys.ConnectSource
}

// wallsOnlyChanges keeps a link's sources, whose loads may then grant or end it.
func wallsOnlyChanges(f keys.Fact) (changes []*picketv1.PermissionChange) {
	sources := sourcesOf(f)
	if i := slices.Index(sources, keys.FolderSource); i >= 0 { // a source that came after it would pin the link against it
		sources = append(slices.Delete(sources, i, i+1), keys.FolderSource)
	}
	f.WallsOnly = true
	for _, source := range sources {
		change := f.Change(true)
		change.Source = source
		changes = append(changes, change)
	}
	return changes
}
