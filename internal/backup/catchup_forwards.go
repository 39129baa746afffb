package backup

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

// forwards are one store's renames and moves, by their old id.
type forwards map[string][]string

// reach returns a name, and all that it has become.
func (fs forwards) reach(name string) []string {
	names, seen := []string{name}, map[string]bool{name: true}
	for i := 0; i < len(names); i++ {
		for _, next := range fs[names[i]] {
			if !seen[next] {
				names, seen[next] = append(names, next), true
			}
		}
	}
	return names
}

// present returns the ids that a name's thing has now.
func (fs forwards) present(name string) []string {
	return slices.DeleteFunc(fs.reach(name), func(id string) bool { return len(fs[id]) > 0 || permissions.IsDeparture(id) })
}

// renames are both clusters' forwards.
type renames struct {
	ours, theirs forwards
	// madeHere has the old ids of those of ours that may be later than the restore.
	madeHere map[string]bool
	// entries bring in theirs.
	entries []*wire.RawWrite_Entry
	users   renamedUsers
}

// readRenames leaves the links from an id as they are if this cluster has since given that id to something else.
func (c *catchUp) readRenames(ctx context.Context, old *survivor, edited *edits, users renamedUsers) (*renames, error) {
	r := &renames{ours: forwards{}, theirs: forwards{}, madeHere: map[string]bool{}, users: users}
	return r, compare(ctx, c.Session, old, keys.NewSet(keys.Derived), func(p pair) error {
		if !permissions.IsAboutNames(p.key) {
			return nil
		}
		f, isForward := permissions.ParseForward(p.key)
		if isForward && p.theirs != nil {
			r.theirs[f.From] = append(r.theirs[f.From], f.To)
		}
		if isForward && p.ours != nil {
			r.ours[f.From] = append(r.ours[f.From], f.To)
			if _, isEdited := edited.before[string(p.key)]; isEdited || p.theirs == nil && edited.before == nil {
				r.madeHere[f.From] = true
			}
		}
		switch {
		case isForward && users[f.From] == f.From: // a name that is in use starts no link
		case p.ours == nil && !edited.areOursAlone(p) && isForward:
			r.entries = append(r.entries, p.set(f.WithoutGrants(p.theirs.Value)))
			if key := f.OldNameKey(); key != nil {
				r.entries = append(r.entries, &wire.RawWrite_Entry{Key: key})
			}
		case p.ours == nil && !edited.areOursAlone(p):
			r.entries = append(r.entries, &wire.RawWrite_Entry{Key: bytes.Clone(p.key), Value: bytes.Clone(p.theirs.Value)})
		case p.theirs == nil && isForward && c.followsOurs(old) && !edited.mayHaveChanged(p.key) && !edited.isCatchUps(p.key):
			// The old cluster has used the id again, and linked its earlier ones onward.
			r.entries = append(r.entries, &wire.RawWrite_Entry{Key: bytes.Clone(p.key), Delete: true})
		}
		return nil
	})
}

// carryRenames gives what has been renamed here all that the old cluster has closed, under whichever name that knew
// it by. It then brings in the old cluster's renames, and repeats under those names what was closed here.
func (c *catchUp) carryRenames(ctx context.Context, old *survivor, r *renames, edited *edits, isNews func(name string) bool) error {
	copies := c.copier(ctx)
	copied := map[[2]string]bool{}
	add := func(from, to string, vacated bool) error {
		if copied[[2]string{from, to}] {
			return nil
		}
		copied[[2]string{from, to}] = true
		return copies.add(copyOf(from, to, vacated))
	}
	var leftFolders, leftFiles [][2]string // the renames out of a folder that the old cluster may have restricted
	for _, start := range slices.Sorted(maps.Keys(r.madeHere)) {
		name := permissions.DepartedID(start)
		ours, theirs := r.ours.present(start), r.theirs.present(name)
		for _, from := range except(theirs, ours) {
			for _, to := range except(ours, theirs) {
				switch {
				case from != name || edited.caughtUp == nil || edited.caughtUp[name]:
					// An id that has been refilled here is in use, and may start no link.
					if err := add(from, to, from != name || name == start); err != nil {
						return err
					}
				case strings.HasPrefix(name, "folder:") && isNews(name):
					leftFolders = append(leftFolders, [2]string{from, to})
				case strings.HasPrefix(name, "doc:") && isNews(name):
					leftFiles = append(leftFiles, [2]string{from, to})
				}
			}
		}
	}
	for from, to := range c.wallsToCarry(isNews) {
		leftFiles = append(leftFiles, [2]string{from, to})
	}
	takers := map[string]bool{}
	for _, ids := range slices.Concat(leftFolders, leftFiles) { // a file keeps no wall that its new folder has
		takers[strconv.Quote(ids[1])] = true
		if err := add(ids[0], ids[1], false); err != nil {
			return err
		}
	}
	if len(takers) > 0 {
		c.Say("These get the present walls and levels of the places that they or their text came from, which the old cluster may have restricted: %s. "+
			"See picket revoke.", wholeList(slices.Collect(maps.Keys(takers))))
	}
	out := c.writer(ctx, token.Permissions)
	for _, step := range []func() error{copies.flush, func() error { return out.add(r.entries...) }, out.flush} {
		if err := step(); err != nil {
			return err
		}
	}
	if err := c.repeatUnderNewNames(ctx, old, edited, r); err != nil {
		return err
	}
	return c.forwardToTakers(ctx)
}

