package scim

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/google/uuid"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
)

// mostMembersAStep keeps a large group from holding up other writes.
const mostMembersAStep = 500

// maxAttributes bounds a record, which is written again whenever its groups change.
const maxAttributes = 64 << 10

// An edit changes a resource's attributes, and says what becomes of its members. With an error, it has still done all
// that it could read.
type edit func(attributes object) (membership, error)

// A membership is a change to a group's members.
type membership struct {
	// wanted says for each id whether it is to be a member, and onlyThose that no other is.
	wanted    map[string]bool
	onlyThose bool
}

type directory struct{ store Store }

func (d directory) create(ctx context.Context, k kind, change edit) (id string, _ error) {
	id = uuid.NewString()
	members, err := d.apply(ctx, k, change, func(*step) (*record, error) {
		return &record{id: id, Kind: k.name, Attributes: object{}, Created: time.Now().UTC(), Groups: map[string]string{}}, nil
	})
	if err != nil {
		return id, err
	}
	return id, d.changeMembers(ctx, id, members)
}

// update applies a request's removals even if the rest is refused, since a directory repeats a refused request as it is.
func (d directory) update(ctx context.Context, k kind, id string, change edit) error {
	members, err := d.apply(ctx, k, change, func(s *step) (*record, error) { return s.record(k, id) })
	if err != nil {
		return cmp.Or(d.applyRemovals(ctx, k, id, change), err)
	}
	return d.changeMembers(ctx, id, members)
}

// applyRemovals does only what closes access: it deactivates a user, or takes members out of a group.
func (d directory) applyRemovals(ctx context.Context, k kind, id string, change edit) error {
	var members membership
	err := inOneStep(ctx, d.store, func(s *step) error {
		r, err := s.record(k, id)
		if err != nil {
			return err
		}
		asked := maps.Clone(r.Attributes)
		delete(asked, "active")
		members, _ = change(asked) // the caller has that error
		s.guardOnly()
		if members.onlyThose {
			s.delete(listKey(id))
		}
		if asked["active"] != false {
			return nil
		}
		r.Attributes["active"] = false
		if err := s.suspendUser(r); err != nil {
			return err
		}
		return s.save(r)
	})
	if err != nil {
		return err
	}
	return d.removeMembers(ctx, id, members)
}

// apply changes a resource's attributes, and returns what is to become of its members.
func (d directory) apply(ctx context.Context, k kind, change edit, load func(*step) (*record, error)) (membership, error) {
	var members membership
	err := inOneStep(ctx, d.store, func(s *step) error {
		r, err := load(s)
		if err != nil {
			return err
		}
		before := maps.Clone(r.Attributes)
		if members, err = change(r.Attributes); err != nil {
			return err
		}
		if size := r.Attributes.size(); size > maxAttributes && size > before.size() {
			return errTooLarge("the attributes that are kept may take %d bytes", maxAttributes)
		}
		if err := s.index(k, r, before); err != nil {
			return err
		}
		if k.isGroup() {
			err = s.nameGroup(r)
		} else {
			err = s.followUser(r, before)
		}
		if err != nil {
			return err
		}
		if k.isGroup() && reflect.DeepEqual(before, r.Attributes) {
			s.guardOnly(listKey(r.id))
		}
		if members.onlyThose {
			s.delete(listKey(r.id))
		}
		return s.save(r)
	})
	return members, err
}

// index checks a resource's name, and keeps the keys that find it.
func (s *step) index(k kind, r *record, before object) error {
	name := r.Attributes.text(k.nameAttribute)
	if err := k.checkName(name, before.text(k.nameAttribute)); err != nil {
		return err
	}
	s.unindex(k, r.id, before)
	if external := r.Attributes.text("externalId"); external != "" {
		s.put(externalKey(k, external, r.id), r.id)
	}
	free, err := s.claim(nameKey(k, name), r.id)
	if err == nil && !free {
		return errTaken("another %s has the %s %q", k.name, k.nameAttribute, name)
	}
	return err
}

func (s *step) unindex(k kind, id string, attributes object) {
	if name := attributes.text(k.nameAttribute); name != "" {
		s.delete(nameKey(k, name))
	}
	if external := attributes.text("externalId"); external != "" {
		s.delete(externalKey(k, external, id))
	}
}

