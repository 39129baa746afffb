package versions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// An Account is a document's record in one cluster, and which of its restrictions are provisional there. Neither is nil.
type Account struct {
	Record      *wire.Version
	Provisional *wire.ProvisionalVersion
}

// all returns its restrictions, the permanent ones included.
func (a Account) all() provisional.Restrictions {
	list := provisional.Restrictions(a.Provisional.Restrictions)
	for _, own := range restrictionsIn(a.Record) {
		if list.Find(own) == nil {
			list = list.Add(own, 0)
		}
	}
	return list
}

// ownExpiry returns who has set the permanent expiry, if there is one.
func (a Account) ownExpiry() (source string, isShortened, exists bool) {
	if !slices.ContainsFunc(a.all(), isPermanentExpiry) {
		return "", false, false
	} else if len(a.Provisional.Restrictions) == 0 {
		return a.Record.ExpirySource, a.Record.ExpiryShortened, true
	}
	return a.Provisional.ExpirySource, a.Provisional.ExpiryShortened, true
}

func isPermanentExpiry(r *wire.Restriction) bool {
	return r.Kind == wire.Restriction_KIND_EXPIRY && provisional.IsPermanent(r)
}

// JoinAccounts is for a catch-up, which gives a document the restrictions of both clusters. One of those stays provisional
// just if each cluster that has it has it provisionally. The result is nil if none does.
func JoinAccounts(a, b Account) *wire.ProvisionalVersion {
	joined := &wire.ProvisionalVersion{}
	var list provisional.Restrictions
	hasOwnExpiry := false
	for _, sides := range [][2]Account{{a, b}, {b, a}} {
		other := sides[1].all()
		for _, r := range sides[0].all() {
			// The other side may have the same page without an entry. It then shares the paths of all the retracted text.
			if r.Kind != wire.Restriction_KIND_MARKS || other.Find(retractedText()) == nil || other.Find(r) != nil {
				list = list.Add(r, r.Since)
			}
		}
		if source, isShortened, exists := sides[0].ownExpiry(); exists {
			if hasOwnExpiry && source != joined.ExpirySource {
				source = "" // only a person may postpone it
			}
			joined.ExpirySource, joined.ExpiryShortened, hasOwnExpiry = source, joined.ExpiryShortened || isShortened, true
		}
	}
	joined.Restrictions = list.Without(func(r *wire.Restriction) bool {
		return r.Kind == wire.Restriction_KIND_EXPIRY && slices.ContainsFunc(list, func(own *wire.Restriction) bool {
			return isPermanentExpiry(own) && own.Number < r.Number
		})
	})
	if len(provisional.Restrictions(joined.Restrictions).Without(provisional.IsPermanent)) == 0 {
		return nil
	}
	return joined
}
