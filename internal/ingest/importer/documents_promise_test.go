package importer_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

// A work is a file under all of its names, or a document of a feed. The model knows which is which, and Picket must
// find out.
type work struct {
	// What people have closed. paragraphs is by name, and expires is 0 for never.
	retracted, walled bool
	paragraphs        map[string]bool
	// boarded says that it has been served from the folder that eve is walled off from.
	boarded bool
	expires int64
	// shed says that an import may have seen the common paragraph leave it, and no whole one has seen it back.
	// gained says that an import may have seen it arrive. suspect says that it had, when it left a work that retracts it.
	shed, gained, suspect bool
}

// An edition is a work as it lies on disk.
type edition struct {
	*work
	paragraphs []string
	// cut, unless 0, is where the file is cut off. style chooses the white space, and a feed's chunks and expiry.
	cut, style int
	// edits counts the changes since the last whole import. A move is known by its text, so only one may come with it.
	edits int
}

// A history is one random run against a naive model of promise 9.
type history struct {
	*site
	random      *rand.Rand
	files, feed map[string]edition
	// backups is the files after earlier whole imports, and workOf is by every id there has been.
	backups []map[string]edition
	feeds   []map[string]edition
	workOf  map[string]*work
	serial  int
	log     []string
	// wentBack says that a file has been restored or cut since the last whole import. No other may be taken for stale.
	wentBack bool
	// withCommon is the files that had the common paragraph at the last whole import. It is nil before any was begun.
	withCommon map[string]*work
	// report is that of the last import.
	report *importer.Report
}

// common is a paragraph that several works have, and that is retracted from each on its own.
const common = "common"

func (h *history) note(format string, args ...any) {
	h.log = append(h.log, fmt.Sprintf(format, args...))
}

func (h *history) must(ok bool, format string, args ...any) {
	h.t.Helper()
	if !ok {
		h.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(h.log, "\n"))
	}
}

func (h *history) name(prefix string) string {
	h.serial++
	return fmt.Sprint(prefix, h.serial, "x")
}

func (h *history) newPath() string {
	return path.Join(
		"hb",
		[]string{"", "open", "board", "board/deals"}[h.random.IntN(4)],
		h.name("f")+[]string{".md", ".txt"}[h.random.IntN(2)],
	)
}

func (h *history) newEdition(id string) edition {
	e := edition{work: &work{paragraphs: map[string]bool{}}, paragraphs: []string{common}}
	for range 7 {
		e.paragraphs = slices.Insert(e.paragraphs, h.random.IntN(len(e.paragraphs)+1), h.name("p"))
	}
	h.workOf[id] = e.work
	return e
}

func (h *history) edited(e edition) edition {
	e.paragraphs, e.style, e.edits = slices.Clone(e.paragraphs), h.random.IntN(3), e.edits+1
	e.paragraphs[h.random.IntN(len(e.paragraphs))] = h.name("p")
	return e
}

func pickKey[V any](h *history, from map[string]V) string {
	return slices.Sorted(maps.Keys(from))[h.random.IntN(len(from))]
}

func (e edition) text() string {
	var text string
	for _, p := range e.paragraphs {
		text += strings.ReplaceAll(prose(p), " ", []string{" ", "\r\n", "  "}[e.style]) + "\n\n"
	}
	if e.cut > 0 {
		return text[:e.cut-1]
	}
	return text
}

func (h *history) changeFiles() {
	id := pickKey(h, h.files)
	switch e := h.files[id]; h.random.IntN(10) {
	case 8, 9:
		if e.edits == 0 && e.cut == 0 && h.live()[id] != nil {
			h.reshape(id, e)
		}
	case 0:
		id = h.newPath()
		h.files[id] = h.newEdition(id)
		h.note("add %s", id)
	case 1:
		if len(h.files) > 2 {
			delete(h.files, id)
			h.note("delete %s", id)
		}
	case 2:
		if h.live()[id] != nil {
			e.cut, e.edits = 0, 2
			e.cut = 1 + h.random.IntN(len(e.text()))*h.random.IntN(2)
			h.files[id] = e
			h.wentBack = true
			h.note("cut %s at %d", id, e.cut-1)
		}
	case 3, 4:
		if to := h.newPath(); e.edits <= 1 && e.cut == 0 {
			delete(h.files, id)
			h.files[to], h.workOf[to] = e, e.work
			h.note("move %s to %s", id, to)
		}
	case 5:
		if len(h.backups) > 0 {
			n := h.random.IntN(len(h.backups))
			h.files = maps.Clone(h.backups[n])
			for id, e := range h.files {
				e.edits = 2
				h.files[id] = e
			}
			h.wentBack = true
			h.note("restore backup %d", n)
		}
	default:
		if _, known := h.live()[id]; known || e.edits == 0 {
			if e = h.edited(e); e.cut > 0 {
				e.cut, e.edits = 0, 2
			}
			h.files[id] = e
			h.note("edit %s", id)
		}
	}
}

