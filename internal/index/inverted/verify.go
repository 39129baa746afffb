package inverted

import (
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// These verify what has just been read from an index's file, as segfile.File.Verify does.

// verifyList covers whatever was read of a list for the rows of a batch, unless the list is plain. A binary search may
// have looked anywhere in that, so verifyPlain covers it once, at the end.
func (x *Index) verifyList(l *list, b *batch) {
	if l.form == plain || x.file.IsCopied(l.encoded) {
		return
	}
	b.findStretches()
	v := x.newListVerifier(l)
	for _, s := range b.stretches {
		v.verifyRun(Run{Start: s.Start, End: s.End})
	}
}

// verifyBlocks is verifyList for some rising blocks.
func (x *Index) verifyBlocks(l *list, blocks []uint32) {
	if x.file.IsCopied(l.encoded) {
		return
	}
	v := x.newListVerifier(l)
	for _, block := range blocks {
		v.verifyRun(Run{Start: block * blockRows, End: block*blockRows + 1})
	}
}

// appendAll appends all of a list's postings, and verifies them.
func (x *Index) appendAll(to []rowPosting, l *list) []rowPosting {
	to = l.appendRun(to, Run{End: uint32(x.Rows())})
	x.file.Verify(l.encoded)
	return to
}

func (x *Index) verifyPlain(postings []rowPosting) { x.file.Verify(segfile.Bytes(postings)) }

// A listVerifier covers a dense or windowed list for some rising runs.
type listVerifier struct {
	*list
	starts, postings segfile.Verifier
	nextWindow       uint32
}

func (x *Index) newListVerifier(l *list) listVerifier {
	return listVerifier{list: l, starts: x.file.Verifier(), postings: x.file.Verifier()}
}

func (v *listVerifier) verifyRun(r Run) {
	if v.form == dense {
		v.postings.Verify(segfile.Bytes(v.nibbles[r.Start/groupRows : groupsOf(int(r.End))]))
	}
	first, end := max(r.Start/windowRows, v.nextWindow), uint32(windowsOf(int(r.End)))
	if v.form == windowed && first < end {
		v.postings.Verify(segfile.Bytes(v.Postings[v.Starts[first]:v.Starts[end]]))
		v.starts.Verify(segfile.Bytes(v.Starts[first : end+1]))
		v.nextWindow = end
	}
}

func (x *Index) verifyPairs(hash keyword.PairHash, b *batch) {
	if x.file.IsCopied(segfile.Bytes(x.pairs())) {
		return
	}
	pairs, groups, v := x.pairs(), uint32(groupsOf(x.Rows())), x.file.Verifier()
	for _, group := range b.groups {
		v.Verify(segfile.Bytes(pairs[pairsAt(group, hash, groups):][:1]))
	}
}

// verifyWordingEnds covers where the wordings of some rows start and end.
func (x *Index) verifyWordingEnds(r Run) {
	x.file.Verify(segfile.Bytes(x.wordingEnds[r.Start : r.End+1]))
}
