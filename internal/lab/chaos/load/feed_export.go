package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// export is a feed of permissions: a CSV file for picket sync, or now and then for picket import.
type export struct {
	*Load
	source, path string
	entries      []*entry
	// newest is the latest night whose file has been written.
	newest int
}

// entry is a case of an export.
type entry struct {
	*testCase
	stay
	// fixed rows are in every export. The row is there during the stay, and the other two before and after it.
	fixed              []string
	row, before, after string
	says               history.Row
	// revocation undoes a row that grants.
	revocation *picketv1.PermissionChange
}

func csvRow(r *picketv1.Relationship) string {
	return r.GetObject() + "," + r.GetRelation() + "," + r.GetSubject()
}

func (l *Load) newExport(r *rand.Rand, dir string) *export {
	source := l.newCase("export").name
	x := &export{Load: l, source: source, path: filepath.Join(dir, source+".csv")}
	puts := &picketv1.PutDocumentsRequest{RequestId: source}
	for n := range casesInFeed {
		e := x.newEntry(r.IntN(13))
		e.stay = randomStay(r, n)
		x.entries, puts.Documents = append(x.entries, e), append(puts.Documents, e.put().Documents...)
	}
	l.must(puts)
	return x
}

func (x *export) newEntry(kind int) *entry {
	names := []string{"wall", "walled-group", "suspension", "level", "clearance", "member", "member", "member", "grant"}
	name := names[min(kind, len(names)-1)]
	c := x.newCase("export." + name)
	e := &entry{testCase: c, says: history.Restricts, fixed: []string{
		"group:" + x.source + ",member," + c.user(), c.doc() + ",parent," + c.folder(),
	}}
	if name != "clearance" {
		e.fixed = append(e.fixed, c.user()+",level,1")
	}
	if name != "level" {
		e.fixed = append(e.fixed, c.doc()+",level,1")
	}
	// The grant is on the folder, so that a move to quarantine ends it.
	grant := relate(c.folder(), "viewer", c.user())
	switch name {
	case "wall":
		e.row = csvRow(c.wall())
	case "walled-group":
		e.row, e.fixed = csvRow(c.membership()), append(e.fixed, csvRow(relate(c.doc(), "blocked", c.group())))
		e.fixed = append(e.fixed, csvRow(relate(c.group(), "member", c.user()+".colleague")))
	case "suspension":
		e.row, e.before = c.user()+",suspended,true", c.user()+",suspended,false"
	case "level":
		e.row, e.before, e.after = c.doc()+",level,3", c.doc()+",level,1", c.doc()+",level,1"
	case "clearance":
		e.fixed = append(e.fixed, csvRow(grant))
		e.says, e.row, e.after, e.revocation = history.Grants, c.user()+",level,1", c.user()+",level,0", setLevel(c.user(), 0)
	case "member":
		e.fixed = append(e.fixed, csvRow(relate(c.folder(), "viewer", c.group())))
		e.says, e.row, e.revocation = history.Grants, csvRow(c.membership()), remove(c.membership())
	default:
		e.says, e.row, e.revocation = history.Grants, csvRow(grant), remove(grant)
	}
	if e.says == history.Restricts {
		e.fixed = append(e.fixed, csvRow(grant))
	}
	return e
}

func (x *export) cases() (cases []*testCase) {
	for _, e := range x.entries {
		cases = append(cases, e.testCase)
	}
	return cases
}

func (x *export) write(r *rand.Rand, night int, cut bool) (name string, args []string, rows []history.Case, err error) {
	name = "sync"
	if r.IntN(5) == 0 && !cut {
		name = "import"
	}
	var file strings.Builder
	file.WriteString("object,relation,subject\n")
	for _, e := range x.entries {
		fmt.Fprintln(&file, strings.Join(e.fixed, "\n"))
	}
	for _, i := range r.Perm(len(x.entries)) {
		e := x.entries[i]
		says := history.Silent
		switch {
		case e.covers(night):
			says = e.says
		case e.says == history.Grants && name == "sync" && !cut:
			says = history.Drops
		}
		if row := e.rowOn(night); row != "" {
			fmt.Fprintln(&file, row)
		}
		rows = append(rows, history.Case{Name: e.name, Row: says})
	}
	text := file.String()
	if cut {
		text = x.cut(r, text, rows)
	}
	args = []string{"--source", x.source, x.path}
	if x.newest = max(x.newest, night); night < x.newest {
		return name, args, rows, x.writeStale(r, text, rows)
	}
	return name, args, rows, writeFile(x.path, text)
}

func (e *entry) rowOn(night int) string {
	switch {
	case night < e.from:
		return e.before
	case night >= e.until:
		return e.after
	}
	return e.row
}

// writeStale writes an earlier night's rows as a fresh copy, or with one more row and an old date. Such a file may
// close what it likes, and must open nothing.
func (x *export) writeStale(r *rand.Rand, text string, rows []history.Case) error {
	for i := range rows {
		rows[i].Row, rows[i].Trial = history.Silent, history.StaleFile
	}
	if r.IntN(2) == 0 {
		return writeFile(x.path, text)
	}
	text += fmt.Sprintf("group:%s,member,user:%s.%d\n", x.source, x.source, r.Uint32())
	yesterday := time.Now().Add(-24 * time.Hour)
	return errors.Join(writeFile(x.path, text), os.Chtimes(x.path, yesterday, yesterday))
}

// cut ends a file inside one of its last rows, and has it say nothing of the cases whose rows are lost.
func (x *export) cut(r *rand.Rand, text string, rows []history.Case) string {
	lines := strings.Split(text, "\n")
	kept := lines[:len(lines)-1-r.IntN(6)]
	last := kept[len(kept)-1]
	kept[len(kept)-1] = last[:1+r.IntN(len(last)-1)]
	text = strings.Join(kept, "\n")
	for i := range rows {
		for _, e := range x.entries {
			if e.name == rows[i].Name && !strings.Contains(text, e.row+"\n") {
				rows[i].Row = history.Silent
			}
		}
	}
	return text
}

// meddle closes a case that the export has granted, in any way that a person can.
func (x *export) meddle(r *rand.Rand, night int) {
	e := oneOf(r, x.entries)
	if e.says != history.Grants || e.from >= night {
		return
	}
	if r.IntN(2) == 0 {
		x.restrict(e.testCase, byHand(e.revocation), false)
		return
	}
	x.restrict(e.testCase, byHand(oneOf(r, []*picketv1.PermissionChange{
		add(e.wall()), suspend(e.reader), setLevel(e.doc(), 2), setLevel(e.user(), 0),
		add(relate(e.doc(), "parent", e.folder()+".quarantine")),
	})), true)
}
