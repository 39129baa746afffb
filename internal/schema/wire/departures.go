package wire

import (
	"iter"
	"slices"
	"strings"
)

// Find returns the rule that names a principal, or nil.
func (r *FrozenRules) Find(principal string) *FrozenRule {
	i, found := slices.BinarySearchFunc(r.GetRules(), principal, func(rule *FrozenRule, name string) int {
		return strings.Compare(rule.Principal, name)
	})
	if !found {
		return nil
	}
	return r.Rules[i]
}

// Standing returns the rules that are not lifted.
func (r *FrozenRules) Standing() *FrozenRules {
	return &FrozenRules{Holder: r.GetHolder(), Rules: slices.DeleteFunc(slices.Clone(r.GetRules()), (*FrozenRule).GetLifted)}
}

// Layers are frozen rules, and then the bases that they are a difference from. The first that has a principal decides.
type Layers []*FrozenRules

// LayersOf returns those under a name, or nil if a record is missing.
func LayersOf(name string, record func(name string) *Frozen) (l Layers) {
	for name != "" {
		rules := record(name).GetRules()
		if rules == nil {
			return nil
		}
		l, name = append(l, rules), rules.Base
	}
	return l
}

// Find returns the rule that stands for a principal, or nil.
func (l Layers) Find(principal string) *FrozenRule {
	for _, layer := range l {
		if rule := layer.Find(principal); rule.GetLifted() {
			return nil
		} else if rule != nil {
			return rule
		}
	}
	return nil
}

// All yields the rules that stand, in no order.
func (l Layers) All() iter.Seq[*FrozenRule] {
	return func(yield func(*FrozenRule) bool) {
		for i, layer := range l {
			for _, rule := range layer.Rules {
				isReplaced := slices.ContainsFunc(l[:i], func(above *FrozenRules) bool { return above.Find(rule.Principal) != nil })
				if !rule.Lifted && !isReplaced && !yield(rule) {
					return
				}
			}
		}
	}
}

// Holder returns the document or folder whose revocations or ends these are.
func (l Layers) Holder() string {
	if len(l) == 0 {
		return ""
	}
	return l[0].Holder
}

// Flat returns the rules that stand as one record.
func (l Layers) Flat() *FrozenRules {
	return &FrozenRules{Holder: l.Holder(), Rules: slices.SortedFunc(l.All(), CompareRules)}
}

// CompareRules gives the order of a record's rules.
func CompareRules(a, b *FrozenRule) int { return strings.Compare(a.Principal, b.Principal) }
