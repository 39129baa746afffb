package permissions

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// answer applies a person's word on some hops to the restrictions and links that have come over them.
func (w *writer) answer(a provisional.Answer) {
	if a.Release && !w.mayLift {
		w.fail(errNoRight("a release"))
		return
	}
	for _, hop := range a.Hops {
		key := keys.PairKey(hop.Giver, hop.Taker)
		w.guardAnswer(a, key, hop.Taker)
		if a.Release && hop.Kind == wire.Hop_KIND_REVOKED_FOLDER {
			w.set(key, nil) // so that a repeat of the move doesn't withhold it again
		}
	}
	for _, object := range a.Objects {
		for _, s := range w.provisionalSlots(object) {
			w.answerSlot(a, s)
		}
	}
	w.answerLinks(a)
	w.answerOrigins(a)
	for _, key := range a.Guesses {
		w.answerGuess(a, w.load(key))
	}
}

// guardAnswer has a late copy of a release refused once its key has been closed or kept again.
func (w *writer) guardAnswer(a provisional.Answer, key []byte, name string) {
	if a.Release {
		w.tx.Opens(key, name)
	} else {
		w.tx.Closes(key)
	}
}

func (w *writer) answerSlot(a provisional.Answer, before *slot) {
	if len(before.provisional) == 0 { // its record is void
		w.delete(keys.ProvisionalFactKey(before.key))
		return
	}
	standing, _ := a.Split(before.provisional)
	if standing.Equal(before.provisional) {
		return
	}
	after := before.clone()
	after.provisional = standing.Without(provisional.IsPermanent)
	for _, r := range standing {
		if provisional.IsPermanent(r) && !w.isStrayGate(before) {
			after.impose(r, keys.ByHand)
		}
	}
	w.store(before, after)
	w.guardAnswer(a, after.key, after.fact.Name())
}

func (w *writer) answerLinks(a provisional.Answer) {
	var touched []Forward
	w.scan(keys.Derived.Key(forwardPrefix), func(key, value []byte) {
		if f, ok := ParseForward(key); ok && a.Touches(w.parseLink(f.To, value).paths) {
			touched = append(touched, f)
		}
	})
	for _, f := range touched {
		value, _ := w.get(f.Key())
		to := w.parseLink(f.To, value)
		var stands bool
		if to.paths, stands = a.Apply(to.paths); stands {
			w.setLink(f.From, to)
		} else {
			w.deleteLink(f.From, f.To)
		}
		w.guardAnswer(a, linksKey(f.From), f.To)
	}
}

// answerGuess is for what a copy that was not provisional has closed by a guess, as all did in earlier releases.
// A release is the lift that picket lift lists, except that it gives a withheld id its own folder.
func (w *writer) answerGuess(a provisional.Answer, before *slot) {
	request := before.guess()
	if request == nil {
		return
	}
	if before.fact.Relation == keys.Parent {
		request = before.ownPlace()
	}
	if a.Release && request != nil && !w.isGate(before.fact.Name(), before.fact.Relation, string(before.fact.Target)) {
		w.req = &picketv1.WritePermissionsRequest{Lift: true, AllowUnknown: true}
		w.apply(keys.Held(before.fact, request).Change)
		return
	}
	after := before.clone()
	if after.dropRequest(keys.ByHand); a.Release {
		after.pin = nil // the next import places it
	}
	w.store(before, after)
	w.guardAnswer(a, after.key, after.fact.Name())
}

// ownPlace returns the request that would put a withheld id where it would lie but for a guess, or nil.
func (s *slot) ownPlace() *wire.PermissionPin_Wish {
	if displaced := s.guess().Displaced; len(displaced) > 0 {
		for _, request := range s.feedsRequests() {
			if reason(request.Reason) == pinned {
				return request
			}
		}
		return &wire.PermissionPin_Wish{Source: keys.ByHand, Present: true, Target: displaced}
	}
	for _, request := range append(s.feedsRequests(), s.requestOf(keys.FolderSource)) {
		if reason(request.GetReason()) == pinned {
			return request
		}
	}
	return nil
}
