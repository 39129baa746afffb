package versions

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/provisional"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Expiry and retractions pass between documents in many ways, some of which a gateway has worked out. None of those
// knows of questions. Instead a review watches the command, and afterwards accounts for each restriction of each
// document that it has written: it was there, or a giver offers it over a link, or the command names it.
// What can't be accounted for is permanent. The account is stored only while some of it is provisional.

// A review is a store.Txn that remembers what a command has written.
type review struct {
	store.Txn
	// holdsOldID says that an old id is to be listed, perhaps for a move whose question the command has yet to record.
	holdsOldID bool

	// before has the records of the documents that were written, as they were.
	before map[string][]byte
	// pages has, by document, the names of the pages of marks that were written, and whether each is new.
	pages map[string]map[string]bool
	// ownPages has the keys of those that were made from their document's own text.
	ownPages map[string]bool

	// inherited has the pairs of documents between which the command has copied marks.
	inherited map[idPair]bool

	// confirmed has the documents whose records were found to be as the command wants them.
	confirmed map[string]bool

	cmd        *wire.VersionCommand
	now        int64
	suspicions []*picketv1.Suspicion
	verdicts   []uint32
	// acts is what the command itself says, by document.
	acts    map[string]*acts
	isPurge bool
	// due has the documents whose accounts may change.
	due map[string]bool
	// restricts says that it retracts something, or sets an expiry.
	restricts bool
	// offered and arriving are what the methods of those names have found.
	offered  map[string]provisional.Restrictions
	arriving map[string][]arrival
	// open has the documents whose accounts are being worked out. If one is reached again, the command is cyclic,
	// and the document offers what it did in the last round.
	open              map[string]bool
	lastOffered       map[string]provisional.Restrictions
	isCyclic, isTrial bool
	// changed has the accounts to store.
	changed map[string]*wire.ProvisionalVersion
}

// acts is what a command says of one document.
type acts struct {
	// chunks are retracted, or with whole all of it is.
	chunks []uint32
	whole  bool
	// deletes says that a feed deletes it as an old id, so that no release may serve it again.
	deletes bool
	// reached has those chunks too that a retraction of another document has reached.
	reached []uint32
	// setsExpiry says that a person gives it an expiry, or none. put may name one too.
	setsExpiry bool
	put        *wire.VersionCommand_Put
	// givers has those that the command names for it, and whether each gives more than its retracted text.
	givers map[string]bool
	// loaded has the marks that a load makes of its text. If it is retracted as a whole, they last as long as that.
	loaded fingerprint.Marks
	// quotations are those of its put.
	quotations []*wire.VersionCommand_Quotation
	// asked is what its own questions add.
	asked provisional.Restrictions
}

// An arrival is a restriction that a giver offers. If it isn't sure to pass, it counts only where nothing else explains a change.
type arrival struct {
	*wire.Restriction
	passes bool
	// overPart says that a link on its way carries only some sentences.
	overPart bool
}

func retraction() *wire.Restriction { return &wire.Restriction{Kind: wire.Restriction_KIND_RETRACTED} }

func waiting() *wire.Restriction { return &wire.Restriction{Kind: wire.Restriction_KIND_WAITING} }

// retractedText stands for all that a record knows of retracted text, but for the pages that have an entry of their own.
func retractedText() *wire.Restriction {
	return &wire.Restriction{Kind: wire.Restriction_KIND_RETRACTED_TEXT}
}

func expiryAt(micros int64) *wire.Restriction {
	return &wire.Restriction{Kind: wire.Restriction_KIND_EXPIRY, Number: micros}
}

func pageOfMarks(name []byte) *wire.Restriction {
	return &wire.Restriction{Kind: wire.Restriction_KIND_MARKS, Value: name}
}

