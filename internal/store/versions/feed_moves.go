package versions

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A mover applies the moves of one command, by the rules in package feedmoves.
//
// An id's record is all that a put is judged by, and all that it inherits from. So an id without a document gets a
// placeholder as soon as a move leaves it or a restriction reaches it.
type mover struct {
	*writer
	cmd *wire.VersionCommand
	// puts has those that make a version.
	puts map[string]*wire.VersionCommand_Put
	// due has the moves that the command records or settles.
	due []dueMove
	// recorded has those that are new, and that lack their lines.
	recorded []*wire.VersionCommand_FeedMove
}

type dueMove struct {
	*wire.VersionCommand_FeedMove
	endsAt int64
	// left and holds are the old id's, as the command has found them.
	left  *wire.Version
	holds []*wire.HoldRecord
	// passes says that they have yet to reach the new id.
	passes bool
}

func (d dueMove) closesAnything() bool {
	return len(d.holds) > 0 || d.left.Expires != nil || keys.HasRetractions(d.left)
}

// beginMoves records a command's moves before its puts, and passes on what closes their old ids.
func (w *writer) beginMoves(cmd *wire.VersionCommand) *mover {
	m := &mover{writer: w, cmd: cmd, puts: map[string]*wire.VersionCommand_Put{}}
	if w.protocol7 || len(cmd.Moves) == 0 {
		return m
	}
	for _, p := range cmd.Puts {
		if p.Version != nil {
			m.puts[p.Id] = p
		}
	}
	w.onlyMoves = w.tx.Protocol() >= wire.MendsProtocol && !slices.ContainsFunc(cmd.Moves, hasLine)
	w.linking.movedFrom = map[string][]string{}
	for _, move := range cmd.Moves {
		w.linking.movedFrom[move.To] = append(w.linking.movedFrom[move.To], move.From)
		m.record(move)
	}
	slices.SortStableFunc(m.due, func(a, b dueMove) int { return cmp.Compare(a.At, b.At) })
	graph, screened := w.feedGraph(), map[string]bool{}
	for _, id := range cmd.Screened {
		screened[id] = true
	}
	for _, d := range m.due {
		if m.puts[d.From] == nil {
			w.ensureRecord(d.From)
		}
		if d.passes && (d.closesAnything() || w.tx.Protocol() < wire.MendsProtocol) {
			for _, to := range feedmoves.IDsOf(graph.Follow(d.asMove()), d.From) {
				m.pass(d, to, screened[to])
			}
		}
	}
	return m
}

func (m *mover) record(move *wire.VersionCommand_FeedMove) {
	if move.From == move.To || keys.IsCopy(move.From) || keys.IsCopy(move.To) {
		m.conflicts = append(m.conflicts, strconv.Quote(move.From)+" can't move to "+strconv.Quote(move.To))
		return
	}
	m.convertID(move.From)
	record, d := m.declaredPair(move.From, move.To), dueMove{VersionCommand_FeedMove: move, left: m.load(move.From), holds: m.holds(move.From)}
	standing := feedmoves.StandingOf(d.left)
	switch stored := findMove(record, move.At); {
	case stored == nil:
		m.guardMove(move.From, d.left)
		d.endsAt, d.passes = standing.EndOf(move.At), !move.Dates
		record.Moves = append(record.Moves, &wire.DeclaredMoves_Move{At: move.At, EndsAt: d.endsAt, Last: d.left.Number, Pending: true})
		record.From, record.Whole = &wire.Version{Number: d.left.Number, Digest: d.left.Digest}, false
		m.setMessage(keys.DeclaredKey(move.From, move.To), record)
		if move.Pending && d.passes {
			m.recorded = append(m.recorded, &wire.VersionCommand_FeedMove{From: move.From, To: move.To, At: move.At})
		}
	case stored.Pending && !move.Pending:
		d.endsAt, d.passes = stored.EndsAt, standing.HasEnded()
	default:
		return
	}
	m.due = append(m.due, d)
}

func hasLine(move *wire.VersionCommand_FeedMove) bool { return !move.Pending }

func findMove(record *wire.DeclaredMoves, at int64) *wire.DeclaredMoves_Move {
	if i := slices.IndexFunc(record.Moves, func(m *wire.DeclaredMoves_Move) bool { return feedmoves.IsRepeat(at, m.At) }); i >= 0 {
		return record.Moves[i]
	}
	return nil
}