// reshape splits a file in two, or archives it with a stamp. Each new file is a work of its own from then
// on, which starts with all that closed the old one. Nothing else happens until they are imported.
func (h *history) reshape(id string, e edition) {
	parts := [][]string{e.paragraphs[:4], e.paragraphs[4:]}
	for _, part := range parts {
		open := slices.DeleteFunc(slices.Clone(part), func(p string) bool { return p == common || e.work.paragraphs[p] })
		if len(e.paragraphs) < 8 || len(open) < 2 {
			return
		}
	}
	delete(h.files, id)
	if h.random.IntN(2) == 0 {
		parts = [][]string{append(slices.Clone(e.paragraphs), h.name("stamp"))}
	}
	for _, part := range parts {
		to, w := h.newPath(), *e.work
		w.paragraphs = maps.Clone(w.paragraphs)
		h.files[to], h.workOf[to] = edition{work: &w, paragraphs: part}, &w
		h.note("reshape %s into %s", id, to)
	}
	h.writeFiles()
	err := h.insist("hb")
	h.must(err == nil, "%v", err)
	h.checkMirrored(h.files, "hb/")
	h.settleCommon()
	h.backups = []map[string]edition{maps.Clone(h.files)} // the model can't join works again
}

func (h *history) writeFiles() {
	h.remove("hb")
	for id, e := range h.files {
		h.writeText(id, e.text())
	}
	kept := map[*work]bool{}
	for id, e := range h.files {
		kept[e.work] = kept[e.work] || e.hasCommon()
		isRenamed := e.edits == 0 && slices.Contains(slices.Collect(maps.Values(h.withCommon)), e.work)
		e.gained = e.gained || e.hasCommon() && h.withCommon != nil && h.withCommon[id] != e.work && !isRenamed
	}
	if h.withCommon == nil {
		h.withCommon = map[string]*work{}
	}
	for id, w := range h.workOf {
		w.shed = w.shed || strings.HasPrefix(id, "hb/") && !kept[w]
	}
}

func (e edition) hasCommon() bool { return strings.Contains(squeeze(e.text()), squeeze(prose(common))) }

// findSuspects comes after each import. Nothing tells their paragraph from a clause that was moved.
func (h *history) findSuspects() {
	for _, giver := range h.workOf {
		if giver.shed && (giver.retracted || giver.paragraphs[common]) {
			for _, e := range h.files {
				e.suspect = e.suspect || e.gained && e.work != giver
			}
		}
	}
}

// settleCommon comes after a whole import.
func (h *history) settleCommon() {
	clear(h.withCommon)
	for id, e := range h.files {
		if e.hasCommon() {
			h.withCommon[id], e.shed = e.work, false
		}
	}
}

// mayLackCommon reports whether a file is a suspect, and the last import has listed it.
func (h *history) mayLackCommon(id string) bool {
	return slices.ContainsFunc(h.report.HeldDocuments, func(doc importer.HeldDocument) bool { return doc.ID == id }) &&
		h.workOf[id].suspect
}

func (h *history) changeFeed() {
	if h.feeds = append(h.feeds, maps.Clone(h.feed)); h.random.IntN(2) == 0 {
		h.feed = maps.Clone(h.feeds[h.random.IntN(len(h.feeds))])
		return
	}
	id := pickKey(h, h.feed)
	h.feed[id] = h.edited(h.feed[id])
}