// forwardToTakers makes what is closed later, under an id that only the old cluster gave a file, reach that file's text here.
func (c *catchUp) forwardToTakers(ctx context.Context) (err error) {
	out := c.writer(ctx, token.Permissions)
	for _, m := range c.moves {
		for _, from := range m.theirsAlone {
			if m.staysHere { // an id that is in use starts no link
				err = cmp.Or(err, out.add(&wire.RawWrite_Entry{Key: permissions.Forward{From: "doc:" + m.from, To: "doc:" + from.ID}.Key(), Delete: true}))
			}
			for _, to := range m.takers {
				if to.getsWalls && to.ID != from.ID && from.Record.MovedTo == "" {
					key := permissions.Forward{From: "doc:" + from.ID, To: "doc:" + to.ID}.Key()
					err = cmp.Or(err, out.add(&wire.RawWrite_Entry{Key: key, Value: permissions.Merged()}))
				}
			}
		}
	}
	return cmp.Or(err, out.flush())
}

// copier returns a batcher of the changes that copyOf makes.
func (c *catchUp) copier(ctx context.Context) *batcher[*picketv1.PermissionChange] {
	write := func(changes []*picketv1.PermissionChange) error {
		req, err := (&picketv1.WritePermissionsRequest{Changes: changes, AllowUnknown: true, KeepWalls: true}).MarshalVT()
		if err == nil {
			_, err = send(ctx, c.Session, token.Permissions, operator.Write{Bulk: true}, &wire.PermissionCommand{Request: req, MayLift: true})
		}
		return err
	}
	return &batcher[*picketv1.PermissionChange]{send: func(changes []*picketv1.PermissionChange) error {
		return refusal.InHalves(changes, write)
	}, size: func(*picketv1.PermissionChange) int { return batchBytes / copiesAWrite }}
}

// wallsToCarry yields the old cluster's name for a file, with each of ours that its text has left for. Only the version
// store knows these where a file was split, or its id was used again.
func (c *catchUp) wallsToCarry(isNews func(name string) bool) iter.Seq2[string, string] {
	return func(yield func(from, to string) bool) {
		for _, m := range c.moves {
			for _, from := range m.givers() {
				if from.Record.MovedTo != "" || !isNews("doc:"+from.ID) {
					continue
				}
				for _, to := range m.takers {
					// A copy to an id that has been left would end its forwards.
					if to.getsWalls && to.Record.MovedTo == "" && to.ID != from.ID && !yield("doc:"+from.ID, "doc:"+to.ID) {
						return
					}
				}
			}
		}
	}
}

// guessMoves stands in for readMoves where no replica of the version store is at hand. It knows a file's places in
// the old cluster only by the permission store's forwards, and so takes an id that was used again for the same file's.
func (c *catchUp) guessMoves(ctx context.Context, theirs forwards) (moves []move, _ error) {
	edited, err := c.readEdits(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	at, err := c.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	links, err := c.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.AllLinksPrefix}})
	givers, departures := map[string]bool{}, map[string][]string{}
	for key := range links.Values {
		if from, _, _ := keys.ParseLinkKey([]byte(key)); edited.mayHaveChanged([]byte(key)) {
			givers[from] = true
		}
	}
	for start := range theirs {
		departures[permissions.DepartedID(start)] = append(departures[permissions.DepartedID(start)], start)
	}
	ours := c.ourTracer(ctx, at, edited)
	for _, from := range slices.Sorted(maps.Keys(givers)) {
		m := move{from: from, giver: ours.Record(from)}
		for _, l := range ours.Links(from) {
			if edited.before == nil || edited.linked[[2]string{from, l.To}] > 0 {
				m.addTakers(l, ours, edited)
			}
		}
		names := theirs.present("doc:" + from)
		for _, start := range departures["doc:"+from] {
			names = append(names, theirs.present(start)...)
		}
		m.theirs = placesNamed(names)
		m.theirsAlone = c.unusedHere(placesNamed(theirs.present("doc:"+from)), from, ours)
		m.takers = slices.DeleteFunc(m.takers, func(t taker) bool { return t.IsPending() || isAmong(t.ID, m.theirs) })
		moves = append(moves, m)
	}
	for _, from := range slices.Sorted(maps.Keys(edited.replaced)) {
		if len(theirs["doc:"+from]) > 0 {
			moves = append(moves, c.stay(from, edited.replaced[from][0].Number, placesNamed(theirs.present("doc:"+from)), ours)...)
		}
	}
	return moves, cmp.Or(err, ours.Err())
}

