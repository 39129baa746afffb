package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// copying is the permission store's gate while it is being made a copy of a survivor's.
func copying(old *survivor) gate {
	return gate(fmt.Sprintf("a catch-up is unfinished (to entry %d of term %d)", old.end.Index, old.end.Term))
}

func (c *catchUp) permissions(ctx context.Context, old *survivor) error {
	whyNot, err := c.beginCopy(ctx, old)
	if err != nil {
		return err
	}
	ours, err := c.readEdits(ctx, token.Permissions)
	if err == nil {
		err = c.credentials(ctx, old, ours)
	}
	if err == nil {
		err = c.histories(ctx, old, ours)
	}
	if err == nil && whyNot == "" {
		if !ours.some {
			return c.copyPermissions(ctx, old)
		}
		whyNot, err = "this cluster's permissions have been changed since the restore", c.endCopy(ctx, old)
	}
	if err != nil {
		return err
	}
	users, err := c.readRenamedUsers(ctx, old, ours)
	if err != nil {
		return err
	}
	if err := c.carryProvisionalWalls(ctx, old, ours); err != nil {
		return err
	}
	n, err := c.restrictPermissions(ctx, old, ours, users)
	if err == nil {
		err = c.followChangesHere(ctx, old, users)
	}
	if err == nil {
		err = c.directory(ctx, old, ours)
	}
	if err == nil {
		err = c.carryOthers(ctx, old, ours)
	}
	if err == nil {
		err = c.noteCaughtUp(ctx, old)
	}
	if err == nil {
		c.Say("Applied %d restrictions. Later grants are left out, and later memberships and folders bring only their walls, since %s. "+
			"Load the permissions again, and see picket lift.", n, whyNot)
	}
	return err
}

// followChangesHere extends the survivor's restrictions to what has been moved or renamed in this cluster.
func (c *catchUp) followChangesHere(ctx context.Context, old *survivor, users renamedUsers) error {
	edited, err := c.readEdits(ctx, token.Permissions)
	if err == nil {
		err = edited.noteRepeats(old)
	}
	if err != nil {
		return err
	}
	renamed, err := c.readRenames(ctx, old, edited, users)
	if err != nil {
		return err
	}
	at, err := c.Fence(ctx, token.Permissions)
	if err != nil {
		return err
	}
	left := &leavers{
		edited: edited, ours: factReader{get: c.getter(ctx, token.Permissions, at)}, theirs: factReader{get: old.Get},
		presentIDs: renamed.ours.present, eachTheirs: old.eachFact,
	}
	left.out.send = func(batch []restriction) error { return c.restrict(ctx, batch) }
	if err := left.run(); err != nil {
		return err
	}
	if len(left.given) > 0 {
		c.Say("What has left a folder or group here has been given its later walls and levels, as if by hand: %s.",
			wholeList(slices.Collect(maps.Keys(left.given))))
	}
	if len(c.best[token.Versions]) == 0 {
		if c.moves, err = c.guessMoves(ctx, renamed.theirs); err != nil {
			return err
		}
	}
	err = c.carryRenames(ctx, old, renamed, edited, left.mayHaveNews)
	return cmp.Or(err, left.theirs.err)
}

func (c *catchUp) credentials(ctx context.Context, old *survivor, ours *edits) error {
	var entries []*wire.RawWrite_Entry
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Control), func(p pair) error {
		if p.ours == nil || ours.areOursAlone(p) {
			return nil
		}
		value, err := credential.Narrow(p.key, p.ours.Value, p.theirs.GetValue())
		if string(value) != string(p.ours.Value) {
			entries = append(entries, swap(p.key, string(p.ours.Value), string(value))...)
		}
		return err
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	if _, err = write(ctx, c.Session, token.Permissions, operator.Write{Entries: entries}); err == nil {
		c.Say("Revoked or narrowed %d keys and sign-in settings.", len(entries))
	}
	return err
}

// beginCopy closes the gate if the survivor is fit to be copied, and otherwise says why it is not.
func (c *catchUp) beginCopy(ctx context.Context, old *survivor) (whyNot string, err error) {
	hold, err := readHold(ctx, c.Session)
	if err != nil {
		return "", err
	}
	switch {
	case hold == "":
		whyNot = "this cluster has been released"
	case !c.hasOneHistory():
		whyNot = "the old stores have had more than one history"
	case old.certain() < c.origin.has(token.Permissions, old.history()):
		whyNot = "what survives of the permission store may lack restrictions that this cluster has"
	case !c.versionsCover(old):
		whyNot = "what survives of the version store may lack a retraction that they depend on"
	default:
		entries := slices.Concat(swap(keys.HoldKey, hold, hold), swap(keys.RestoringKey, string(c.closed), string(copying(old))))
		_, err = write(ctx, c.Session, token.Permissions, operator.Write{Entries: entries})
		return "", err
	}
	if c.closed != "" {
		return "", errEarlierRun
	}
	return whyNot, nil
}