// Set implements store.Txn.
func (r *review) Set(key, value []byte) error {
	switch bucket := keys.BucketOf(key); {
	case bucket < keys.Partitions:
		id := string(keys.Name(key))
		if _, seen := r.before[id]; !seen {
			old, _, err := r.Get(key)
			if r.before[id] = bytes.Clone(old); err != nil {
				return err
			}
		}
	case bucket == keys.Marks:
		id, _, err := keys.ParseMarksPage(key, value)
		_, existed, getErr := r.Get(key)
		if err = cmp.Or(err, getErr); err != nil {
			return err
		}
		if r.pages[id] == nil {
			r.pages[id] = map[string]bool{}
		}
		name := string(key[len(keys.MarksPrefix(id)):])
		r.pages[id][name] = r.pages[id][name] || !existed
	}
	return r.Txn.Set(key, value)
}

// Closes implements store.Txn. A restriction that reaches a document may change nothing only because of a provisional one.
func (r *review) Closes(key []byte) {
	if keys.BucketOf(key) < keys.Partitions {
		r.confirmed[string(keys.Name(key))] = true
	}
	r.Txn.Closes(key)
}

func (r *review) actsOn(id string) *acts {
	if r.acts[id] == nil {
		r.acts[id] = &acts{givers: map[string]bool{}}
	}
	return r.acts[id]
}

// beginReview applies a command's answer and questions, and comes before its other work.
func (w *writer) beginReview(cmd *wire.VersionCommand) *review {
	if w.tx.Protocol() < 5 || w.err != nil {
		return nil
	}
	if cmd.Answer != nil {
		w.answer(provisional.AnswerOf(cmd.Answer), cmd.Time)
		w.answerOldIDs(cmd.Answer)
	}
	r := &review{
		Txn: w.tx, cmd: cmd, confirmed: map[string]bool{}, ownPages: map[string]bool{}, inherited: map[idPair]bool{},
		before: map[string][]byte{}, pages: map[string]map[string]bool{}, now: cmd.Time, acts: map[string]*acts{},
		suspicions: w.parseSuspicions(cmd.Suspicions), verdicts: make([]uint32, len(cmd.Suspicions)),
		isPurge: cmd.Retention.GetPurge() != nil,
	}
	for i, s := range r.suspicions {
		if s.Reason != picketv1.Suspicion_REASON_OLD_ID {
			r.verdicts[i] = uint32(w.askAt(s, cmd.Time))
			r.noteQuestion(s, picketv1.Verdict(r.verdicts[i]))
		}
	}
	r.noteActs(cmd)
	for _, file := range cmd.Withdrawals {
		if w.isDeletion(file) {
			r.actsOn(file.Id).deletes = true
		}
	}
	r.restricts = len(cmd.Retracts) > 0 || cmd.Expire != nil
	w.tx = r
	return r
}

// noteQuestion is for the questions that hold something back by themselves.
func (r *review) noteQuestion(s *picketv1.Suspicion, verdict picketv1.Verdict) {
	id, isDocument := strings.CutPrefix(s.Taker, "doc:")
	held := waiting()
	if s.Reason == picketv1.Suspicion_REASON_DOUBTED_TEXT {
		held.Kind = wire.Restriction_KIND_DOUBTED_TEXT
	} else if !s.Waits {
		return
	}
	if isDocument && verdict == picketv1.Verdict_VERDICT_UNSPECIFIED {
		r.actsOn(id).asked = append(r.actsOn(id).asked, provisional.Passed(held, provisional.HopFor(s)))
	}
}

// noteActs must see the command before the retractions that it implies are added.
func (r *review) noteActs(cmd *wire.VersionCommand) {
	for _, retract := range cmd.Retracts {
		if !retract.Implied && (!retract.Inherited || len(retract.Chunks) == 0) {
			a := r.actsOn(retract.Id)
			a.chunks, a.whole = append(a.chunks, retract.Chunks...), a.whole || len(retract.Chunks) == 0
		}
	}
	for _, id := range cmd.Expire.GetIds() {
		r.actsOn(id).setsExpiry = true
	}
	name := func(id string, givers []string, givesAll bool) {
		for _, from := range givers {
			r.actsOn(id).givers[from] = r.actsOn(id).givers[from] || givesAll
		}
	}
	for _, p := range cmd.Puts {
		if p.NamedExpiry != nil {
			r.actsOn(p.Id).put = p
		}
		r.noteLoaded(p.Id, p.Version)
		r.noteQuotations(p)
		name(p.Id, p.Inherits, false)
		name(p.Id, slices.Concat(p.MovedFrom, p.MadeFrom), true)
	}
	for _, n := range cmd.Notes {
		r.noteLoaded(n.Id, n.Learned)
		name(n.Id, n.Inherits, false)
		name(n.Id, slices.Concat(n.MovedFrom, n.MadeFrom), true)
		if n.Transfer.GetLeft() && n.Transfer.To != "" {
			name(n.Transfer.To, []string{n.Id}, true)
		}
	}
}