func (s *step) nameGroup(r *record) error {
	name := "group:" + r.Attributes.text("displayName")
	if slices.Contains(r.Names, name) {
		return nil
	}
	if err := s.fetch(deletedKey(name)); err != nil {
		return err
	}
	wasAnothers := len(s.read[string(deletedKey(name))]) > 0
	s.delete(deletedKey(name))
	s.takeName(name, wasAnothers)
	if wasAnothers && len(r.Names) == 0 { // its members need a name to wait under
		r.Names = []string{"group:scim-" + r.id}
		s.put(keys.DirectoryHolderKey(r.Names[0]), r.id)
	}
	if len(r.Names) > 0 {
		s.nestNames(r.Names, name, wasAnothers)
	}
	r.Names = append(r.Names, name)
	free, err := s.claim(keys.DirectoryHolderKey(name), r.id)
	if err != nil || !free {
		return cmp.Or(err, errTaken("rules on %q still apply to the group that had this name: delete that, or choose another", name))
	}
	spellings, err := s.store.Spellings(s.ctx, name, true)
	for _, similar := range spellings {
		if !slices.Contains(r.Names, similar) {
			return errTaken("rules on %q would not apply to %q, since case counts: spell it that way, or choose another name", similar, name)
		}
	}
	return err
}

// nestNames makes the rules on a group's new name hold for its members, and the walls for those of any earlier name.
func (s *step) nestNames(earlier []string, name string, wasAnothers bool) {
	first, last := earlier[0], earlier[len(earlier)-1]
	s.vacate(last, name) // for members from other sources
	s.equate(name, first)
	if wasAnothers { // it has a deleted group's grants, so a person must let these members in
		s.join(first, name)
		s.joinForWalls(first, name).Source = keys.ByHand
	}
	s.join(first, name)
	if last != first {
		s.joinForWalls(last, name)
	}
}

// changeMembers takes members out before it puts any in. Each step holds by itself, so a repeat finishes the rest.
func (d directory) changeMembers(ctx context.Context, group string, m membership) error {
	if err := d.removeMembers(ctx, group, m); err != nil {
		return err
	}
	joining := slices.DeleteFunc(slices.Sorted(maps.Keys(m.wanted)), func(id string) bool { return !m.wanted[id] })
	return d.moveInSteps(ctx, group, joining, m.wanted)
}

func (d directory) removeMembers(ctx context.Context, group string, m membership) (err error) {
	ids := slices.Sorted(maps.Keys(m.wanted))
	if m.onlyThose {
		if ids, err = (&step{ctx: ctx, store: d.store}).idsUnder(memberKey(group, "")); err != nil {
			return err
		}
	}
	return d.moveInSteps(ctx, group, slices.DeleteFunc(ids, func(id string) bool { return m.wanted[id] }), m.wanted)
}

// moveInSteps goes on past a member who has too many walls to move, and then returns that refusal.
func (d directory) moveInSteps(ctx context.Context, group string, ids []string, wanted map[string]bool) (refused error) {
	for size := mostMembersAStep; len(ids) > 0; {
		batch := ids[:min(size, len(ids))]
		err := inOneStep(ctx, d.store, func(s *step) error { return s.moveMembers(group, batch, wanted) })
		switch {
		case err != nil && refusal.ReasonOf(err) != refusal.TooManyWalls:
			return err
		case err != nil && len(batch) > 1:
			size = len(batch) / 2
		default:
			ids, refused = ids[len(batch):], cmp.Or(refused, err)
		}
	}
	return refused
}