// ensureRecord gives an id a placeholder, unless it has a record.
func (w *writer) ensureRecord(id string) {
	if w.load(id).Number > 0 {
		return
	}
	used, err := readNumber(w.tx, keys.VersionsUsedKey)
	w.err = cmp.Or(w.err, err)
	v := &wire.Version{
		Number: used + 1, Placeholder: true, Retracted: true, Withdrawn: true, Origin: wire.Version_ORIGIN_NAMED,
		Written: w.tx.Revision(), FirstWritten: w.tx.Revision(), Held: w.isHeld(id),
	}
	v.Marked = v.Chunks + 1 // it has no text that a retraction could owe
	w.save(id, v)
}

// pass gives an id what closes a move's old id. isScreened says that the command retracts the old id's marked text from it.
func (m *mover) pass(d dueMove, to string, isScreened bool) {
	if len(d.holds) > 0 {
		m.addHolds(to, d.holds...)
	}
	hasRetractions := keys.HasRetractions(d.left)
	if d.left.Expires == nil && !hasRetractions {
		return
	}
	if p := m.puts[to]; p != nil {
		if !slices.Contains(p.Inherits, d.From) { // another load's move has led here since the put was planned
			m.unseen = append(m.unseen, strconv.Quote(to))
		}
		return
	}
	m.ensureRecord(to)
	m.passOn(d.From, to)
	switch v := m.load(to); {
	case keys.WhollyRetracted(d.left) && !v.Retracted:
		m.cmd.Retracts = append(m.cmd.Retracts, &wire.VersionCommand_Retract{Id: to, Implied: true, ExpectedVersion: &v.Number})
	case keys.WhollyRetracted(d.left) && v.Withdrawn:
		isMarked := !keys.Unmarked(v)
		if keys.Retract(v, nil); isMarked { // its own text has gone, and the old id's marks stand for what was retracted
			v.Marked = keys.RetractedExtent(v)
		}
		m.save(to, v)
	case hasRetractions && !v.Retracted && !isScreened:
		admitSameSourceVersion(v)
		m.takeOutOfService(to, v)
	}
}

// finish follows the command's puts. It ends the old ids, and settles the moves whose lines the command has.
func (m *mover) finish() {
	m.noteNamedExpiries()
	leftAt := map[string]int64{}
	for _, d := range m.due {
		leftAt[d.From] = max(leftAt[d.From], d.endsAt)
		m.link(d)
	}
	graph := m.feedGraph()
	for _, d := range m.due {
		m.bindExpiryOfLine(d, graph)
	}
	for _, id := range slices.Sorted(maps.Keys(leftAt)) {
		v := m.load(id)
		if v.Number == 0 || leftAt[id] <= v.LeftAt && (v.Retracted || !feedmoves.StandingOf(v).HasEnded()) {
			continue
		}
		v.LeftAt, v.Written = max(v.LeftAt, leftAt[id]), m.tx.Revision()
		madeVersion := func(a feedmoves.Arrival) bool { return !a.Pending && a.First == v.Number }
		if slices.ContainsFunc(graph.Returns(id, feedmoves.StandingOf(v), v.LineAt), madeVersion) { // the return was loaded before the move that it undoes
			v.Stays = true
		}
		if feedmoves.StandingOf(v).HasEnded() {
			m.takeOutOfService(id, v)
		} else {
			m.save(id, v)
		}
	}
}

// noteNamedExpiries tells a date that a line has named from one that its document has only inherited or kept.
func (m *mover) noteNamedExpiries() {
	for _, p := range m.cmd.Puts {
		if m.protocol7 || p.NamedBy == "" && (!p.NeverExpires || p.Version == nil) {
			continue
		}
		if v := m.load(p.Id); v.ExpiryLineAt < v.LineAt && !feedmoves.StandingOf(v).HasEnded() {
			v.ExpiryLineAt = v.LineAt
			m.save(p.Id, v)
		}
	}
}

// bindExpiryOfLine is for an outdated line. Later lines that name no expiry would have kept its date, had it come in time.
func (m *mover) bindExpiryOfLine(d dueMove, graph feedmoves.Graph) {
	if d.Expires == nil {
		return
	}
	hasLaterWord := func(id string) bool {
		v := m.load(id)
		return v.ExpirySource == d.Source && v.ExpiryLineAt >= d.At
	}
	untilThen := feedmoves.Graph(func(id string) []*picketv1.Move {
		if hasLaterWord(id) {
			return nil
		}
		return graph(id)
	})
	for _, id := range feedmoves.IDsOf(untilThen.Follow(d.asMove()), d.From) {
		if !hasLaterWord(id) {
			m.ensureRecord(id)
			v := m.load(id)
			m.joinExpiry(v, &wire.Version{Expires: d.Expires, ExpirySource: d.Source})
			m.save(id, v)
		}
	}
}