// noteLoaded takes a put's version, or what a note has learned. Only a load gives either a digest.
func (r *review) noteLoaded(id string, v *wire.Version) {
	if r.Protocol() >= wire.LoadsProtocol && len(v.GetDigest()) > 0 && len(v.GetMarks()) > 0 {
		r.actsOn(id).loaded = v.Marks
	}
}

// withLoadedPage gives the page of those marks the paths of the whole document's retraction.
func (r *review) withLoadedPage(id string, list provisional.Restrictions) provisional.Restrictions {
	whole := list.Find(retraction())
	if r.acts[id] == nil || len(r.acts[id].loaded) == 0 || whole == nil || provisional.IsPermanent(whole) {
		return list
	}
	key, _ := keys.MarksPage(id, r.acts[id].loaded)
	if name := key[len(keys.MarksPrefix(id)):]; r.pages[id][string(name)] {
		return list.Add(provisional.With(pageOfMarks(name), whole.Paths), r.now)
	}
	return list
}

// endReview comes after all of a command's other work, and returns the verdicts on its suspicions.
func (w *writer) endReview(r *review) []uint32 {
	if r == nil {
		return nil
	}
	w.tx = r.Txn
	if r.restricts {
		w.askAboutEarlierGuesses(slices.Collect(maps.Keys(r.before)))
	}
	anyAsked, err := w.tx.HasPrefix(keys.AllPairsPrefix)
	w.err = cmp.Or(w.err, err)
	if anyAsked || r.holdsOldID || !w.protocol7 && w.hasPrefix(keys.ProvisionalVersionKey("")) { // the upgrade lists old ids without asking
		w.accountForAll(r)
	}
	for i, s := range r.suspicions {
		if s.Reason == picketv1.Suspicion_REASON_OLD_ID {
			r.verdicts[i] = uint32(w.ask(s))
		}
	}
	return r.verdicts
}

func (w *writer) accountForAll(r *review) {
	for _, retract := range r.cmd.Retracts {
		r.actsOn(retract.Id).reached = append(r.actsOn(retract.Id).reached, retract.Chunks...)
	}
	r.due = map[string]bool{}
	for id := range r.before {
		r.due[id] = !keys.IsCopy(id)
	}
	for id, a := range r.acts {
		r.due[id] = r.due[id] || len(a.asked) > 0
		r.confirmed[id] = r.confirmed[id] || a.put != nil
	}
	for _, id := range slices.Sorted(maps.Keys(r.confirmed)) {
		r.due[id] = r.due[id] || r.confirmed[id] && w.loadRestrictions(id) != nil
	}
	maps.DeleteFunc(r.due, func(_ string, isDue bool) bool { return !isDue })
	if w.accountOnce(r, false); r.isCyclic {
		// Documents that take from each other would each find the other's restrictions unexplained. So what the
		// givers offer is first passed round until it settles.
		r.lastOffered = nil
		for range mostRounds {
			w.accountOnce(r, true)
			isSettled := maps.EqualFunc(r.offered, r.lastOffered, provisional.Restrictions.Equal)
			if r.lastOffered = r.offered; isSettled {
				break
			}
		}
		w.accountOnce(r, false)
	}
	for _, id := range slices.Sorted(maps.Keys(r.changed)) {
		w.saveRestrictions(id, r.changed[id])
		w.tx.Closes(keys.ProvisionalVersionKey(id))
	}
}

