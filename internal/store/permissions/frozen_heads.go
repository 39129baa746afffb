package permissions

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A folder with many viewers or exclusions is read whole only when something first leaves it. Its head then names the
// frozen records, and each later change at the folder is listed beside that. The next move reads only those changes,
// and freezes them as a difference. So a move costs the same however widely its folder is shared.

// These begin keys in the bucket keys.Derived. The digit is the format's version.
const (
	// headPrefix and a folder hold a wire.FrozenHead.
	headPrefix = "FrozenHead1/"
	// changedPrefix, a folder, its head's generation, a kind of change and a principal list a change since that head.
	// Each generation has a prefix of its own, so that no scan passes the deleted keys of the earlier ones.
	changedPrefix = "FrozenSince1/"
	// watchPrefix, a user or group and a folder say that the folder's head has frozen the principal's memberships.
	watchPrefix = "FrozenGroups1/"
)

// The kinds of change.
const viewerChange, memberChange = "v", "m"

var (
	headKeys, watchKeys = keys.Derived.Key(headPrefix), keys.Derived.Key(watchPrefix)
	// eraKey counts the changes of memberships that too many heads watched for each to be told. A head of an earlier era is stale.
	eraKey = keys.Derived.Key("FrozenEra1")
)

// These are variables only so that tests can reach them in small worlds.
var (
	// leastForHead is the number of viewers from which a folder gets a head. An exclusion counts as exclusionWeight of them.
	leastForHead = 64
	// mostWatchersTold bounds what a change of memberships costs.
	mostWatchersTold = 1000
)

// exclusionWeight allows for the groups that are frozen with a revoked user.
const exclusionWeight = 8

func (k *records) era() uint64 {
	value, _ := k.get(eraKey)
	era, _ := binary.Uvarint(value)
	return era
}

// readHead returns nil if the folder has none.
func (k *records) readHead(folder string) *wire.FrozenHead {
	value, exists := k.get(indexKey(headPrefix, folder, ""))
	if !exists {
		return nil
	}
	head := &wire.FrozenHead{}
	k.fail(head.UnmarshalVT(value))
	return head
}

func (k *records) saveHead(folder string, head *wire.FrozenHead) {
	value, err := head.MarshalVT()
	k.fail(err)
	k.set(indexKey(headPrefix, folder, ""), value)
}

func changesPrefix(folder string, head *wire.FrozenHead) []byte {
	return binary.BigEndian.AppendUint64(indexKey(changedPrefix, folder, ""), head.Generation)
}

// headOf returns an object's frozen rules as they stood before the request, or nil if it is quick to read whole.
func (f *freezer) headOf(object string) *wire.FrozenHead {
	if f.w.frozen == nil || !isFolder(object) {
		return nil
	}
	return memo(&f.heads, object, func() *wire.FrozenHead {
		head := f.w.readHead(object)
		if head == nil {
			if len(f.view.ownViewers(object).until)+exclusionWeight*len(f.view.exclusionsOf(object).until) < leastForHead {
				return nil
			}
			head = &wire.FrozenHead{Stale: true}
		}
		f.refresh(object, head)
		return head
	})
}

// refresh brings a head up to date. The request's own changes are listed only when it ends.
func (f *freezer) refresh(folder string, head *wire.FrozenHead) {
	prefix, era := changesPrefix(folder, head), f.w.era()
	changes := f.w.suffixes(prefix)
	if len(changes) == 0 && !head.Stale && head.Era == era {
		return
	}
	var viewers, members []string
	for _, change := range changes {
		f.w.delete(slices.Concat(prefix, []byte(change)))
		if viewer, isViewer := strings.CutPrefix(change, viewerChange); isViewer {
			viewers = append(viewers, viewer)
		} else {
			members = append(members, strings.TrimPrefix(change, memberChange))
		}
	}
	excluded := viewers
	if head.Stale {
		head.Viewers, head.Revocations, head.Ends = f.putViewers(f.view.ownViewers(folder).until), "", nil
		viewers, excluded = nil, slices.Collect(maps.Keys(f.view.exclusionsOf(folder).until))
	}
	head.Viewers = f.amend(head.Viewers, "", viewers, func(viewer string, _ *wire.FrozenRule) *wire.FrozenRule {
		return f.view.viewerRule(folder, viewer)
	})
	for _, ends := range head.Ends {
		ends.Rules = f.amendEnds(ends.Rules, folder, excluded, scope{owner: ends.Owner})
	}
	excluded = slices.Concat(excluded, f.revokedIn(head.Revocations, members, head.Era != era))
	head.Revocations = f.amendRevocations(head.Revocations, folder, excluded, scope{})
	f.watch(folder, head.Revocations, excluded)
	head.Generation, head.Stale, head.Era = head.Generation+1, false, era
	f.w.saveHead(folder, head)
}

// revokedIn returns the revoked users whose frozen groups have one of some members, or all of those users.
func (f *freezer) revokedIn(revocations string, members []string, all bool) (users []string) {
	if !all && !slices.ContainsFunc(members, isGroup) {
		return members
	}
	for rule := range f.layers(revocations).All() {
		then := &wire.FrozenRules{Rules: rule.Grantees}
		if all || slices.ContainsFunc(members, func(member string) bool { return then.Find(member) != nil }) {
			users = append(users, rule.Principal)
		}
	}
	return users
}