// writeFeed puts a paragraph in one chunk or in two.
func (h *history) writeFeed(cutShort bool) {
	var lines []byte
	for _, id := range slices.Sorted(maps.Keys(h.feed)) {
		e := h.feed[id]
		var chunks []map[string]string
		for _, p := range e.paragraphs {
			if text := prose(p); e.style == 1 {
				chunks = append(chunks, map[string]string{"text": text[:50]}, map[string]string{"text": text[50:]})
			} else {
				chunks = append(chunks, map[string]string{"text": text})
			}
		}
		expiry := []string{`"never_expires": true`, `"expires_at": "2090-01-01T00:00:00Z"`, `"title": ""`}[e.style]
		encoded, err := json.Marshal(chunks)
		require.NoError(h.t, err)
		lines = fmt.Appendf(lines, "{\"id\": %q, %s, \"chunks\": %s}\n", id, expiry, encoded)
	}
	if cutShort {
		lines = lines[:h.random.IntN(len(lines))]
	}
	h.writeText("feed.jsonl", string(lines))
}

// changeByHand restricts a work where it is served, if that is in one place.
func (h *history) changeByHand() {
	live := h.live()
	if len(live) == 0 {
		return
	}
	id := pickKey(h, live)
	w, chunks := h.workOf[id], live[id].GetContent().GetChunks()
	for other := range live {
		if other != id && h.workOf[other] == w {
			return
		}
	}
	switch position := h.random.IntN(len(chunks)); h.random.IntN(8) {
	case 0:
		w.retracted = true
		h.note("retract %s", id)
		require.NoError(h.t, h.Retract(id))
	case 1:
		w.walled = true
		for _, old := range slices.Sorted(maps.Keys(h.workOf)) {
			if h.movedTo(old) == id && h.random.IntN(2) == 0 { // somebody still knows it by its last id
				id = old
				break
			}
		}
		h.note("wall %s", id)
		h.relate("doc:"+id, "blocked", "user:ben")
	case 2:
		h.serial++
		w.expires = time.Date(2080, 1, 1, 0, 0, -h.serial, 0, time.UTC).UnixMicro()
		h.note("expire %s", id)
		require.NoError(h.t, h.SetExpiry(id, &w.expires))
	default:
		if words := strings.Fields(chunks[position].GetText()); len(words) == 25 && strings.HasSuffix(words[24], ".") {
			w.paragraphs[words[0]] = true
			h.note("retract %s from %s", words[0], id)
			require.NoError(h.t, h.Retract(id, uint32(position)))
		}
	}
}

// movedTo returns the id that took the place of another, if they are one work.
func (h *history) movedTo(id string) string {
	resp, err := h.DescribeDocuments(h.t.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: []string{id}})
	require.NoError(h.t, err)
	for _, doc := range resp.GetDocuments() {
		if _, isBack := h.files[id]; !isBack && h.workOf[doc.GetMovedTo()] == h.workOf[id] {
			return doc.GetMovedTo()
		}
	}
	return ""
}

func squeeze(text string) string { return strings.Join(strings.Fields(text), "") }

func servedText(doc *picketv1.StoredDocument) (text string) {
	for _, chunk := range doc.GetContent().GetChunks() {
		text += squeeze(chunk.GetText())
	}
	return text
}

// isWalledOff looks at a file and the folders in its path.
func isWalledOff(rows []string, id, user string) bool {
	for object := "doc:" + id; id != "."; object = "folder:" + id {
		if slices.Contains(rows, object+",blocked,"+user) {
			return true
		}
		id = path.Dir(id)
	}
	return false
}

// checkClosed must hold at every moment.
func (h *history) checkClosed() {
	rows := h.rows()
	for id, doc := range h.live() {
		w, text := h.workOf[id], servedText(doc)
		h.must(!w.retracted, "%s is served", id)
		inBoard := strings.HasPrefix(id, "hb/board/")
		w.boarded = w.boarded || inBoard
		h.must(!w.boarded || inBoard || isWalledOff(rows, id, "user:eve"), "%s has shed its folder's wall", id)
		h.must(!w.walled || slices.Contains(rows, "doc:"+id+",blocked,user:ben"), "%s has lost its wall", id)
		h.must(
			w.expires == 0 || doc.ExpiresAt != nil && doc.ExpiresAt.AsTime().UnixMicro() <= w.expires,
			"%s outlives its expiry",
			id,
		)
		for p := range w.paragraphs {
			h.must(!strings.Contains(text, squeeze(prose(p))[:30]), "%s serves %s", id, p)
		}
	}
}

