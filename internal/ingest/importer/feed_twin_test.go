package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// A trueDocument is what a feed's own system has under an id.
type trueDocument struct {
	record
	// past has the ids that any of its text has had. isTainted says that somebody has closed one of those, or the document.
	past      []string
	isTainted bool
}

// A naiveFeed knows where each paragraph is, and what has been done to it. It knows nothing of Picket's rules.
type naiveFeed struct {
	*site
	r         *rand.Rand
	documents map[string]*trueDocument
	day, made int
	// reuses says that the feed gives ids to other documents.
	reuses bool
	// had has the paragraphs that each id has served last, and closed what people have done to each paragraph.
	had, closed map[string][]string
}

func (f *naiveFeed) fresh(kind string) string {
	f.made++
	return fmt.Sprint(kind, f.made)
}

func (f *naiveFeed) add(id string) {
	f.documents[id] = &trueDocument{record: record{id: id, text: list(f.fresh("p"), f.fresh("p"))}, past: list(id)}
}

// move makes a document of the text of some others, which keep their ids only if it is one of theirs.
func (f *naiveFeed) move(id string, text []string, from ...*trueDocument) {
	next := &trueDocument{record: record{id: id, text: text, day: f.day}, past: list(id)}
	for _, d := range from {
		next.from, next.past, next.isTainted = append(next.from, d.id), append(next.past, d.past...), next.isTainted || d.isTainted
	}
	f.documents[id] = next
}

// night changes up to two pairs of documents, and returns the lines of those, or of all.
func (f *naiveFeed) night() (lines []record) {
	f.day++
	before, ids := maps.Clone(f.documents), slices.Sorted(maps.Keys(f.documents))
	f.r.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for i := 0; i+1 < min(len(ids), 4); i += 2 {
		f.change(before[ids[i]], before[ids[i+1]], before)
	}
	if len(f.documents) < 4 {
		f.add(f.fresh("d"))
	}
	isWhole := f.r.IntN(2) == 0
	for _, id := range slices.Sorted(maps.Keys(f.documents)) {
		if isWhole || f.documents[id] != before[id] {
			lines = append(lines, f.documents[id].record)
		}
	}
	return lines
}

func (f *naiveFeed) change(a, b *trueDocument, before map[string]*trueDocument) {
	kinds := list("edit", "rename", "rename", "split", "split in place", "merge", "merge in place", "return")
	if f.reuses {
		kinds = append(kinds, "swap", "newcomer", "shift")
	}
	half, both := len(a.text)/2, slices.Concat(a.text, b.text)
	free := slices.DeleteFunc(slices.Clone(a.past), func(id string) bool { return before[id] != nil || f.documents[id] != nil })
	delete(f.documents, a.id)
	switch kind := kinds[f.r.IntN(len(kinds))]; {
	case kind == "rename":
		f.move(f.fresh("d"), a.text, a)
	case kind == "return" && len(free) > 0:
		f.move(free[f.r.IntN(len(free))], a.text, a)
	case kind == "split" && half > 0:
		f.move(f.fresh("d"), a.text[:half], a)
		f.move(f.fresh("d"), a.text[half:], a)
	case kind == "split in place" && half > 0:
		f.move(a.id, a.text[:half], a)
		f.move(f.fresh("d"), a.text[half:], a)
	case kind == "merge":
		delete(f.documents, b.id)
		f.move(f.fresh("d"), both, a, b)
	case kind == "merge in place":
		f.move(b.id, both, a, b)
	case kind == "swap":
		f.move(a.id, b.text, b)
		f.move(b.id, a.text, a)
	case kind == "shift":
		f.move(f.fresh("d"), b.text, b)
		f.move(b.id, a.text, a)
	case kind == "newcomer":
		f.move(f.fresh("d"), a.text, a)
		f.add(a.id)
		f.documents[a.id].day = f.day
	default:
		edited := *a
		edited.text = append(slices.Clone(a.text), f.fresh("p"))
		f.documents[a.id] = &edited
	}
}