// mostRounds bounds the work on a command's cycles. What is unexplained after that is permanent.
const mostRounds = 8

// accountOnce works out every account that is due. A trial makes nothing permanent for being unexplained.
func (w *writer) accountOnce(r *review, isTrial bool) {
	r.offered, r.arriving, r.open = map[string]provisional.Restrictions{}, map[string][]arrival{}, map[string]bool{}
	r.changed, r.isTrial = map[string]*wire.ProvisionalVersion{}, isTrial
	for _, id := range slices.Sorted(maps.Keys(r.due)) {
		w.account(r, id)
	}
}

func (w *writer) loadRestrictions(id string) *wire.ProvisionalVersion {
	value, ok := w.get(keys.ProvisionalVersionKey(id))
	if !ok {
		return nil
	}
	record := &wire.ProvisionalVersion{}
	w.err = cmp.Or(w.err, record.UnmarshalVT(value))
	return record
}

func (w *writer) saveRestrictions(id string, record *wire.ProvisionalVersion) {
	if len(provisional.Restrictions(record.Restrictions).Without(provisional.IsPermanent)) > 0 {
		w.setMessage(keys.ProvisionalVersionKey(id), record)
	} else {
		w.delete(keys.ProvisionalVersionKey(id))
	}
}

// restrictionsIn returns a record's, as permanent ones.
func restrictionsIn(v *wire.Version) (all provisional.Restrictions) {
	if v.Expires != nil {
		all = append(all, expiryAt(*v.Expires))
	}
	if keys.WhollyRetracted(v) {
		all = append(all, retraction())
	}
	// Chunks that are held back for no marks are left from a release, until the next load.
	if rest := (&wire.Version{Marked: v.Marked, RetractedChunks: v.RetractedChunks}); keys.HasRetractions(v) &&
		(v.RetractedAt > 0 || v.MarkPages > 0 || len(v.RetractedChunks) == 0 || keys.Unmarked(rest) || keys.IsForgotten(v)) {
		all = append(all, retractedText())
	}
	return all
}

// account brings a document's account up to date, once, and returns all that it has had during the command.
func (w *writer) account(r *review, id string) provisional.Restrictions {
	if list, done := r.offered[id]; done {
		r.isCyclic = r.isCyclic || r.open[id]
		return list
	}
	v, stored := w.load(id), w.loadRestrictions(id)
	before := v
	if value, isWritten := r.before[id]; isWritten {
		before = &wire.Version{}
		w.err = cmp.Or(w.err, before.UnmarshalVT(value))
	}
	record := &wire.ProvisionalVersion{ExpirySource: before.ExpirySource, ExpiryShortened: before.ExpiryShortened}
	if stored != nil {
		record = &wire.ProvisionalVersion{Restrictions: stored.Restrictions, ExpirySource: stored.ExpirySource, ExpiryShortened: stored.ExpiryShortened}
	}
	had := provisional.Restrictions(record.Restrictions)
	for _, own := range restrictionsIn(before) {
		if had.Find(own) == nil {
			had = had.Add(own, 0)
		}
	}
	if r.offered[id] = had; r.lastOffered[id] != nil {
		r.offered[id] = r.lastOffered[id]
	}
	a := cmp.Or(r.acts[id], &acts{})
	if !r.due[id] {
		return had
	}
	r.open[id] = true
	list := w.withArrivals(r, id, v, had)
	delete(r.open, id)
	list = r.withLoadedPage(id, a.addOwn(list, before, record, r.isPurge))
	if a.setsExpiry && v.Expires != nil {
		list = list.Add(expiryAt(*v.Expires), 0)
	}
	if v.Number != before.Number {
		list = list.Without(func(x *wire.Restriction) bool {
			return x.Kind == wire.Restriction_KIND_WAITING || x.Kind == wire.Restriction_KIND_DOUBTED_TEXT && a.asked.Find(x) == nil
		})
	}
	for _, asked := range a.asked {
		list = list.Add(asked, r.now)
	}
	list = w.matchRecord(id, v, list)
	for _, x := range restrictionsIn(v) {
		if !r.isTrial && list.Find(x) == nil {
			list = list.Add(x, 0)
		}
	}
	record.Restrictions = list
	if (stored != nil || len(list.Without(provisional.IsPermanent)) > 0) && !proto.Equal(record, stored) {
		r.changed[id] = record
	}
	r.offered[id] = slices.Concat(list, had.Without(func(x *wire.Restriction) bool { return list.Find(x) != nil }))
	return r.offered[id]
}