func (d dueMove) asMove() *picketv1.Move { return &picketv1.Move{From: d.From, To: d.To, At: d.At} }

// link joins the versions of a move, for purges and questions. Nothing that closes depends on those numbers.
func (m *mover) link(d dueMove) {
	record, arrived := m.declaredPair(d.From, d.To), m.load(d.To)
	move := findMove(record, d.At)
	if move == nil {
		return // a read has failed
	}
	if move.First > 0 {
		for _, key := range keys.LinkKeys(d.From, d.To, &wire.MoveRecord{Last: move.Last, First: move.First}) {
			m.delete(key)
		}
	}
	if move.Last == 0 && m.puts[d.From] == nil {
		move.Last = m.load(d.From).Number
	}
	move.First, move.Pending = max(arrived.Number, 1), d.Pending
	record.To = &wire.Version{Number: arrived.Number, Digest: arrived.Digest}
	record.Whole = isSameDigest(cmp.Or(record.From, d.left), arrived)
	m.setMessage(keys.DeclaredKey(d.From, d.To), record)
	if move.Last > 0 {
		m.saveLink(link{d.From, d.To, &wire.MoveRecord{
			Kind: named, Last: move.Last, First: move.First, Doubted: !record.Whole, Inherited: m.tx.Revision(),
		}})
	}
}

// takeOutOfService withdraws a record, unless it is retracted, and saves it.
func (w *writer) takeOutOfService(id string, v *wire.Version) {
	v.Retracted, v.Withdrawn, v.Written = true, !keys.WhollyRetracted(v), w.tx.Revision()
	w.forgetPresentIDs(id, v)
	w.save(id, v)
}

// standAfter gives a put's version its standing, and reports whether that lets it be served.
// A load has judged its line. Any other put follows the stored version only by a higher source_version.
func (w *writer) standAfter(p *wire.VersionCommand_Put, latest *wire.Version) bool {
	if w.protocol7 {
		return true
	}
	next := p.Version
	next.LeftAt, next.ExpiryLineAt = latest.LeftAt, latest.ExpiryLineAt
	switch {
	case p.Patch:
		next.LineAt, next.Stays = latest.LineAt, latest.Stays
		return true
	case p.Proof != nil:
		next.LineAt, next.Stays = p.Proof.LineAt, p.Proof.Stays
	default:
		next.LineAt, next.Stays = latest.LineAt, latest.Stays && latest.SourceVersion != nil && next.GetSourceVersion() > *latest.SourceVersion
	}
	return !feedmoves.StandingOf(next).HasEnded()
}

// noteProof is for a line that makes no version, since the stored one is the same or has a higher source_version.
func (w *writer) noteProof(p *wire.VersionCommand_Put, latest *wire.Version) {
	if w.protocol7 || p.Proof == nil || latest.Number == 0 {
		return
	}
	hadEnded := feedmoves.StandingOf(latest).HasEnded()
	latest.LineAt, latest.Stays = p.Proof.LineAt, p.Proof.Stays
	if hadEnded && !latest.Retracted {
		w.takeOutOfService(p.Id, latest) // an earlier release's old id, which only a new version serves
	}
	if hadEnded && latest.Withdrawn {
		admitSameSourceVersion(latest)
	}
	w.save(p.Id, latest)
}

// noteDeletion keeps a line that is as old as an ended id's last move from serving it, once its feed has deleted the id.
func (w *writer) noteDeletion(file *wire.VersionCommand_Withdraw, v *wire.Version) {
	if w.protocol7 || v.LeftAt == 0 || !w.isDeletion(file) {
		return
	}
	v.LeftAt = max(v.LeftAt, feedmoves.StandingOf(v).LineAt+1)
	for _, m := range w.feedGraph()(file.Id) {
		v.LeftAt = max(v.LeftAt, m.EndsAt+1)
	}
	w.forgetPresentIDs(file.Id, v)
}

// isDeletion reports whether a withdrawal is a feed's word that an old id is deleted. A file or a row that has gone may return.
func (w *writer) isDeletion(file *wire.VersionCommand_Withdraw) bool {
	if w.protocol6 || file.MovedTo != "" || file.MayReturn {
		return false
	}
	v := w.load(file.Id)
	return v.Number == file.Number && v.Origin == wire.Version_ORIGIN_NAMED
}