// served returns the paragraphs under each id, also if it has expired.
func (f *naiveFeed) served() map[string][]string {
	all := map[string][]string{}
	for id, doc := range f.live() {
		all[id] = []string{}
		for _, chunk := range doc.GetContent().GetChunks() {
			if name, _, ok := strings.Cut(chunk.GetText(), " "); ok {
				all[id] = append(all[id], name)
			}
		}
	}
	maps.Copy(f.had, all)
	return all
}

// close has a person restrict an id, which may have ended.
func (f *naiveFeed) close() {
	served, ids := f.served(), slices.Sorted(maps.Keys(f.had))
	id, how := ids[f.r.IntN(len(ids))], list("wall ben", "wall ben", "expired", "held", "retracted", "chunk")[f.r.IntN(6)]
	text := f.had[id]
	if slices.Contains(f.closings()[id], "retracted") { // it may have had other text since, which was never served
		text = nil
	}
	f.t.Log("a person closes", id, "by", how)
	switch how {
	case "wall ben":
		f.closeSomehow(2, id)
	case "expired":
		f.closeSomehow(1, id)
	case "held":
		require.NoError(f.t, f.Hold(id))
	case "retracted":
		f.closeSomehow(0, id)
	case "chunk":
		if doc := f.live()[id]; doc == nil || len(doc.GetRetractedChunks()) > 0 {
			return
		}
		f.closeSomehow(3, id)
		text = text[:1]
	}
	for _, paragraph := range text {
		f.closed[paragraph] = append(f.closed[paragraph], how)
	}
	for _, d := range f.documents {
		d.isTainted = d.isTainted || d.id == id || served[id] == nil && slices.Contains(d.past, id)
	}
}

func (f *naiveFeed) requireNoLeak() {
	closings := f.closings()
	for id, text := range f.served() {
		for _, paragraph := range text {
			require.Subset(f.t, closings[id], f.closed[paragraph], "%s serves %s", id, paragraph)
		}
	}
}

// requireServed checks that nothing but the feed's documents is served, and all of each that nobody has closed.
// A move that comes late is compared as a merge is, so it may leave a document withheld, as a question.
func (f *naiveFeed) requireServed(mayAsk bool) {
	served, closings, asked := f.served(), f.closings(), slices.Concat(slices.Collect(maps.Values(f.heldByGiver()))...)
	for id := range served {
		require.Contains(f.t, f.documents, id)
	}
	for id, d := range f.documents {
		require.True(f.t, mayAsk || !slices.Contains(asked, "doc:"+id), "%s is a question", id)
		if !d.isTainted {
			require.Equal(f.t, d.text, served[id], id)
			require.Empty(f.t, closings[id], id)
			isAsked := slices.Contains(asked, "doc:"+id)
			require.Equal(f.t, !isAsked, f.reads("ana", id), id)
		}
	}
}

// deliver loads some lines by an import or as a program does. A first attempt may end at any write to either store.
func (f *naiveFeed) deliver(lines []record, afterWrite func()) {
	lines = slices.Clone(lines)
	f.r.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	writes, size := 1+f.r.IntN(12), f.r.IntN(2)*(1+f.r.IntN(len(lines)))
	f.t.Log("lines", lines, "in batches of", size)
	f.around = func(write func() error) error {
		err := write()
		if afterWrite(); err == nil {
			if writes--; writes == 0 {
				return errInterrupted
			}
		}
		return err
	}
	send := func() error { return f.tryRecords(lines...) }
	if size > 0 {
		send = func() error { return f.putInBatches(lines, size) }
	}
	if err := send(); err != nil {
		require.ErrorContains(f.t, err, errInterrupted.Error())
		require.NoError(f.t, send())
	}
	f.around = nil
}