// versionsCover reports whether every version write that was acknowledged before one of the
// survivor's writes is in the backup, or has been caught up with (promise 3).
func (c *catchUp) versionsCover(old *survivor) bool {
	backup := c.origin.Backup
	// known is how far the version store is known, and follows what its last write came after.
	known, follows := c.origin.has(token.Versions, backup.Versions.History), backup.Permissions.Revision
	for _, v := range c.best[token.Versions] {
		known, follows = max(known, v.certain()), max(follows, v.Position.HighestStamp.GetRevision())
	}
	stamp := old.Position.HighestStamp
	sameHistory := stamp == nil || stamp.History == backup.Versions.History
	return sameHistory && stamp.GetRevision() <= known && old.Position.LastUnstamped <= follows
}

func (c *catchUp) copyPermissions(ctx context.Context, old *survivor) error {
	if err := c.forgetLeftOut(ctx, old); err != nil {
		return err
	}
	// From here on, no earlier survivor may be copied.
	if err := c.noteCaughtUp(ctx, old); err != nil {
		return err
	}
	after, err := c.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	out := batcher[*wire.RawWrite_Entry]{send: func(entries []*wire.RawWrite_Entry) error {
		return copying(old).write(ctx, c.Session, token.Permissions, operator.Write{Entries: entries, After: after, Bulk: true})
	}}
	err = compare(ctx, c.Session, old, nil, func(p pair) error {
		if !p.differs() || keys.BucketOf(p.key) == keys.Control {
			return nil
		}
		return out.add(&wire.RawWrite_Entry{Key: p.key, Value: p.theirs.GetValue(), Delete: p.theirs == nil})
	})
	if err == nil {
		err = out.flush()
	}
	if err == nil {
		err = c.endCopy(ctx, old)
	}
	if err == nil {
		c.Say("Permissions are now as they last were in the old cluster: %d records changed.", out.count)
	}
	return err
}

func (c *catchUp) endCopy(ctx context.Context, old *survivor) error {
	gate := copying(old)
	return gate.write(ctx, c.Session, token.Permissions, operator.Write{Entries: []*wire.RawWrite_Entry{gate.open()}})
}

// restrictPermissions writes restrictions as a person without the right to lift any would, so that later loads respect them.
func (c *catchUp) restrictPermissions(ctx context.Context, old *survivor, ours *edits, users renamedUsers) (int, error) {
	pins, err := c.laterPins(ctx, old, ours)
	if err != nil {
		return 0, err
	}
	plan := &restrictor{edited: ours, theirsAreLater: c.followsOurs(old), hasLaterHistory: c.hasLaterHistory(old)}
	plan.out.send = func(batch []restriction) error {
		if err := c.listUnkept(ctx, plan.unkept); err != nil { // first, in case this is interrupted
			return err
		}
		plan.unkept = nil
		return c.restrict(ctx, batch)
	}
	plan.eachFact = func(take func(pair) error) error {
		return compare(ctx, c.Session, old, keys.Through(keys.Principals), func(p pair) error {
			if isLifted, err := c.isLiftedHere(ctx, old, ours, p); err != nil || isLifted || users.isDirectorys(p.key, p.theirs, keys.Suspended) {
				return err
			}
			if (ours.areOursAlone(p) || users.hasLeftThere(p) || onlyLackedText(p)) && pins[string(keys.PinKey(p.key))] == nil {
				p.theirs = p.ours
			}
			return take(p)
		})
	}
	if err := c.listLeftOut(ctx, old, plan); err != nil {
		return 0, err
	}
	count, err := plan.run()
	if err == nil {
		err = c.copyPins(ctx, old, ours)
	}
	return count, err
}

// isLiftedHere reports whether a client has lifted a restriction that the old cluster left exactly as the backup has it.
// Another source or pin there might have kept that client from lifting it.
func (c *catchUp) isLiftedHere(ctx context.Context, old *survivor, ours *edits, p pair) (bool, error) {
	before := ours.before[string(p.key)]
	if p.ours != nil || before == nil || !bytes.Equal(before.Value, p.theirs.Value) {
		return false, nil
	}
	if fact, err := keys.ParseFact(p.key, before.Value); err != nil || !fact.Restricts() {
		return false, err
	}
	pin := pair{key: keys.PinKey(p.key)}
	found, err := old.Get([][]byte{pin.key}, nil)
	if len(found) > 0 {
		pin.theirs = found[0]
	}
	if err != nil || ours.mayHaveChanged(pin.key) {
		return ours.areOursAlone(pin), err
	}
	value, err := readRecord(ctx, c.Session, token.Permissions, pin.key)
	return value == string(pin.theirs.GetValue()), err
}