// watch has a folder's head told when the groups of some revoked users change.
func (f *freezer) watch(folder, revocations string, users []string) {
	layers, watched := f.layers(revocations), map[string]bool{}
	for _, user := range users {
		for _, then := range layers.Find(user).GetGrantees() {
			watched[then.Principal] = true
		}
	}
	for _, principal := range slices.Sorted(maps.Keys(watched)) {
		f.w.set(indexKey(watchPrefix, principal, folder), nil)
	}
}

// viewerRule returns nil for a principal that has no grant at a folder.
func (w *writer) viewerRule(folder, viewer string) *wire.FrozenRule {
	until := w.endOfGrant(folder, keys.ViewerEnd, viewer)
	if until == 0 || !w.has(keys.FactKey(folder, keys.Viewer, viewer)) {
		return nil
	}
	return &wire.FrozenRule{Principal: viewer, Until: until}
}

func (f *freezer) amendRevocations(name, folder string, viewers []string, in scope) string {
	return f.amend(name, folder, viewers, func(viewer string, _ *wire.FrozenRule) *wire.FrozenRule {
		if !slices.ContainsFunc(f.states(in), func(w *writer) bool { return w.load(keys.FactKey(folder, keys.Viewer, viewer)).isRevoked() }) {
			return nil
		}
		return f.withGrantees(&wire.FrozenRule{Principal: viewer})
	})
}

func (f *freezer) amendEnds(name, folder string, viewers []string, in scope) string {
	return f.amend(name, folder, viewers, func(viewer string, _ *wire.FrozenRule) (rule *wire.FrozenRule) {
		for _, w := range f.states(in) {
			end := w.load(keys.FactKey(folder, keys.ViewerEnd, viewer))
			if end.present && !in.spares(w, end) && (rule == nil || keys.ParseEnd(end.target) < rule.Until) {
				rule = &wire.FrozenRule{Principal: viewer, Until: keys.ParseEnd(end.target)}
			}
		}
		return rule
	})
}

// changedNow returns the viewers of a folder that the request has changed, if those count.
func (f *freezer) changedNow(folder string, in scope) []string {
	if !in.withNew {
		return nil
	}
	return slices.Collect(maps.Keys(f.w.frozen.viewers[folder]))
}

// endsAt returns the ends of a head, less those of an authoritative source.
func (f *freezer) endsAt(folder string, head *wire.FrozenHead, owner string) string {
	if i := slices.IndexFunc(head.Ends, func(ends *wire.FrozenHead_Ends) bool { return ends.Owner == owner }); i >= 0 {
		return head.Ends[i].Rules
	}
	name := f.amendEnds("", folder, f.view.targets(folder, keys.ViewerEnd), scope{owner: owner})
	head.Ends = append(head.Ends, &wire.FrozenHead_Ends{Owner: owner, Rules: name})
	f.w.saveHead(folder, head)
	return name
}

// exclusionsByHead is readExclusions for a folder that has a head.
func (f *freezer) exclusionsByHead(folder string, head *wire.FrozenHead, in scope) (all []exclusions) {
	isCutOff := false
	for _, w := range f.states(in) {
		isCutOff = isCutOff || w.excludesOthers(folder)
		for _, s := range w.provisionalSlots(folder) {
			if s.fact.Relation == keys.Viewer || s.fact.Relation == keys.ViewerEnd {
				all = append(all, f.suspectedExclusions(s)...)
			}
		}
	}
	changed := f.changedNow(folder, in)
	for _, name := range []string{f.amendRevocations(head.Revocations, folder, changed, in), f.amendEnds(f.endsAt(folder, head, in.owner), folder, changed, in)} {
		if name != "" {
			all = append(all, exclusions{holder: folder, name: name})
		}
	}
	if isCutOff {
		all = append(all, f.everyoneAt(folder))
	}
	return all
}

// viewersByHead returns a folder's frozen viewers, or "" if no head has them. If it has none left, those are its new name's.
func (f *freezer) viewersByHead(folder string, in scope) string {
	head := f.headOf(folder)
	if head.GetViewers() != "" {
		return f.narrowedNow(head.Viewers, folder, f.changedNow(folder, in))
	}
	if f.w.frozen == nil || !isFolder(folder) || head == nil && len(f.view.ownViewers(folder).until) > 0 {
		return ""
	}
	later := slices.DeleteFunc(slices.Clone(f.live.reach(folder)[1:]), func(p place) bool { return !p.isSame() })
	if len(later) != 1 {
		return ""
	}
	name := f.headOf(later[0].name).GetViewers()
	if name == "" || !in.withNew {
		return name
	}
	return f.narrowedNow(name, folder, slices.Collect(maps.Keys(f.live.exclusionsOf(folder).until)))
}

// narrowedNow returns frozen viewers less the revocations and ends that some of them have at a folder after the request.
func (f *freezer) narrowedNow(name, folder string, viewers []string) string {
	return f.amend(name, "", viewers, func(viewer string, was *wire.FrozenRule) *wire.FrozenRule {
		grant := f.live.load(keys.FactKey(folder, keys.Viewer, viewer))
		until := min(was.GetUntil(), f.live.endOfGrant(folder, keys.ViewerEnd, viewer))
		if until == 0 || grant.shown().isRevoked() || grant.isSuspectedRevoked() {
			return nil
		}
		return &wire.FrozenRule{Principal: viewer, Until: until}
	})
}
