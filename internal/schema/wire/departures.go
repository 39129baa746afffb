package wire

import (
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