// isAsked reports whether a file is listed as lacking text for the sake of another work.
func (h *history) isAsked(id string) bool {
	resp, err := h.ListQuestions(h.t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(h.t, err)
	return slices.ContainsFunc(resp.GetQuestions(), func(q *picketv1.Question) bool {
		return h.workOf[strings.TrimPrefix(q.GetGiver(), "doc:")] != h.workOf[id] && slices.ContainsFunc(q.GetHeld(), func(held *picketv1.HeldItem) bool {
			return held.GetObject() == "doc:"+id && (held.GetRetracted() || held.GetTextHeldBack())
		})
	})
}

// checkMirrored must hold after an import has finished.
func (h *history) checkMirrored(editions map[string]edition, prefix string) {
	live := h.live()
	for id := range live {
		e, exists := editions[id]
		h.must(!strings.HasPrefix(id, prefix) || exists && e.cut != 1,
			"%s is gone, but served", id)
	}
	for id, e := range editions {
		if !strings.HasPrefix(id, prefix) || e.retracted || h.isAsked(id) {
			continue
		}
		want, got := "", servedText(live[id])
		lacksCommon := !strings.Contains(got, squeeze(prose(common))[:30]) && h.mayLackCommon(id)
		for p := range strings.SplitSeq(e.text(), "\n\n") {
			// A few letters of a retracted paragraph, at the end of a file that is cut short, may be served or not.
			if name, _, _ := strings.Cut(
				strings.Join(strings.Fields(p), " "),
				" ",
			); len(squeeze(p)) >= 30 &&
				!e.work.paragraphs[name] && (name != common || !lacksCommon) {
				want += squeeze(p)
			}
		}
		h.must(strings.HasPrefix(got, want) && len(got) < len(want)+30, "%s serves %q, not %q", id, got, want)
	}
}

// insist imports again with --as-of if a file is refused as stale. That too must lift nothing.
func (h *history) insist(target string) (err error) {
	defer h.findSuspects()
	options := importer.Options{Tree: tree.Options{MaxRemovals: new(100)}}
	h.report, err = h.try(options, target)
	if _, stale := errors.AsType[*age.Error](err); stale && target != "feed.jsonl" {
		h.must(h.wentBack, "%v", err)
		h.checkClosed()
		options.AsOf = time.Now()
		h.report, err = h.try(options, target)
	}
	return err
}

func (h *history) runImport() {
	h.writeFiles()
	some := pickKey(h, h.files)
	target := []string{"hb", "hb", "link/", path.Dir(some), some, "feed.jsonl", "feed.jsonl"}[h.random.IntN(7)]
	if len(h.backups) == 0 {
		target = "hb"
	}
	cutShort := target == "feed.jsonl" && h.random.IntN(4) == 0
	h.writeFeed(cutShort)
	h.note("import %s", target)
	h.around = func(write func() error) error {
		switch h.random.IntN(12) {
		case 0:
			h.note("interrupted")
			return errInterrupted
		case 1, 2:
			h.changeByHand()
		}
		defer h.checkClosed()
		return write()
	}
	h.BeforeCommit = func() error {
		if h.random.IntN(6) == 0 {
			h.changeByHand()
		}
		return nil
	}
	err := h.insist(target)
	h.around, h.BeforeCommit = nil, nil
	switch {
	case errors.Is(err, errInterrupted), cutShort:
	case err != nil:
		h.must(strings.Contains(err.Error(), "hold no documents"), "%v", err)
	case target == "feed.jsonl":
		h.checkMirrored(h.feed, "feed")
	case target == "hb" || target == "link/":
		h.checkMirrored(h.files, "hb/")
		h.settleCommon()
		for id, e := range h.files {
			e.edits = 0
			h.files[id] = e
		}
		h.backups, h.wentBack = append(h.backups, maps.Clone(h.files)), false
	default:
		h.checkMirrored(h.files, target)
	}
}

func TestNoLoadOfDocumentsUndoesARestriction(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{
				site: newSite(t), random: rand.New(rand.NewPCG(seed, 9)),
				files: map[string]edition{}, feed: map[string]edition{}, workOf: map[string]*work{},
			}
			require.NoError(t, os.Symlink("hb", h.path("link")))
			h.relate("folder:hb/board", "blocked", "user:eve")
			for i := range 3 {
				file, fed := h.newPath(), fmt.Sprint("feed", i)
				h.files[file], h.feed[fed] = h.newEdition(file), h.newEdition(fed)
			}
			for range 120 {
				[]func(){h.changeFiles, h.changeFiles, h.changeFeed, h.changeByHand, h.runImport, h.runImport}[h.random.IntN(6)]()
				h.checkClosed()
			}
		})
	}
}