// moveMembers passes over ids that name nothing: a directory may list people who are not assigned to Picket.
func (s *step) moveMembers(groupID string, ids []string, wanted map[string]bool) error {
	members, err := s.records(ids...)
	if err != nil {
		return err
	}
	group, err := s.record(groups, groupID)
	if err != nil {
		return err
	}
	s.guardOnly(listKey(groupID))
	s.closesNothing = !slices.ContainsFunc(ids, func(id string) bool { return !wanted[id] })
	for _, id := range ids {
		if !wanted[id] { // also without a record: a catch-up may have brought the membership of somebody who was deleted here
			s.delete(memberKey(groupID, id))
		}
	}
	for _, member := range members {
		if member.id == groupID {
			continue
		}
		if wanted[member.id] {
			s.delete(listKey(groupID))
			member.Groups[groupID] = group.Names[0]
			s.put(memberKey(groupID, member.id), member.id)
			s.guard(memberKey(groupID, member.id))
			s.join(member.Names[0], group.Names[0])
		} else {
			delete(member.Groups, groupID)
			names, err := s.namesHeldBy(member)
			if err != nil {
				return err
			}
			for _, name := range names {
				s.leave(name, group.Names[0])
			}
		}
		if err := s.save(member); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(ids, func(id string) bool { return wanted[id] }) {
		return nil // so no other change to the group can hold a removal up
	}
	return s.save(group)
}

// remove suspends a user, or empties a group, and takes either out of its groups.
func (d directory) remove(ctx context.Context, k kind, id string) error {
	for hasMembers := true; hasMembers; {
		err := inOneStep(ctx, d.store, func(s *step) error {
			r, err := s.record(k, id)
			if err != nil {
				return err
			}
			members, err := s.idsUnder(memberKey(id, ""))
			if hasMembers = len(members) > 0; err == nil && !hasMembers {
				return s.forget(k, r)
			}
			s.guardOnly()
			s.delete(listKey(id))
			return err
		})
		if err == nil && hasMembers {
			err = d.changeMembers(ctx, id, membership{onlyThose: true})
		}
		if errors.Is(err, scimerrors.ScimErrorResourceNotFound(id)) {
			return cmp.Or(d.saveWhatWasRead(ctx), err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// saveWhatWasRead makes a write that changes nothing. A directory takes "not found" to mean that its deletion is done,
// yet one replica may have applied that before a majority has. A write is acknowledged only after all before it are saved.
func (d directory) saveWhatWasRead(ctx context.Context) error {
	return inOneStep(ctx, d.store, func(s *step) error {
		s.guardOnly()
		s.closesNothing = true
		s.delete(keys.DirectoryRecordKey("none"))
		return nil
	})
}

func (s *step) forget(k kind, r *record) error {
	s.guardOnly()
	s.delete(keys.DirectoryRecordKey(r.id))
	s.unindex(k, r.id, r.Attributes)
	for _, id := range slices.Sorted(maps.Keys(r.Groups)) {
		s.delete(memberKey(id, r.id))
		s.leave(r.Names[0], r.Groups[id])
	}
	if !k.isGroup() {
		return s.forgetUser(r)
	}
	for i, name := range r.Names {
		s.put(deletedKey(name), r.id)
		if s.delete(keys.DirectoryHolderKey(name)); i > 0 {
			s.leave(r.Names[0], name)
		}
		if i > 1 {
			s.leave(r.Names[i-1], name)
		}
	}
	return nil
}

func (s *step) add(change *picketv1.PermissionChange) *picketv1.PermissionChange {
	s.changes = append(s.changes, change)
	return change
}

func (s *step) resume(user string) {
	s.add(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Resume{Resume: user}})
}

func (s *step) suspend(user string) *picketv1.PermissionChange {
	return s.add(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: user}})
}

func (s *step) join(member, group string) *picketv1.PermissionChange {
	r := &picketv1.Relationship{Object: group, Relation: "member", Subject: member}
	return s.add(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}})
}

func (s *step) joinForWalls(member, group string) *picketv1.PermissionChange {
	change := s.join(member, group)
	change.GetAdd().Relation = keys.MemberWalls
	return change
}

func (s *step) leave(member, group string) *picketv1.PermissionChange {
	r := &picketv1.Relationship{Object: group, Relation: "member", Subject: member}
	return s.add(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: r}})
}

func (s *step) vacate(from, to string) {
	s.addCopy(&picketv1.CopyRestrictions{From: from, To: to, Vacated: true})
}

// takeName stops what closes a name from being forwarded. If it was another's, their earlier names no longer lead to it.
func (s *step) takeName(name string, wasAnothers bool) {
	s.addCopy(&picketv1.CopyRestrictions{From: name, To: name, Refilled: wasAnothers})
}

// equate tells the store that a user has another spelling, or that a group is about to be nested in a further name.
func (s *step) equate(other, name string) {
	s.addCopy(&picketv1.CopyRestrictions{From: other, To: name, Guessed: true})
}

func (s *step) addCopy(c *picketv1.CopyRestrictions) {
	s.add(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}})
}
