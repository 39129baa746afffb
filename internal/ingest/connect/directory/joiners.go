package directory

import (
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/connect"
)

// Joining a group may open a file, and so may leaving one that is denied it. Neither opens anything in a share until that has been
// walked after the directory was read. A pass never waits for that: it asks, and a later pass writes what was asked about.
// A share that gives no answer gets a keep-out instead (keepouts.go). See journal/a-joiner-waits-for-the-shares.md.

// sharesPatience is how long a running share has to answer.
const sharesPatience = time.Minute

// joiners is what a directory remembers of its questions. Losing it only begins the wait again.
type joiners struct {
	// asked is the question that stands, or nil.
	asked *question
	// silent has the notes of the shares that didn't answer the last. They aren't waited for until they write again.
	silent map[string]connect.Note
}

type question struct {
	word string
	at   time.Time
	// rows has the openings that were wanted then, and in every pass since.
	rows map[row]standing
}

// Question is that of connect.Directory.
func (j *joiners) Question() string {
	if j.asked == nil {
		return ""
	}
	return j.asked.word
}

// A hearing is what the shares had said before a pass.
type hearing struct {
	all map[string]connect.Note
	// unread has those that haven't answered the standing question, or all if there is none. isAwaited says that one of them yet may.
	unread    []string
	isAwaited bool
}

func (j *joiners) hear(directory string, w *wanted, shares map[string]connect.Note, now time.Time) (h hearing) {
	if w.read.domain == "" { // no share admits its accounts
		return hearing{}
	}
	h.all = shares
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		note := shares[name]
		if j.asked != nil && note.Answers[directory] == j.asked.word {
			continue
		}
		last, wasSilent := j.silent[name]
		mayAnswer := note.KeepsRunning && (!wasSilent || last.Pass != note.Pass || last.Writes != note.Writes)
		h.unread = append(h.unread, name)
		h.isAwaited = h.isAwaited || mayAnswer && (j.asked == nil || now.Sub(j.asked.at) < sharesPatience)
	}
	return h
}

// release parts some openings into those that may be written now, behind keep-outs in the unread shares, and those that must wait.
func (j *joiners) release(openings map[row]standing, h hearing, now time.Time) (due, waiting map[row]standing) {
	due, waiting = map[row]standing{}, openings
	if j.asked != nil {
		maps.DeleteFunc(j.asked.rows, func(r row, to standing) bool {
			stillTo, isWanted := openings[r]
			return !isWanted || stillTo != to
		})
	}
	switch {
	case h.isAwaited && j.asked != nil && len(j.asked.rows) > 0:
		return due, waiting
	case h.isAwaited:
	case j.asked == nil:
		due, waiting = openings, nil
	default:
		due, j.silent = j.asked.rows, map[string]connect.Note{}
		maps.DeleteFunc(waiting, func(r row, _ standing) bool { _, isDue := due[r]; return isDue })
		for _, name := range h.unread {
			j.silent[name] = h.all[name]
		}
	}
	if j.asked = nil; len(waiting) > 0 {
		j.asked = &question{rand.Text(), now, maps.Clone(waiting)}
	}
	return due, waiting
}

// openings returns what becomes of the plan's rows that may open something to somebody. An account's name isn't among them:
// it has what it had under its last, or else it is joining the enabled accounts too.
func (st *stored) openings(w *wanted, p plan) map[row]standing {
	if len(p.leaving)+len(p.joining) == 0 {
		return nil
	}
	hasMembers := map[string]bool{}
	for r := range w.rows {
		hasMembers[r.group] = true
	}
	for r := range st.rows {
		hasMembers[r.group] = hasMembers[r.group] || !isUser(r.member)
	}
	openings := map[row]standing{}
	for to, rows := range map[standing][]row{absent: p.leaving, full: p.joining} {
		for _, r := range rows {
			if !isUser(r.member) && (hasMembers[r.member] || !w.owns(row{group: r.member})) {
				openings[r] = to
			}
		}
	}
	return openings
}

func (s *Source) describeJoiners(report *connect.Report) {
	if s.asked == nil && len(s.stored.keptOut) == 0 {
		return
	}
	names := map[string]string{}
	for _, g := range s.wanted.read.groups {
		names[g.principal] = g.dn
	}
	maps.Copy(names, s.wanted.users)
	list := func(reason string, members []string) {
		for _, member := range slices.Compact(slices.Sorted(slices.Values(members))) {
			if name, isKnown := names[member]; isKnown {
				member = name
			}
			report.CloseMore(reason, member)
		}
	}
	for share, members := range s.stored.keptOut {
		list("their groups have changed, and they are kept out of the share "+share+" until that is read again", members)
	}
	if s.asked != nil {
		var members []string
		for r := range s.asked.rows {
			members = append(members, r.member)
		}
		list("their groups have changed, and what that opens waits for the shares to be read again, for a minute at most", members)
	}
}
