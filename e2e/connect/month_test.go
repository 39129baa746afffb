//go:build samba

package connect

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/sambatest"
)

var (
	walledShare = flag.Float64("walled", 0.1, "the share of the month's files and matters that get a wall")
	dailyPasses = flag.Int("passes", 1, "how many passes each day of the month has")
)

// A month is a claims department's, in which nobody answers a question. Each matter has readers of its own. Its letters have the
// firm's footer, some standard sentences and some of their own, and a third have names that other matters use too.
type month struct {
	*site
	company company
	rand    *rand.Rand
	count   int
	// letters is by path, and matters says which have a wall.
	letters map[string]*monthsLetter
	matters map[string]bool
}

type monthsLetter struct {
	sentences []string
	// isWalled says that it has a wall, or has ever been behind one.
	isWalled, isRetracted bool
}

// BenchmarkAnUnattendedMonth prints how many files have a restriction that isn't theirs, or lack one that is. Run it with -benchtime 1x.
func BenchmarkAnUnattendedMonth(b *testing.B) {
	c := company{sambatest.Start(b), map[string]string{}}
	for _, name := range users {
		c.sids[name] = c.AddUser(name)
	}
	m := &month{
		site: newSite(b, c.Domain, sambatest.WindowsShare), company: c, rand: rand.New(rand.NewPCG(*firstSeed, 1)),
		letters: map[string]*monthsLetter{}, matters: map[string]bool{},
	}
	for range 40 {
		m.addMatter()
	}
	for range 400 {
		m.addLetter()
	}
	m.pass()
	for _, matter := range slices.Sorted(maps.Keys(m.matters)) {
		m.mayWall("folder", matter)
	}
	for _, name := range slices.Sorted(maps.Keys(m.letters)) {
		m.mayWall("doc", name)
	}
	changes := slices.Concat(
		slices.Repeat([]func(){m.addLetter}, 8), slices.Repeat([]func(){func() { m.save(m.anyLetter()) }}, 6),
		[]func(){m.addMatter, m.moveMatter, m.deleteLetter, func() { m.move(m.anyLetter()) }, func() { m.move(m.save(m.anyLetter())) }},
	)
	for day := range 30 {
		for range *dailyPasses {
			for range 20 / *dailyPasses {
				changes[m.rand.IntN(len(changes))]()
			}
			m.pass()
		}
		if name := m.anyLetter(); day%6 == 0 && m.served("ana", name) != "" {
			m.picket("retract", "claims/"+name)
			m.letters[name].isRetracted = true
		} else if m.rand.Float64() < 8**walledShare {
			m.wall("doc", name)
			m.letters[name].isWalled = true
		}
	}
	m.pass()
	var innocent, overWalled, hidden, missed int
	questions, unlisted := m.picket("review"), 0
	for name, l := range m.letters {
		isOpen, isOpenToWalled := m.served("ana", name) != "", m.served(walled, name) != ""
		switch {
		case l.isRetracted && isOpen, l.isWalled && isOpenToWalled:
			missed++
			continue
		case l.isRetracted, l.isWalled && isOpen:
			continue
		case !isOpen:
			hidden++
		case !isOpenToWalled:
			overWalled++
		}
		if innocent++; !isOpenToWalled && !strings.Contains(questions, "doc:claims/"+name+`"`) && !strings.Contains(questions, "folder:claims/"+path.Dir(name)+`"`) {
			unlisted++
		}
	}
	fmt.Printf("of %d files, %d have shed a restriction. Of %d innocent ones, %d have a wall and %d are served to nobody; %d of those are in no question. Questions: %d\n",
		len(m.letters), missed, innocent, overWalled, hidden, unlisted, strings.Count("\n"+questions, "\nq-"))
	if testing.Verbose() {
		fmt.Println(questions)
	}
}

func (m *month) next() int {
	m.count++
	return m.count
}

func (m *month) anyLetter() string {
	return slices.Sorted(maps.Keys(m.letters))[m.rand.IntN(len(m.letters))]
}

// anyMatter favours the first few.
func (m *month) anyMatter() string {
	return slices.Sorted(maps.Keys(m.matters))[m.rand.IntN(1+m.rand.IntN(len(m.matters)))]
}

func (m *month) mayWall(kind, name string) {
	if m.rand.Float64() >= *walledShare {
		return
	}
	m.wall(kind, name)
	if kind == "folder" {
		m.matters[name] = true
	}
	for other, l := range m.letters {
		l.isWalled = l.isWalled || other == name || path.Dir(other) == name
	}
}

func (m *month) addMatter() {
	name := fmt.Sprint("open/CLM-", m.next())
	require.NoError(m.t, m.admin.MkdirAll(name, 0o777))
	m.admin.SetRules(name, fmt.Sprintf("%s(A;OICI;FA;;;%s)(A;OICI;FR;;;%s-%d)", m.company.only("ana", walled), sambatest.DomainAdmins, sambatest.SID, 5000+m.count))
	m.matters[name] = false
}

func (m *month) ownSentence() string {
	return fmt.Sprintf("The adjuster's visit number %d has found damage that will cost %d pounds.", m.next(), m.rand.IntN(90000))
}

func (m *month) newName() string {
	name := fmt.Sprint(m.anyMatter(), "/", []string{"notes", "estimate", "report", "statement"}[m.rand.IntN(4)], ".txt")
	if m.letters[name] != nil || m.rand.IntN(3) > 0 {
		return fmt.Sprint(path.Dir(name), "/letter ", m.next(), ".txt")
	}
	return name
}

func (m *month) addLetter() {
	name, l := m.newName(), &monthsLetter{sentences: []string{footer, m.ownSentence(), m.ownSentence(), m.ownSentence()}}
	for range 3 {
		l.sentences = append(l.sentences, fmt.Sprintf("Under clause number %d of your policy, we may ask you for further papers.", m.rand.IntN(1+m.rand.IntN(40))))
	}
	m.letters[name], l.isWalled = l, m.matters[path.Dir(name)]
	m.write(name, strings.Join(l.sentences, " "), "")
}

// save replaces one sentence, as Word does.
func (m *month) save(name string) string {
	l := m.letters[name]
	l.sentences[1+m.rand.IntN(len(l.sentences)-1)] = m.ownSentence()
	m.resave(name, strings.Join(l.sentences, " "))
	return name
}

func (m *month) move(from string) {
	to, l := m.newName(), m.letters[from]
	m.rename(from, to)
	delete(m.letters, from)
	m.letters[to], l.isWalled = l, l.isWalled || m.matters[path.Dir(to)]
}

func (m *month) deleteLetter() {
	name := m.anyLetter()
	require.NoError(m.t, m.admin.Remove(name))
	delete(m.letters, name)
}

func (m *month) moveMatter() {
	from, to := m.anyMatter(), fmt.Sprint("settled/CLM-", m.next())
	m.rename(from, to)
	m.matters[to] = m.matters[from]
	delete(m.matters, from)
	for name, l := range maps.Clone(m.letters) {
		if path.Dir(name) == from {
			delete(m.letters, name)
			m.letters[path.Join(to, path.Base(name))] = l
		}
	}
}
