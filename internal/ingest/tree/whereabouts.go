package tree

import (
	"slices"

	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/traces"
)

// whereabouts is the stored documents that have or had one trace. It is worked out once, however many files gain the trace.
type whereabouts struct {
	holders []Holder
	// servers is those that serve it, as far as that is certain, and retractors those that have had it retracted.
	servers    []string
	retractors map[string]bool
	// keepers have it in their latest versions, and don't lose it to this import. losers do. formerLosers have lost it before.
	keepers, losers, formerLosers []string
	// wasCut says that some file has lost it once, even if that has it again.
	wasCut bool
	// unchecked is the keepers whose files can't be read from here. It is set by checkOutside.
	unchecked []string
	isChecked bool
	// lasting and active are what lastingServers and activeHolders have found.
	lasting *int
	active  *[]Holder
	// onlyMessagesLose is what areLosersMessages has found.
	onlyMessagesLose *bool
	// source and takers are what soleSource and takersAmongKeepers have found.
	source *string
	takers map[string]bool
	// isForm is what the method of that name has found for the file lastAsked.
	lastAsked string
	isForm    bool
	// isRetractedFromMissing and suspects are what those of forms.go have found. suspects is by whether the new file is a message.
	isRetractedFromMissing *bool
	suspects               map[bool][]string
}

func (w *whereabouts) isLost() bool {
	return w.wasCut || len(w.losers)+len(w.formerLosers)+len(w.unchecked) > 0
}

// gainedAt returns the traces that an arrival brings to its id, and that may link it to other files.
func (m *matcher) gainedAt(id string) traceset.Set { return m.broughtTo(id).Without(m.sharedForms[id]) }

// broughtTo is gainedAt with a share's forms.
func (m *matcher) broughtTo(id string) traceset.Set {
	if m.hadNoFile(id) {
		return m.has(id).Without(m.Stock.Traces)
	}
	return m.has(id).Without(m.had(id)).Without(m.Stock.Traces)
}

// findWhereabouts looks up the traces that the arrivals gain. A rename to an id that was never used gains none.
func (m *matcher) findWhereabouts() {
	m.readTraces(m.arrivals)
	var wanted []traceset.Trace
	for _, id := range m.arrivals {
		if !m.isPlainRename(id) {
			wanted = append(wanted, m.gainedAt(id)...)
		}
	}
	m.lookUp(traceset.NewSet(wanted...))
}

func (m *matcher) isPlainRename(id string) bool {
	former := m.formerName(id)
	return former != "" && m.stored[id] == nil && !m.hasText(former)
}

func (m *matcher) lookUp(wanted traceset.Set) {
	m.whereabouts = make(map[traceset.Trace]*whereabouts, len(wanted))
	var found map[traceset.Trace][]Holder
	var unread []string
	if m.err == nil && len(wanted) > 0 {
		found, unread, m.err = m.catalog.Holders(m.ctx, wanted)
	}
	for _, id := range unread {
		for _, t := range m.recoverUnread(id).Among(wanted) {
			found[t] = append(slices.DeleteFunc(found[t], func(h Holder) bool { return h.ID == id }), Holder{ID: id, Roles: traces.Served})
		}
	}
	nowhere := &whereabouts{isChecked: true}
	var toCompare []string
	for _, t := range wanted {
		m.whereabouts[t] = nowhere
		for _, h := range found[t] {
			toCompare = append(toCompare, h.ID)
		}
	}
	m.readAccess(slices.Concat(m.arrivalsAmong(toCompare), m.firstServers(found)))
	for t, holders := range found {
		m.whereabouts[t] = m.sortHolders(t, holders)
	}
}

// arrivalsAmong returns the arrivals, if there is any document to compare them with.
func (m *matcher) arrivalsAmong(others []string) []string {
	if len(others) == 0 {
		return nil
	}
	return m.arrivals
}