func (f *naiveFeed) putInBatches(lines []record, size int) error {
	for batch := range slices.Chunk(lines, size) {
		req := &picketv1.PutDocumentsRequest{Load: &picketv1.Load{}}
		for _, line := range batch {
			req.Documents = append(req.Documents, line.document())
		}
		_, err := f.PutDocuments(f.t.Context(), req)
		if err != nil && (!f.sendsEndedIDs || refusal.ReasonOf(err) != feedmoves.Ended) {
			return err
		}
	}
	return nil
}

// place gives new ids their rows, before their lines come.
func (f *naiveFeed) place() {
	rows := fmt.Sprintf("folder:claims,viewer,user:ana\nfolder:claims,viewer,user:clerk%d\n", f.day) // or a return makes the file stale
	for id := range f.documents {
		rows += "doc:" + id + ",parent,folder:claims\n"
	}
	f.syncRows(rows)
}

func eachNaiveFeed(t *testing.T, seeds uint64, run func(f *naiveFeed)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := &naiveFeed{
				site: newSite(t), r: rand.New(rand.NewPCG(seed, 8)),
				documents: map[string]*trueDocument{}, had: map[string][]string{}, closed: map[string][]string{},
			}
			f.Carry = f.WritePermissions
			var lines []record
			for range 4 {
				id := f.fresh("d")
				f.add(id)
				lines = append(lines, f.documents[id].record)
			}
			f.place()
			f.importRecords("", lines...)
			f.served()
			run(f)
		})
	}
}

// A feed renames, splits, merges and takes back ids, and its nights come in order. No line is refused, no write shows
// closed text, and no other document is hidden, and nothing is asked.
func TestHonestNightsLeakNothingAndNeedNoOperator(t *testing.T) {
	eachNaiveFeed(t, 60, func(f *naiveFeed) {
		for range 7 {
			if f.r.IntN(2) == 0 {
				f.close()
				f.requireNoLeak()
			}
			lines := f.night()
			isSyncedFirst := f.r.IntN(2) == 0
			if isSyncedFirst {
				f.place()
			}
			if f.deliver(lines, f.requireNoLeak); !isSyncedFirst {
				f.place()
			}
			f.requireServed(false)
		}
	})
}

// deliverOutOfOrder holds some nights back, and repeats others. All have come by its end.
func (f *naiveFeed) deliverOutOfOrder(afterNight func()) {
	f.sendsEndedIDs = true
	var nights, late [][]record
	look := func() { f.served() }
	for range 7 {
		lines := f.night()
		f.place()
		if nights = append(nights, lines); f.r.IntN(3) == 0 {
			late = append(late, lines)
		} else {
			f.deliver(lines, look)
		}
		if afterNight(); f.r.IntN(3) == 0 {
			f.deliver(nights[f.r.IntN(len(nights))], look)
		}
	}
	for _, i := range f.r.Perm(len(late)) {
		f.deliver(late[i], look)
		afterNight()
	}
	f.deliver(nights[f.r.IntN(len(nights))], look)
}

// Nights come late and again, and half of the feeds reuse ids. Once every move is known, no closed text is served.
func TestLateNightsAndReusedIDsLeakNothing(t *testing.T) {
	eachNaiveFeed(t, 120, func(f *naiveFeed) {
		f.reuses = f.r.IntN(2) == 0
		f.deliverOutOfOrder(func() {
			if f.r.IntN(2) == 0 {
				f.close()
			}
		})
		f.requireNoLeak()
		for range 3 {
			f.close()
			f.requireNoLeak()
		}
	})
}

// Whatever order its nights have come in, a feed's whole file then leaves just its documents served.
func TestLateNightsEndAsThoseInOrderDo(t *testing.T) {
	eachNaiveFeed(t, 60, func(f *naiveFeed) {
		f.deliverOutOfOrder(func() {})
		var lines []record
		for _, d := range f.documents {
			lines = append(lines, d.record)
		}
		f.sendsEndedIDs = false
		f.importRecords("", lines...)
		f.requireServed(true)
	})
}
