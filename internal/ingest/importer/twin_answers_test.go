package importer_test

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// This file checks the review queue: what is closed without certainty is listed, and an answer undoes just that.

func (w *twin) questions() []*picketv1.Question {
	listed, err := w.site.ListQuestions(w.t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(w.t, err)
	return listed.GetQuestions()
}

// namesFile reports whether a question lists a file or its folder.
func namesFile(q *picketv1.Question, id string) bool {
	return slices.ContainsFunc(q.GetHeld(), func(held *picketv1.HeldItem) bool {
		return held.GetObject() == "doc:"+id || held.GetObject() == "folder:"+path.Dir(id)
	})
}

// hidden stands for a file that is closed to all, and for any of its text that is held back.
var hidden = restriction{kind: "withholding"}

// closures returns all the ways in which a file on the disk is closed, but for holds, which hide nothing.
func (w *twin) closures(id string, now clusterView) restrictions {
	found := now.restrictions(id)
	delete(found, restriction{kind: byHold})
	if !now.isServed(id) || slices.ContainsFunc(w.disk[id].sentences, func(s string) bool { return !now.serves(id, s) }) {
		found[hidden] = true
	}
	return found
}

// mayBeCertain returns what each id would have if only rule 1 had ever carried anything, and that wherever it could.
func (w *twin) mayBeCertain() map[string]restrictions {
	may := maps.Clone(w.placed)
	for id, kept := range w.kept {
		may[id] = unionOf(may[id], kept)
	}
	withFolder := func(id string) restrictions { return unionOf(may[id], may[path.Dir(id)]) }
	for grown := true; grown; {
		grown = false
		for _, pair := range slices.Concat(w.kin, w.renamedFolders) {
			all := unionOf(may[pair[1]], withFolder(pair[0]))
			grown = grown || len(all) > len(may[pair[1]])
			may[pair[1]] = all
		}
	}
	for id := range w.disk {
		carried := may[id].sorted()
		may[id] = withFolder(id)
		for _, r := range carried {
			if isRevocation(r) { // it follows a file that leaves its folder, as a wall against that viewer
				may[id][restriction{kind: byWall, subject: r.subject}] = true
			}
		}
		if slices.ContainsFunc(may[id].sorted(), func(r restriction) bool { return r.kind == byRetraction || r == hidden }) {
			may[id][hidden] = true
		}
	}
	return may
}

// checkListed requires a question for every closure that can't be certain.
func (w *twin) checkListed() {
	now, may, questions := w.view(), w.mayBeCertain(), w.questions()
	for _, id := range w.filesWith(".md") {
		isListed := slices.ContainsFunc(questions, func(q *picketv1.Question) bool { return namesFile(q, id) })
		for _, r := range w.closures(id, now).sorted() {
			if !may[id][r] && !isListed {
				w.failf("%s has %s, and no question lists it", id, r)
			}
		}
	}
}

// answer answers a question, and requires that no file changes which it doesn't list, and that nothing certain is lifted.
func (w *twin) answer(q *picketv1.Question, verdict picketv1.Verdict) {
	before := w.view()
	w.logf("a person answers %s for %s: %v", verdict, q.GetGiver(), heldObjects(q))
	_, err := w.site.AnswerQuestion(w.t.Context(), &picketv1.AnswerQuestionRequest{Name: q.GetName(), Verdict: verdict})
	require.NoError(w.t, err)
	now := w.view()
	for _, id := range w.filesWith(".md") {
		had, has := w.closures(id, before), w.closures(id, now)
		isKept := verdict == picketv1.Verdict_VERDICT_KEEP
		if !maps.Equal(had, has) && (isKept || !namesFile(q, id)) {
			w.failf("the answer changes %s from %v to %v", id, had.sorted(), has.sorted())
		}
	}
	if verdict == picketv1.Verdict_VERDICT_KEEP {
		w.noteKept(q, now)
	} else {
		w.noteReleased(now)
		for _, held := range q.GetHeld() {
			if held.GetWaits() {
				w.freed[strings.TrimPrefix(held.GetObject(), "doc:")] = true
			}
		}
	}
	for _, d := range w.departures {
		if q.GetGiver() == "doc:"+d.id {
			d.succeeded, d.answered = true, true
			d.answeredFor = append(d.answeredFor, heldObjects(q)...)
		}
	}
	w.checkOwed(now)
}

func heldObjects(q *picketv1.Question) (objects []string) {
	for _, held := range q.GetHeld() {
		objects = append(objects, held.GetObject())
	}
	return objects
}

// noteKept lets each pair of the question count as one file from now on.
func (w *twin) noteKept(q *picketv1.Question, now clusterView) {
	name := func(object string) string { return object[slices.Index([]byte(object), ':')+1:] }
	for _, held := range q.GetHeld() {
		w.kin = append(w.kin, [2]string{name(q.GetGiver()), name(held.GetObject())})
		// The pair's own taker isn't among the holders once its file has moved on, but its id keeps what is confirmed.
		for _, object := range []string{held.GetObject(), held.GetSuspicion().GetTaker()} {
			id, isDocument := strings.CutPrefix(object, "doc:")
			if _, hasFile := w.disk[id]; isDocument && !hasFile {
				w.kept[id] = unionOf(w.kept[id], now.restrictions(id))
			}
			// These may hide nothing until the id has other text.
			if isDocument && (held.GetWithheld() || held.GetRetracted() || held.GetTextHeldBack()) {
				w.kept[id] = unionOf(w.kept[id], restrictions{hidden: true})
			}
		}
		// The answer confirms the walls and level that it lists, even if the giver has those only by a question of its own.
		if folder, isFolder := strings.CutPrefix(held.GetObject(), "folder:"); isFolder {
			if held.GetLevel() > 0 {
				w.kept[folder] = unionOf(w.kept[folder], restrictions{{kind: byLevel}: true})
			}
			for _, user := range held.GetKeptOut() {
				w.kept[folder] = unionOf(w.kept[folder], restrictions{{byWall, user}: true})
			}
		}
		if folder, isFolder := strings.CutPrefix(held.GetObject(), "folder:"); isFolder && held.GetWithheld() {
			w.kept[folder] = unionOf(w.kept[folder], restrictions{hidden: true})
		}
	}
	for id := range w.disk {
		if namesFile(q, id) {
			w.kept[id] = unionOf(w.kept[id], w.closures(id, now))
		}
	}
}

// noteReleased forgives the debts that the release has lifted, unless they are certain. Text that was held back returns
// only with the next import, so no retraction is owed but a certain one.
func (w *twin) noteReleased(now clusterView) {
	stands := func(id string, r restriction) bool {
		return w.certain[id][r] || now.restrictions(id)[r] || w.placed[id][r] || w.placed[path.Dir(id)][r]
	}
	for id, owed := range w.owed {
		w.owed[id] = maps.Clone(owed)
		maps.DeleteFunc(w.owed[id], func(r restriction, _ bool) bool { return !stands(id, r) })
	}
	for _, d := range w.departures {
		maps.DeleteFunc(d.closed, func(r restriction, _ bool) bool { return !stands(d.id, r) })
	}
	w.loans = nil
}

// review answers some of the questions.
func (w *twin) review() {
	for range w.random.IntN(3) {
		if questions := w.questions(); len(questions) > 0 {
			w.answer(oneOf(w, questions), oneOf(w, []picketv1.Verdict{
				picketv1.Verdict_VERDICT_KEEP, picketv1.Verdict_VERDICT_RELEASE, picketv1.Verdict_VERDICT_RELEASE,
			}))
		}
	}
}

// releaseAll requires the state of a history in which no guess was made, and that later imports leave it so.
func (w *twin) releaseAll() {
	for range 3 {
		for questions := w.questions(); len(questions) > 0; questions = w.questions() {
			w.answer(questions[0], picketv1.Verdict_VERDICT_RELEASE)
			if slices.ContainsFunc(w.questions(), func(q *picketv1.Question) bool { return q.GetName() == questions[0].GetName() }) {
				w.failf("the question of %s outlasts its answer", questions[0].GetGiver())
			}
		}
		w.importShare(0)
		if len(w.questions()) == 0 {
			return
		}
	}
	w.failf("unchanged imports go on asking about %s", w.questions()[0].GetGiver())
}
