package tree

import (
	"cmp"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Other figures don't make a file another letter, since the next draft has them too. It takes another party's name,
// or another place in a series. Of a file that has gone only the path can be read, so that is where those are sought.

var (
	labelWord    = regexp.MustCompile(`[\pL\pM]+|[0-9]+`)
	randomID     = regexp.MustCompile(`[0-9a-f]{7,}`)
	compactDate  = regexp.MustCompile(`^20[0-9]{2}[01][0-9][0-3][0-9]$`)
	versionWords = strings.Fields("v ver version r rev revision draft copy round")
	// stageWords tell how far a file has come, and not whose it is.
	stageWords = strings.Fields(`drafts final signed unsigned executed agreed approved sent revised amended updated edited
		clean redline markup comments review reviewed new old latest current previous working wip pending done closed archive archived
		inbox tmp temp first second third fourth fifth last st nd rd th
		mon tue tues wed thu thur thurs fri sat sun monday tuesday wednesday thursday friday saturday sunday`)
	months = strings.Fields("january february march april may june july august september october november december")
)

// monthOf returns 0 for a word that is no month.
func monthOf(word string) int {
	return 1 + slices.IndexFunc(months, func(month string) bool { return word == month || word == month[:3] })
}

func mayBeName(word string) bool {
	return len(word) > 1 && !unicode.IsDigit(rune(word[0])) && monthOf(word) == 0 && !isStage(word)
}

// isRandom reports whether a file's name may have a random id, even one that happens to have few letters or none.
func isRandom(id string) bool { return randomID.MatchString(loose(stem(id))) }

func isStage(word string) bool {
	return slices.Contains(versionWords, word) || slices.Contains(stageWords, word)
}

// A label is what a path says below its root.
type label struct {
	// names may be a party's, and references a claim's.
	words, names, references []string
	// numbers has any year first. A version's number is not among them.
	numbers []int
	// places is two readings of its place in a series, since a date may begin with the day or the month.
	places [2][]int
	// series is the same for files whose names differ only in numbers.
	series string
}

func (x crowd) labelOf(id string) *label {
	if l := x.labels[id]; l != nil {
		return l
	}
	_, below, _ := strings.Cut(strings.TrimSuffix(id, path.Ext(id)), "/")
	l, previous, beforeYear := &label{words: wordsOf(below), series: unnumbered(id)}, "", 0
	below = randomID.ReplaceAllStringFunc(loose(below), func(word string) string {
		if len(labelWord.FindAllString(word, -1)) < 3 { // as in invoice1007
			return word
		}
		l.names = append(l.names, word)
		return " "
	})
	for _, word := range labelWord.FindAllString(below, -1) {
		switch n, err := strconv.Atoi(word); {
		case mayBeName(word):
			l.names = append(l.names, word)
		case monthOf(word) > 0:
			l.numbers = append(l.numbers, monthOf(word))
		case err != nil, slices.Contains(versionWords, previous):
		case n >= 1990 && n < 2100:
			beforeYear = len(l.numbers)
			l.numbers = slices.Insert(l.numbers, 0, n)
		default:
			if l.numbers = append(l.numbers, n); n >= 100 {
				l.references = append(l.references, word)
			}
		}
		previous = word
	}
	if l.places = [2][]int{l.numbers, slices.Clone(l.numbers)}; beforeYear > 1 {
		slices.Reverse(l.places[1][1 : 1+beforeYear])
	}
	x.labels[id] = l
	return l
}

// A contrast is how a file's path differs from a document's.
type contrast struct {
	// otherName says that each has a name which the other lacks, as most of the peers do.
	otherName bool
	// otherNumber says that they differ in a number, and share no name or reference of their own.
	otherNumber bool
	// otherReference says that they differ in a long one.
	otherReference bool
	// isSerial says that the other number is too long, or the series is, to count drafts.
	isSerial bool
	// sharesOwn says that they do share one.
	sharesOwn bool
}

func (x crowd) contrastOf(c *comparison) (d contrast) {
	from, to := x.labelOf(c.From), x.labelOf(c.To)
	bearers := map[string]int{}
	for _, id := range c.peers {
		l := x.labelOf(id)
		for _, words := range [][]string{l.names, l.references} {
			for i, word := range words {
				if !slices.Contains(words[:i], word) {
					bearers[word]++
				}
			}
		}
	}
	standsOut := func(l, other *label) bool {
		return slices.ContainsFunc(l.names, func(name string) bool {
			return 2*bearers[name] <= max(len(c.peers), fewestPeers) && !slices.Contains(other.names, name)
		})
	}
	mostPeers := func(are func(*label) bool) bool {
		return 2*countOf(c.peers, func(id string) bool { return are(x.labelOf(id)) }) > len(c.peers)
	}
	d.sharesOwn = slices.ContainsFunc(slices.Concat(from.names, from.references), func(word string) bool {
		return bearers[word] == 0 && (slices.Contains(to.names, word) || slices.Contains(to.references, word))
	})
	keepsForm := !slices.ContainsFunc(x.titleOf(c.From), func(name string) bool {
		return 2*bearers[name] > max(len(c.peers), fewestPeers) && !slices.Contains(to.names, name)
	})
	d.otherReference = !slices.Equal(from.references, to.references)
	d.otherName = (keepsForm || to.hasNameIn(x.partiesOf(c).own, from)) && standsOut(from, to) && standsOut(to, from) && mostPeers(func(l *label) bool {
		return standsOut(l, from) && (!d.sharesOwn || len(l.names) == len(from.names) && len(l.names) == len(to.names))
	})
	d.otherNumber = !d.sharesOwn && len(from.numbers) == len(to.numbers) && !slices.Equal(from.numbers, to.numbers)
	d.isSerial = d.otherNumber && (d.otherReference || c.isCrowded())
	return d
}

// isForAnother reports whether something shows that a file is no draft of a document. If that has just lost the text,
// the likeliest cause is a rename, so it takes more.
func (x crowd) isForAnother(c *comparison, justLost bool) bool {
	d, mayBeRename := x.contrastOf(c), justLost && !x.isUnchanged(c.To)
	switch {
	case mayBeRename && x.takesPlace(c, d):
		return false
	case d.sharesOwn && x.hasLost(c.From, c.shared, x.gone[c.From]) && (x.keepsTitle(c.Move) || mayBeRename && x.keepsOwnName(c)):
		return false // as when it is handed to a colleague
	case d.isSerial && !mayBeRename, d.otherNumber && x.areFarApart(c, d.isSerial):
		return true
	case !d.otherName && !d.otherNumber && (!c.isCrowded() || d.sharesOwn || sharesWord(c.Move)):
		return false
	}
	return x.namesAnother(c, d, mayBeRename)
}

// takesPlace reports whether a file comes to a document's folder as that goes, or next, and neither a reference nor its text
// shows another party. Folders that differ only in a date or stage count as one.
func (x crowd) takesPlace(c *comparison, d contrast) bool {
	otherReference := d.otherReference && !compactDate.MatchString(strings.Join(x.labelOf(c.To).references, " "))
	if (!x.gone[c.From] || x.wasGone(c.From)) && !x.mayReturnAs(c.Move) || otherReference || c.isCrowded() && x.goesWithOthers(c.From) ||
		!slices.Equal(x.labelOf(path.Dir(c.From)+"/").names, x.labelOf(path.Dir(c.To)+"/").names) || x.areManyNew(c.From) {
		return false
	}
	text := x.partiesOf(c)
	return len(text.own) == 0 && !x.labelOf(c.To).hasNameIn(text.all, x.labelOf(c.From))
}

// mayReturnAs reports whether a document went earlier, not as one of many, and a new file is the first to be named as it was.
func (x crowd) mayReturnAs(move Move) bool {
	return x.isAway(move.From) && x.stored[move.To] == nil &&
		slices.Equal(x.labelOf(move.From).names, x.labelOf(move.To).names) && !x.areManyAway(move.From)
}

// areManyAway reports whether several files like a document are away as well, as after old letters were cleared out.
func (x crowd) areManyAway(from string) bool { return x.hasFellows(from, x.absentees, x.isAway) }

// isAway reports whether a document's file went before this import, and none has replaced it.
func (x crowd) isAway(id string) bool {
	return x.gone[id] && x.wasGone(id) && x.stored[id].GetMovedTo() == ""
}

// areManyNew reports whether more files like a document come than it can have turned into.
func (x crowd) areManyNew(from string) bool {
	n, isKnown := x.newcomers[from]
	for id, f := range x.files {
		if isKnown || n > fewestPeers {
			break
		}
		if x.stored[id] == nil && areMostlySame(f.passages, x.had(from).all) && !x.isMoved[id] {
			n++
		}
	}
	x.newcomers[from] = n
	return n > fewestPeers
}

// namesAnother weighs a difference of paths against the file's text.
func (x crowd) namesAnother(c *comparison, d contrast, mayBeRename bool) bool {
	from, to, text := x.labelOf(c.From), x.labelOf(c.To), x.partiesOf(c)
	switch {
	case from.hasNameIn(text.own, to):
		return false
	case c.isCrowded() && !d.sharesOwn && (d.otherName || d.otherNumber && d.otherReference) && x.goesWithOthers(c.From):
		return true
	case c.isCrowded() && !d.sharesOwn && !d.otherNumber && !sharesWord(c.Move) && path.Dir(c.From) == path.Dir(c.To) &&
		isRandom(c.From) && isRandom(c.To) && x.areManyNew(c.From):
		return true
	case !d.otherName:
		return len(text.own) > 0 && (d.isSerial || text.peersDiffer)
	case text.peersNameTheirs:
		return to.hasNameIn(text.all, from)
	case !x.hasLost(c.From, c.shared, x.gone[c.From]), !mayBeRename && (c.isCrowded() || d.sharesOwn),
		c.isCrowded() && !d.sharesOwn && stem(c.From) != stem(c.To):
		return true
	}
	return len(text.own) > 0
}

// goesWithOthers reports whether several files like a document vanish along with it, as when old letters are cleared out.
func (x crowd) goesWithOthers(from string) bool {
	return x.hasFellows(from, x.fellows, func(id string) bool { return !x.wasGone(id) })
}

// hasFellows reports whether several vanished files of some kind are like a document. It keeps their number in counted.
func (x crowd) hasFellows(from string, counted map[string]int, counts func(id string) bool) bool {
	n, isKnown := counted[from]
	for id := range x.gone {
		if isKnown || n == fewestPeers {
			break
		}
		if id != from && counts(id) && areMostlySame(x.had(id).all, x.had(from).all) {
			n++
		}
	}
	counted[from] = n
	return n == fewestPeers
}

// hasNameIn reports whether one of a label's names that another lacks is in a set.
func (l *label) hasNameIn(names map[string]bool, other *label) bool {
	return slices.ContainsFunc(l.names, func(name string) bool { return names[name] && !slices.Contains(other.names, name) })
}

// areFarApart reports whether peers come between a document and a file in their series, as when the oldest makes way for the newest.
// If earlier ones stay, the numbers must be serial ones, and the document not the latest.
func (x crowd) areFarApart(c *comparison, isSerial bool) bool {
	from, to := x.labelOf(c.From), x.labelOf(c.To)
	series := slices.DeleteFunc(slices.Clone(c.peers), func(id string) bool {
		return !slices.Equal(x.labelOf(id).names, from.names) && !slices.Equal(x.labelOf(id).names, to.names)
	})
	for _, id := range x.latestLike(c.From) { // which a sample of the peers may lack
		if id != c.From && !slices.Contains(series, id) && 2*x.had(id).all.Count(c.shared) > len(c.shared) {
			series = append(series, id)
		}
	}
	areApart, isLatest := false, false
	for i := range from.places {
		order := func(id string) int { return slices.Compare(x.labelOf(id).places[i], from.places[i]) }
		between := countOf(series, func(id string) bool { return order(id)*slices.Compare(to.places[i], x.labelOf(id).places[i]) > 0 })
		if between >= fewestPeers && !slices.ContainsFunc(series, func(id string) bool { return order(id) < 0 && !x.gone[id] }) {
			return true
		}
		areApart = areApart || between >= fewestPeers
		isLatest = isLatest || !slices.ContainsFunc(series, func(id string) bool { return order(id) > 0 })
	}
	return isSerial && areApart && !isLatest
}

// latestLike returns the last few documents whose paths have the same names as one.
func (x crowd) latestLike(id string) []string {
	key := func(id string) string { return strings.Join(x.labelOf(id).names, " ") }
	if len(x.latest) == 0 {
		for other, doc := range x.stored {
			ids := x.latest[key(other)]
			if !isVacant(doc) {
				ids = append(ids, other)
			}
			slices.SortFunc(ids, func(a, b string) int {
				return cmp.Or(slices.Compare(x.labelOf(b).places[1], x.labelOf(a).places[1]), cmp.Compare(a, b))
			})
			x.latest[key(other)] = ids[:min(len(ids), 2*fewestPeers)]
		}
	}
	return x.latest[key(id)]
}

// parties is the names in a file's text. own has those that files like it lack.
type parties struct {
	all, own map[string]bool
	// peersNameTheirs says that those files have in their texts the names that set their paths apart.
	peersNameTheirs bool
	// peersDiffer says that each of them has a name that the next lacks.
	peersDiffer bool
}

// partiesOf reads the file and a few of the peers. It finds none of the file's own if it can't.
func (x crowd) partiesOf(c *comparison) parties {
	p, isKnown := x.parties[c.To]
	if isKnown {
		return p
	}
	p.all = x.namesIn(c.To)
	var read []string
	for _, id := range c.peers {
		if len(read) < fewestPeers && x.namesIn(id) != nil && x.movedTo[id] != c.To {
			read = append(read, id)
		}
	}
	if len(read) > 0 {
		p.own, p.peersNameTheirs, p.peersDiffer = maps.Clone(p.all), true, true
	}
	for i, id := range read {
		theirs, next := x.namesIn(id), read[(i+1)%len(read)]
		maps.DeleteFunc(p.own, func(name string, _ bool) bool { return theirs[name] })
		p.peersNameTheirs = p.peersNameTheirs && x.labelOf(id).hasNameIn(theirs, x.labelOf(next))
		p.peersDiffer = p.peersDiffer && slices.ContainsFunc(slices.Collect(maps.Keys(theirs)), func(name string) bool {
			return !x.namesIn(next)[name]
		})
	}
	x.parties[c.To] = p
	return p
}

// namesIn returns a file's references, such as CL4700, and its words with a capital that no stop explains. It is nil if there is no file.
func (x crowd) namesIn(id string) map[string]bool {
	if !x.hasText(id) {
		id = cmp.Or(x.movedTo[id], id)
	}
	names, isKnown := x.names[id]
	if isKnown {
		return names
	}
	doc, _ := x.readOutside(id)
	if doc != nil {
		names = map[string]bool{}
	}
	for _, chunk := range doc.GetChunks() {
		for _, name := range x.labelOf(id).names {
			if hasNoCapitals := strings.ToUpper(name) == name; hasNoCapitals && strings.Contains(chunk.GetText(), name) {
				names[name] = true
			}
		}
		for sentence := range strings.FieldsFuncSeq(chunk.GetText(), func(r rune) bool { return strings.ContainsRune(".!?\n", r) }) {
			for i, word := range strings.FieldsFunc(sentence, partsWords) {
				isName := strings.ContainsFunc(word, unicode.IsUpper) && (i > 0 || slices.Contains(x.labelOf(id).names, loose(word)))
				if (isName || strings.ContainsFunc(word, unicode.IsDigit)) && mayBeName(loose(word)) {
					names[loose(word)] = true
				}
			}
		}
	}
	x.names[id] = names
	return names
}

// keepsTitle reports whether two files have one name, but for its figures and stage.
func (x crowd) keepsTitle(move Move) bool {
	return len(x.titleOf(move.From)) > 0 && slices.Equal(x.titleOf(move.From), x.titleOf(move.To))
}

func (x crowd) titleOf(id string) []string { return x.labelOf("/" + path.Base(id)).names }