// withArrivals adds to a document's account what its givers have passed to it.
func (w *writer) withArrivals(r *review, id string, v *wire.Version, had provisional.Restrictions) provisional.Restrictions {
	present := restrictionsIn(v)
	if len(present) == 0 {
		return had
	}
	list, offeredPages, arrivals := had, map[string]bool{}, w.arrivals(r, id)
	isExplained := func(a arrival) bool {
		passesToo := func(other arrival) bool { return other.passes && provisional.IsSame(other.Restriction, a.Restriction) }
		return had.Find(a.Restriction) != nil ||
			a.overPart && a.Kind != wire.Restriction_KIND_RETRACTED_TEXT && slices.ContainsFunc(arrivals, passesToo)
	}
	for _, a := range arrivals {
		if a.Kind == wire.Restriction_KIND_MARKS {
			// A page that was there without an entry goes on sharing the paths of all the document's retracted text.
			if offeredPages[string(a.Value)] = true; !r.pages[id][string(a.Value)] && had.Find(a.Restriction) == nil {
				continue
			}
		}
		if a.passes || present.Find(a.Restriction) != nil && !isExplained(a) {
			list = list.Add(a.Restriction, r.now)
		}
	}
	return list.Without(func(x *wire.Restriction) bool {
		_, isWritten := r.pages[id][string(x.Value)]
		return x.Kind == wire.Restriction_KIND_MARKS && isWritten &&
			(!offeredPages[string(x.Value)] || r.ownPages[string(keys.MarksPrefix(id))+string(x.Value)])
	})
}

// arrivals returns what a document's givers offer it in this command. One that the command neither writes nor names
// only passes on what its own givers offer.
func (w *writer) arrivals(r *review, id string) (all []arrival) {
	if found, done := r.arriving[id]; done {
		return found
	}
	r.arriving[id] = nil
	links, named := map[string]link{}, cmp.Or(r.acts[id], &acts{}).givers
	for from := range named {
		links[from] = link{from, id, &wire.MoveRecord{Kind: part}}
	}
	for _, l := range w.linksTo(id) { // the latest from each giver counts
		links[l.from] = l
	}
	for _, from := range slices.Sorted(maps.Keys(links)) {
		hop := w.hopOver(links[from])
		givesAll, isNamed := named[from]
		// Retracted text crosses a link only with a retraction, or where the command copies it. A giver that is merely
		// written too, as for its cut, must not make permanent what another's question has brought.
		givesText := isNamed || r.inherited[idPair{from, id}] || len(r.cmd.Retracts) > 0
		if _, isWritten := r.before[from]; !isWritten && !isNamed {
			for _, a := range w.arrivals(r, from) {
				if givesText || !isText(a.Restriction) {
					all = append(all, arrival{provisional.Passed(a.Restriction, hop), a.passes && links[from].isMove(), a.overPart || links[from].Kind == part})
				}
			}
			continue
		}
		for _, offered := range w.offeredBy(r, from) {
			// Between files, an expiry comes with any text.
			withText := isText(offered) || isNamed && offered.Kind == wire.Restriction_KIND_EXPIRY && w.load(id).Origin == wire.Version_ORIGIN_FILE
			if givesText || !isText(offered) {
				all = append(all, arrival{provisional.Passed(offered, hop), withText || givesAll || links[from].isMove(), links[from].Kind == part})
			}
		}
	}
	r.arriving[id] = joinArrivals(append(all, w.quotedArrivals(r, id)...))
	return r.arriving[id]
}

func isText(x *wire.Restriction) bool {
	return x.Kind == wire.Restriction_KIND_MARKS || x.Kind == wire.Restriction_KIND_RETRACTED_TEXT
}

