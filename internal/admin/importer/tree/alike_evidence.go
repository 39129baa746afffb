package tree

import (
	"maps"
	"math/bits"
	"path"
	"slices"
	"strings"
	"unicode"

	"larkmoor.example/picket/internal/fingerprint"
)

// The text that drafts or form letters share doesn't tell which of them a file is made from. A document's particulars
// do, which are the sentences that most of the others lack. Where those don't, its name and folder may.

const (
	// fewestPeers is how many alike files it takes to show what is a form's.
	fewestPeers = 2
	// Among a few files of one folder, one passes for a draft if it has only fewChanges, or fewer than a form of its length has fields.
	fewChanges            = 2
	formSentencesPerField = 8
	// mostHolders bounds the work for a sentence that thousands of files have.
	mostHolders = 2 * manyFiles
)

// A crowd finds the files that are like a document.
type crowd struct {
	*matcher
	// holders has, for the sentences of some documents, a few of those whose files had them when the import began.
	holders map[uint32][]string
	// neighbours has a few more in each of those documents' folders.
	neighbours map[string]map[uint32][]string
	table      *holderTable
	// The rest is what isForAnother has worked out.
	labels             map[string]*label
	names              map[string]map[string]bool
	parties            map[string]parties
	latest             map[string][]string
	fellows, newcomers map[string]int
	absentees          map[string]int
	// isMoved has the files that are known to be a document with its text unchanged.
	isMoved map[string]bool
}

func (m *matcher) newCrowd(ids []string) crowd {
	x := crowd{
		matcher: m, table: &holderTable{}, holders: map[uint32][]string{}, neighbours: map[string]map[uint32][]string{},
		labels: map[string]*label{}, names: map[string]map[string]bool{}, parties: map[string]parties{}, latest: map[string][]string{},
		fellows: map[string]int{}, newcomers: map[string]int{}, absentees: map[string]int{}, isMoved: map[string]bool{},
	}
	if len(ids) == 0 {
		return x
	}
	for _, l := range m.links {
		x.isMoved[l.To] = x.isMoved[l.To] || m.isExact(l)
	}
	for _, id := range ids {
		x.neighbours[path.Dir(id)] = map[uint32][]string{}
		for _, hash := range m.known(id) {
			x.holders[hash] = nil
		}
	}
	// The oldest files are often retracted or deleted together, so the holders are taken from both ends.
	all := slices.Sorted(maps.Keys(m.stored))
	open := map[uint32]int{}
	for i := range all {
		id := all[i/2]
		if i%2 == 1 {
			id = all[len(all)-1-i/2]
		}
		if m.wasGone(id) {
			continue
		}
		near := x.neighbours[path.Dir(id)]
		isOpen := !isRestricted(m.stored[id])
		for _, hash := range m.had(id).all {
			if known, sought := x.holders[hash]; sought && (len(known) < mostHolders || isOpen && open[hash] < fewestPeers) {
				if x.holders[hash] = append(known, id); isOpen {
					open[hash]++
				}
			} else if sought && near != nil && len(near[hash]) <= fewestPeers {
				near[hash] = append(near[hash], id)
			}
		}
	}
	return x
}

// known returns a document's sentences. Most of those of a long file that has gone are only in its transfers.
func (m *matcher) known(id string) fingerprint.Passages {
	all := m.had(id).all
	if m.isSampled(id) && m.wasGone(id) {
		for _, transfer := range m.stored[id].GetTransfers() {
			if m.had(id).all.Count(transfer.GetPassages()) > 0 {
				all = all.Union(transfer.GetPassages())
			}
		}
	}
	return all
}

// A comparison is of a document and a file.
type comparison struct {
	Move
	// old is the document's sentences. The file has shared of them, and added others.
	old, shared fingerprint.Passages
	added       int
	// peers is the other documents that have most of shared, and rivals those that have all of it.
	peers, rivals []string
	// particulars counts the document's. The file has kept of them.
	particulars, kept int
	// unique and keptUnique count those that no peer has.
	unique, keptUnique int
}

// isRefilled reports whether the file differs in several places, as two letters from one form do.
func (c *comparison) isRefilled() bool { return c.particulars-c.kept > 1 && c.added > 1 }