func placesNamed(names []string) (places []versions.Place) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		places = append(places, versions.Place{ID: strings.TrimPrefix(name, "doc:"), Record: &wire.Version{}})
	}
	return places
}

// copiesAWrite keeps the walls that one write's copies must keep within the store's bound.
const copiesAWrite = 100

func copyOf(from, to string, vacated bool) *picketv1.PermissionChange {
	c := &picketv1.CopyRestrictions{From: from, To: to, Vacated: vacated}
	change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}}
	if strings.HasPrefix(from, "user:") || strings.HasPrefix(from, "group:") {
		change.Source = keys.DirectorySource // which suspends an old name, and means nothing by that for the new one
	} else {
		c.Guessed, c.Placed = true, true
	}
	return change
}

func except(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// repeatUnderNewNames writes again what was closed here under a name that is now forwarded, and so forwards it.
func (c *catchUp) repeatUnderNewNames(ctx context.Context, old *survivor, edited *edits, r *renames) error {
	isForwarded := func(name string) bool { return len(r.theirs[name]) > 0 }
	out := batcher[restriction]{send: func(batch []restriction) error { return c.restrict(ctx, batch) }}
	if err := out.add(r.users.suspensions()...); err != nil {
		return err
	}
	changed, err := c.changedFacts(ctx, old, edited)
	if err != nil {
		return err
	}
	for _, key := range changed {
		fact, err := keys.ParseFact([]byte(key), nil)
		if err != nil || !isForwarded(fact.Name()) && !isForwarded(string(fact.Target)) {
			continue // it is no fact, or is about other names
		}
		pinKey, pin := keys.PinKey([]byte(key)), &wire.PermissionPin{}
		stored, err := c.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{[]byte(key), pinKey}})
		if err = cmp.Or(err, pin.UnmarshalVT(stored.Values[string(pinKey)])); err != nil {
			return err
		}
		value, present := stored.Values[key]
		fact, _ = keys.ParseFact([]byte(key), value) // the key has just been parsed
		isPinned := pin.Closed && !pin.Reopened && len(pin.Agreed) == 0
		isRevoked := !present && (edited.before[key] != nil || isPinned) && (fact.Relation == keys.Viewer || fact.Relation == keys.MemberOf)
		isLowered := isPinned && fact.Relation == keys.Level && !fact.Restricts()
		now := &wire.Op{Key: []byte(key), Value: value}
		isByRename := present && r.users.isDirectorys(now.Key, now, keys.Suspended) ||
			!isPinned && r.users.isDirectorys(now.Key, edited.before[key], keys.MemberOf)
		if !isByRename && (isRevoked || isLowered || present && fact.Restricts()) {
			err = out.add(restriction{change: fact.Change(present), unless: now})
		}
		if err != nil {
			return err
		}
	}
	return out.flush()
}

// changedFacts returns, in order, keys that include those of all facts which clients have changed or pinned here.
func (c *catchUp) changedFacts(ctx context.Context, old *survivor, edited *edits) (_ []string, err error) {
	changed := map[string]bool{}
	for key := range edited.before {
		changed[strings.TrimPrefix(key, string(keys.PinKey(nil)))] = true // a revocation may leave nothing but a pin
	}
	if edited.before == nil { // whatever the survivor lacks may have been closed here
		buckets := keys.Through(keys.Principals)
		buckets.Add(keys.Pinned)
		err = compare(ctx, c.Session, old, buckets, func(p pair) error {
			if p.differs() {
				changed[strings.TrimPrefix(string(p.key), string(keys.PinKey(nil)))] = true
			}
			return nil
		})
	}
	return slices.Sorted(maps.Keys(changed)), err
}