// offeredBy returns a giver's restrictions, with an entry for each of its pages.
func (w *writer) offeredBy(r *review, id string) provisional.Restrictions {
	list := w.account(r, id).Without(func(x *wire.Restriction) bool {
		return x.Kind == wire.Restriction_KIND_WAITING || x.Kind == wire.Restriction_KIND_DOUBTED_TEXT
	})
	if text := list.Find(retractedText()); text != nil {
		for _, name := range w.pageNames(id) {
			if page := pageOfMarks(name); list.Find(page) == nil {
				list = append(list, provisional.With(page, text.Paths))
			}
		}
	}
	return list
}

func (w *writer) hopOver(l link) provisional.Hop {
	from, to := "doc:"+l.from, "doc:"+l.to
	if p := w.loadPair(from, to); p.isAbout(l) && !w.isDeclaring(l) && p.Verdict != uint32(picketv1.Verdict_VERDICT_KEEP) {
		return provisional.HopFor(p.suspicion)
	}
	return provisional.Sure(from, to)
}

// addOwn adds what the command says of the document itself. That is permanent, even if it changes nothing.
func (a *acts) addOwn(list provisional.Restrictions, before *wire.Version, record *wire.ProvisionalVersion, isPurge bool) provisional.Restrictions {
	isKind := func(kind wire.Restriction_Kind) func(*wire.Restriction) bool {
		return func(x *wire.Restriction) bool { return x.Kind == kind }
	}
	if a.deletes {
		list = list.Without(isKind(wire.Restriction_KIND_WAITING))
	}
	if a.whole || isPurge || a.deletes {
		list = list.Add(retraction(), 0)
	}
	if a.whole || isPurge || len(a.chunks) > 0 {
		list = list.Add(retractedText(), 0)
	}
	// Text that was held back already has no marks of its own, so the giver's are all that knows it.
	if a.whole || isPurge || len(a.chunks) > 0 && keys.WhollyRetracted(before) ||
		slices.ContainsFunc(a.reached, func(chunk uint32) bool { return slices.Contains(before.RetractedChunks, chunk) }) {
		list = list.Without(isKind(wire.Restriction_KIND_MARKS))
	}
	switch {
	case a.setsExpiry:
		record.ExpirySource, record.ExpiryShortened = "", false
		return list.Without(isKind(wire.Restriction_KIND_EXPIRY))
	case a.put == nil:
		return list
	}
	own := list.Without(func(x *wire.Restriction) bool {
		return x.Kind != wire.Restriction_KIND_EXPIRY || !provisional.IsPermanent(x)
	})
	if len(own) == 0 {
		record.ExpirySource = a.put.NamedBy
	} else if record.ExpirySource != a.put.NamedBy {
		record.ExpirySource = ""
	}
	record.ExpiryShortened = record.ExpiryShortened || slices.ContainsFunc(own, func(x *wire.Restriction) bool { return *a.put.NamedExpiry < x.Number })
	return list.Add(expiryAt(*a.put.NamedExpiry), 0)
}

// matchRecord drops from an account what the record doesn't have, and the expiries after a permanent one.
func (w *writer) matchRecord(id string, v *wire.Version, list provisional.Restrictions) provisional.Restrictions {
	present := restrictionsIn(v)
	return list.Without(func(x *wire.Restriction) bool {
		switch x.Kind {
		case wire.Restriction_KIND_EXPIRY:
			return v.Expires == nil || x.Number < *v.Expires || slices.ContainsFunc(list, func(own *wire.Restriction) bool {
				return own.Kind == x.Kind && provisional.IsPermanent(own) && *v.Expires <= own.Number && own.Number < x.Number
			})
		case wire.Restriction_KIND_MARKS:
			_, exists := w.get(append(keys.MarksPrefix(id), x.Value...))
			return !exists || provisional.IsPermanent(x)
		case wire.Restriction_KIND_RETRACTED, wire.Restriction_KIND_RETRACTED_TEXT:
			return present.Find(x) == nil
		default:
			return false
		}
	})
}