// fitsForm reports whether the file has most of the peers' text, and, if they are few, about as much besides as the document.
func (c *comparison) fitsForm() bool {
	return c.particulars > 0 && 3*(len(c.shared)-c.kept) > 2*(len(c.old)-c.particulars) && (c.isCrowded() || c.added <= 2*c.particulars)
}

func (c *comparison) isCrowded() bool { return len(c.peers) >= manyFiles }

func (x crowd) compare(move Move) *comparison {
	has := x.passagesOf(move.To)
	c := &comparison{Move: move, old: x.known(move.From)}
	c.shared = c.old.Among(has)
	c.added = len(has) - len(c.shared)
	t, shared := x.tableOf(move.From, c.old), maskOf(c.old, has)
	seen, lacking := make([]bool, len(t.ids)), make([]int, len(c.old))
	for i, rows := range t.holders {
		if shared[i/64]>>(i%64)&1 == 0 {
			continue
		}
		for _, row := range rows {
			if seen[row] || t.ids[row] == move.To {
				continue
			}
			seen[row] = true
			n := len(c.shared)
			for w, word := range t.lacks[row] {
				n -= bits.OnesCount64(word & shared[w])
			}
			if 2*n > len(c.shared) {
				c.peers = append(c.peers, t.ids[row])
				tally(lacking, t.lacks[row])
			}
			if n == len(c.shared) {
				c.rivals = append(c.rivals, t.ids[row])
			}
		}
	}
	var particulars, unique fingerprint.Passages
	for i, hash := range c.old {
		n := len(c.peers) - lacking[i]
		if 2*n <= len(c.peers) {
			particulars = append(particulars, hash)
		}
		if n == 0 {
			unique = append(unique, hash)
		}
	}
	c.particulars, c.kept, c.unique, c.keptUnique = len(particulars), has.Count(particulars), len(unique), has.Count(unique)
	return c
}

// A holderTable has a row for each of the other holders of one document's sentences.
type holderTable struct {
	of  string
	ids []string
	// lacks has, by row, a bit for each sentence that it hasn't.
	lacks [][]uint64
	// holders has the rows, by sentence.
	holders [][]int
}

// tableOf keeps the last table, since a document is compared with its takers in turn.
func (x crowd) tableOf(from string, old fingerprint.Passages) *holderTable {
	t := x.table
	if t.of == from {
		return t
	}
	*t = holderTable{of: from, holders: make([][]int, len(old))}
	rows, near, all := map[string]int{}, x.neighbours[path.Dir(from)], maskOf(old, old)
	for i, hash := range old {
		for _, id := range slices.Concat(x.holders[hash], near[hash]) {
			if id == from {
				continue
			}
			if _, isKnown := rows[id]; !isKnown {
				lacks := maskOf(old, x.had(id).all)
				for w := range lacks {
					lacks[w] ^= all[w]
				}
				rows[id] = len(t.ids)
				t.ids, t.lacks = append(t.ids, id), append(t.lacks, lacks)
			}
			t.holders[i] = append(t.holders[i], rows[id])
		}
	}
	return t
}

// maskOf has a bit for each of some sentences that is among others.
func maskOf(sentences, others fingerprint.Passages) []uint64 {
	mask := make([]uint64, (len(sentences)+63)/64)
	for i, hash := range sentences {
		for len(others) > 0 && others[0] < hash {
			others = others[1:]
		}
		if len(others) > 0 && others[0] == hash {
			mask[i/64] |= 1 << (i % 64)
		}
	}
	return mask
}

// tally adds one to the count of each bit that is set.
func tally(counts []int, mask []uint64) {
	for w, word := range mask {
		for ; word != 0; word &= word - 1 {
			counts[64*w+bits.TrailingZeros64(word)]++
		}
	}
}

