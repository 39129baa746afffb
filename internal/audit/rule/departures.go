package rule

import (
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An exclusion is a revocation or an end by which the departure of an object keeps the user out.
type exclusion struct {
	object *past.Object
	holder string
	// rule is nil if a record of the departure is missing.
	rule *wire.FrozenRule
}

func (e exclusion) String() string {
	if e.rule == nil {
		return fmt.Sprintf("A record of where %s has been is missing, so nobody may read it.", e.object.Name)
	}
	cause := fmt.Sprintf("%s was a viewer of %s until %s", e.rule.Principal, e.holder, keys.FormatEnd(e.rule.Until))
	if e.rule.Principal == keys.Everyone {
		cause = e.holder + " was closed to all but its own viewers"
	} else if e.rule.Until == 0 {
		cause = fmt.Sprintf("%s was revoked from %s", e.rule.Principal, e.holder)
	}
	return fmt.Sprintf("Before %s moved, %s. That holds until someone lifts the row %s,%s,%s.",
		e.object.Name, cause, e.holder, keys.DepartureRelation, e.rule.Principal)
}

// addGrant counts apart one that lies above a departure which keeps the user out.
func (v *Verdict) addGrant(grant meeting) {
	if v.exclusions != nil {
		v.cutGrants++
	} else {
		v.grants = append(v.grants, grant)
	}
}

// exclusionsAt returns all by which an object's departures keep the user out.
func (a *Asker) exclusionsAt(object *past.Object) (found []exclusion) {
	for _, f := range object.Facts {
		if f.Relation != keys.Departure || !f.Has(a.revision) {
			continue
		}
		departure := a.record(f.Target).GetDeparture()
		if departure == nil {
			found = append(found, exclusion{object: object})
		}
		for _, name := range departure.GetExclusions() {
			rules := a.rules(name)
			if rules == nil {
				found = append(found, exclusion{object: object})
			}
			for _, rule := range rules.GetRules() {
				if !rule.Lifted && a.time >= rule.Until && a.isOrWas(rule.Principal, departure.Epoch) && !a.isSpared(rule, departure) {
					found = append(found, exclusion{object, rules.Holder, rule})
				}
			}
		}
	}
	return found
}

// rules returns those of a record, and those of its bases that no later one has replaced. It returns nil if any is missing.
func (a *Asker) rules(name string) *wire.FrozenRules {
	top := a.record(a.objects[name]).GetRules()
	if top.GetBase() == "" {
		return top
	}
	base := a.rules(top.Base)
	if base == nil {
		return nil
	}
	kept := slices.DeleteFunc(slices.Clone(base.Rules), func(rule *wire.FrozenRule) bool { return top.Find(rule.Principal) != nil })
	return &wire.FrozenRules{Holder: top.Holder, Rules: append(kept, top.Rules...)}
}

func (a *Asker) record(frozen *past.Object) *wire.Frozen {
	for _, f := range frozen.Facts {
		if f.Has(a.revision) {
			return f.Record
		}
	}
	return nil
}

// isOrWas reports whether a name is among the user's principals, or has been since an epoch began.
func (a *Asker) isOrWas(name string, epoch int64) bool {
	if name == keys.Everyone || a.is(a.objects[name]) {
		return true
	}
	if a.left == nil {
		a.left = map[string]int64{}
		for _, principal := range a.principals {
			for _, f := range principal.Facts {
				if f.Relation == keys.Leaver && f.Has(a.revision) {
					a.left[f.Target.Name] = max(a.left[f.Target.Name], f.Until)
				}
			}
		}
	}
	left, hasLeft := a.left[name]
	return hasLeft && left >= epoch
}

// isSpared reports whether the old path's viewers admit a user whom one of its rules names.
func (a *Asker) isSpared(rule *wire.FrozenRule, departure *wire.Departure) bool {
	grantees := map[string]bool{}
	for _, then := range rule.Grantees {
		grantees[then.Principal] = a.time < then.Until
	}
	if len(rule.Grantees) == 0 {
		for _, principal := range a.principals[:a.granting] {
			grantees[principal.Name] = true
		}
	}
	for _, name := range departure.Viewers {
		for _, viewer := range a.rules(name).GetRules() {
			if grantees[viewer.Principal] && a.time < viewer.Until {
				return true
			}
		}
	}
	return false
}