// firstServers returns the documents whose rules isOpen reads first, so that one call can bring those for all traces.
func (*matcher) firstServers(found map[traceset.Trace][]Holder) (ids []string) {
	for _, holders := range found {
		for _, h := range holders[:min(len(holders), witnessBatch)] {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

func (m *matcher) sortHolders(t traceset.Trace, holders []Holder) *whereabouts {
	w := &whereabouts{retractors: map[string]bool{}, suspects: map[bool][]string{}}
	for _, h := range holders {
		doc := m.stored[h.ID]
		if doc == nil {
			continue
		}
		w.holders, w.wasCut = append(w.holders, h), w.wasCut || h.Roles&traces.Cut != 0
		if h.Roles&traces.Served != 0 && h.Exact && !isVacant(doc) {
			w.servers = append(w.servers, h.ID)
		}
		if m.restrictsText(h.ID) && (h.Roles&traces.Retracted != 0 || h.Roles&traces.Served == 0) || h.Roles&traces.Retracted != 0 && !doc.GetHasRetractions() {
			w.retractors[h.ID] = true
		}
		isLatest := h.Roles&(traces.Served|traces.Retracted|traces.Gone) != 0
		switch {
		case m.lost[h.ID].Has(t):
			w.losers = append(w.losers, h.ID)
		case isLatest && m.isRenamed(h.ID):
			w.keepers = append(w.keepers, h.ID)
		case isLatest && m.wasRenamed(h.ID): // its later place speaks for it
		case isLatest && !isVacant(doc) && !m.gone[h.ID] && (isServed(doc) || h.Roles&traces.Cut == 0 || !m.HasLeft(h.ID)):
			w.keepers = append(w.keepers, h.ID)
		default:
			w.formerLosers = append(w.formerLosers, h.ID)
		}
	}
	w.formerLosers = m.presentPlaces(w)
	return w
}

// presentPlaces returns the ids that a trace's former losers have now, where their restrictions have gone.
func (m *matcher) presentPlaces(w *whereabouts) (ids []string) {
	for _, loser := range w.formerLosers {
		ids = append(ids, loser, m.lastPlaceOf(loser))
		// Its id may be another file's by now. A large family is a form and its copies.
		if family := m.familyOf(loser); !isVacant(m.stored[loser]) && len(family) <= manyFiles {
			ids = append(ids, family...)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	others := map[string]bool{}
	for _, id := range slices.Concat(w.keepers, w.losers) {
		others[id] = true
	}
	// A rename that has given its id to another file leaves the trace with its new one.
	return slices.DeleteFunc(besides("", ids), func(id string) bool { return others[id] || m.stored[id] == nil || m.wasRenamed(id) })
}

// activeHolders returns those of a trace's holders that it has gone or been copied from to a known file, or whose files are
// moved or changed. Each new file goes through them, and a footer may have a hundred thousand others.
func (m *matcher) activeHolders(t traceset.Trace) []Holder {
	w := m.whereabouts[t]
	if w.active == nil {
		w.active = new(slices.DeleteFunc(slices.Clone(w.holders), func(h Holder) bool {
			doc := m.stored[h.ID]
			hasTakers := len(m.transfersOf(h.ID, t)) > 0 || slices.ContainsFunc(m.linksFrom[h.ID], func(l *link) bool { return l.is(left) })
			isArrival := m.hasText(h.ID) && (isVacant(doc) || !m.isUnchanged(h.ID))
			return !hasTakers && !isArrival && doc.GetMovedTo() == "" && m.movedTo[h.ID] == ""
		}))
	}
	return *w.active
}

// checkOutside looks whether the keepers that the import doesn't cover still have a trace, so that it doesn't matter
// which folder is imported first.
func (m *matcher) checkOutside(t traceset.Trace) {
	w := m.whereabouts[t]
	if w.isChecked {
		return
	}
	w.isChecked, w.onlyMessagesLose, w.takers = true, nil, nil
	isCommon := m.isCommonInShares(t)
	w.keepers = slices.DeleteFunc(w.keepers, func(id string) bool {
		if m.isCovered(id) || m.isRenamed(id) || isCommon && m.isConnected(id) {
			return false
		}
		switch file := m.readOutside(id); {
		case file.isUnreadable:
			w.unchecked = append(w.unchecked, id)
		case !file.traces.Has(t):
			w.losers = append(w.losers, id)
			return true
		}
		return false
	})
}