// restrict writes a batch. Its stand-ins need a command of their own.
func (c *catchUp) restrict(ctx context.Context, batch []restriction) error {
	for _, standIns := range []bool{false, true} {
		part := slices.DeleteFunc(slices.Clone(batch), func(r restriction) bool { return r.standsIn != standIns })
		if err := c.restrictAlike(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// restrictAlike writes a batch in parts if the store can't keep all of its walls at once.
func (c *catchUp) restrictAlike(ctx context.Context, batch []restriction) (err error) {
	if len(batch) == 0 {
		return nil
	}
	req := &picketv1.WritePermissionsRequest{AllowUnknown: true, KeepWalls: true}
	command := &wire.PermissionCommand{Raw: &wire.RawWrite{}, StandIns: batch[0].standsIn}
	for _, r := range batch {
		if r.change != nil {
			req.Changes = append(req.Changes, r.change)
		}
		command.Raw.Entries = append(command.Raw.Entries, r.entries()...)
	}
	if command.Request, err = req.MarshalVT(); err != nil {
		return err
	}
	_, err = send(ctx, c.Session, token.Permissions, operator.Write{Bulk: true}, command)
	if refusal.ReasonOf(err) != refusal.TooManyWalls {
		return err
	}
	half := len(batch) / 2
	if err := c.restrictAlike(ctx, batch[:half]); err != nil {
		return err
	}
	return c.restrictAlike(ctx, batch[half:])
}

// laterPins returns the survivor's pins of revocations that this cluster lacks, with what it has in their place.
// A grant that came and was revoked after the backup has left nothing else, and a feed may still have its row.
func (c *catchUp) laterPins(ctx context.Context, old *survivor, ours *edits) (map[string]*wire.RawWrite_Entry, error) {
	pins := map[string]*wire.RawWrite_Entry{}
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Pinned), func(p pair) error {
		stricter, err := theirPinIsStricter(p)
		if stricter && !ours.areOursAlone(p) {
			pins[string(p.key)] = p.set(p.theirs.Value)
		}
		return err
	})
	return pins, err
}

// theirPinIsStricter reports whether the survivor's pin keeps out a source that ours lets in.
func theirPinIsStricter(p pair) (bool, error) {
	ours, theirs, err := parsePair[wire.PermissionPin](p)
	onlyWeLetIn := func(source string) bool { return !slices.Contains(theirs.Agreed, source) }
	switch {
	case err != nil || p.theirs == nil:
		return false, err
	case !theirs.Closed: // it may still reserve a parent, or have the levels beneath one
		return p.ours == nil && (len(theirs.Beneath) > 0 || slices.ContainsFunc(theirs.Wishes, (*wire.PermissionPin_Wish).GetReserves)), nil
	case !ours.Closed:
		return true, nil
	case ours.Reopened != theirs.Reopened: // a reopened pin keeps out only the sources that it names
		return ours.Reopened, nil
	case isGuess(ours) && !isGuess(theirs) && slices.Equal(ours.Agreed, theirs.Agreed): // a release would lift what is theirs for good
		return true, nil
	}
	return slices.ContainsFunc(ours.Agreed, onlyWeLetIn) || bytes.Compare(capOf(theirs), capOf(ours)) < 0, nil
}

// isGuess reports whether a pin lists its fact as closed by a guess or a question.
func isGuess(pin *wire.PermissionPin) bool {
	return slices.ContainsFunc(pin.Wishes, func(wish *wire.PermissionPin_Wish) bool {
		return picketv1.HeldChange_Reason(wish.Reason) == picketv1.HeldChange_REASON_GUESSED
	})
}

// capOf returns the clearance that a pin lets a feed give beyond the present one, or nil.
func capOf(pin *wire.PermissionPin) []byte {
	for _, wish := range pin.Wishes {
		if wish.Source == keys.ByHand {
			return wish.Target
		}
	}
	return nil
}

// copyPins looks again, since the restrictions have made pins of their own.
func (c *catchUp) copyPins(ctx context.Context, old *survivor, ours *edits) error {
	pins, err := c.laterPins(ctx, old, ours)
	if err != nil {
		return err
	}
	for entries := range slices.Chunk(slices.Collect(maps.Values(pins)), batchRecords) {
		if _, err := write(ctx, c.Session, token.Permissions, operator.Write{Entries: entries, Bulk: true}); err != nil {
			return err
		}
	}
	return nil
}