func countOf[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

// A kinship is what a file seems to be to a document that it resembles.
type kinship int

const (
	// another is a file from the same form.
	another kinship = iota
	unsure
	// likely is a file that is made from the document, or from one of its peers.
	likely
	// evident is a file that has what sets the document apart.
	evident
)

// kinshipOf is told whether the document has just lost the text.
func (x crowd) kinshipOf(c *comparison, justLost bool) kinship {
	keepsMost := 2*c.kept > c.particulars || 2*c.kept == c.particulars && (justLost || c.kept > c.added)
	switch {
	case len(c.rivals) == 0 && keepsMost && (!c.isRefilled() || 2*c.keptUnique >= c.unique):
		return evident
	case x.keepsOwnName(c) && !x.isForAnother(c, justLost):
		return evident
	case c.added == 0, len(c.shared) == len(c.old), c.keptUnique > 1 && 2*c.keptUnique > c.added, x.keepsOwnWords(c):
		return likely
	}
	kin := x.kinshipByPlace(c, justLost)
	switch {
	case kin == likely, x.isForAnother(c, justLost):
		return kin
	case justLost && 2*len(c.shared) > len(c.old):
		return likely
	}
	return unsure
}

func (x crowd) kinshipByPlace(c *comparison, justLost bool) kinship {
	from, to := path.Dir(c.From), path.Dir(c.To)
	peersIn := func(folder string) int {
		return countOf(c.peers, func(id string) bool { return path.Dir(id) == folder })
	}
	isSeries := 2*countOf(c.peers, func(id string) bool { return x.labelOf(id).series == x.labelOf(c.From).series }) > len(c.peers)
	endsSeries := isSeries && unnumbered(c.To) != unnumbered(c.From) && // as from offer-v3 to offer-final
		(!c.isCrowded() || sharesWord(c.Move))
	changes := min(c.particulars-c.kept, c.added)
	isRevised := !c.isCrowded() && (changes <= fewChanges || changes*formSentencesPerField < len(c.old))
	switch {
	case from == to && peersIn(from) == 0:
		return likely
	case (endsSeries || isRevised) && peersIn(from) > 0 && (from == to || peersIn(to) == 0):
		return likely
	case !c.isRefilled() && !c.isCrowded():
		return likely
	case !x.showsForm(c), !c.fitsForm(), !c.isRefilled() && peersIn(from) > 0:
		return unsure
	case !c.isCrowded() && isSeries && (peersIn(from) > 0 || justLost && x.stored[c.To] == nil && x.isOffDisk(from)):
		return unsure
	}
	return another
}

// showsForm reports whether enough files were there before to show what is a form's.
func (x crowd) showsForm(c *comparison) bool {
	return len(c.peers) >= fewestPeers || len(c.peers) == fewestPeers-1 && x.isUnchanged(c.To)
}

func sharesWord(move Move) bool {
	return slices.ContainsFunc(wordsOf(stem(move.From)), func(word string) bool { return slices.Contains(wordsOf(stem(move.To)), word) })
}

func wordsOf(name string) []string {
	return strings.FieldsFunc(loose(name), partsWords)
}

func partsWords(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// unnumbered is the same for files whose names differ only in numbers.
func unnumbered(id string) string {
	return strings.Join(strings.FieldsFunc(stem(id), unicode.IsDigit), "")
}

// keepsOwnName reports whether the file's id has all the words that set the document's apart from each of its peers'.
// It may drop one such as "draft".
func (x crowd) keepsOwnName(c *comparison) bool {
	peers := make([][]string, len(c.peers))
	for i, id := range c.peers {
		peers[i] = x.labelOf(id).words
	}
	taker := x.labelOf(c.To).words
	words := slices.DeleteFunc(slices.Clone(x.labelOf(c.From).words), func(word string) bool {
		return isStage(word) && !slices.Contains(taker, word)
	})
	own, kept := ownAndKept(words, peers, taker)
	return own > 0 && kept == own
}

// keepsOwnWords reports whether the file has most of the sampled pairs of words that only the document has. They outlast an edit of their sentence.
func (x crowd) keepsOwnWords(c *comparison) bool {
	if !x.hasText(c.To) || c.isRefilled() {
		return false
	}
	peers := make([][]uint32, len(c.peers))
	for i, id := range c.peers {
		peers[i] = sketchOf(x.stored[id]).Pairs()
	}
	own, kept := ownAndKept(sketchOf(x.stored[c.From]).Pairs(), peers, x.files[c.To].sketch.Pairs())
	return 2*kept > own
}

// ownAndKept counts the items that no peer has, and those of them that the taker has.
func ownAndKept[T comparable](items []T, peers [][]T, taker []T) (own, kept int) {
	items = slices.DeleteFunc(items, func(item T) bool {
		return slices.ContainsFunc(peers, func(peer []T) bool { return slices.Contains(peer, item) })
	})
	return len(items), countOf(items, func(item T) bool { return slices.Contains(taker, item) })
}
