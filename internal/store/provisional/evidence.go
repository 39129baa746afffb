package provisional

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An answer covers the evidence that the person was shown, and no other: a giver that later loses another sentence to
// the same taker is a new question. So is one that loses a sentence which the taker had only copied, since its walls
// follow only then.

// onlyCopied is mixed into the evidence of a copy.
const onlyCopied = 0x9e3779b97f4a7c15

// HopFor returns the hop that a suspicion is about.
func HopFor(s *picketv1.Suspicion) Hop {
	if s.Reason == picketv1.Suspicion_REASON_OLD_ID {
		return Hop{s.Giver, s.Taker, wire.Hop_KIND_OLD_ID}
	}
	return Hop{Giver: s.Giver, Taker: s.Taker}
}

// evidenceOf is never empty, so that an answer has something to cover.
func evidenceOf(s *picketv1.Suspicion) (evidence []uint64) {
	for _, trace := range s.Traces {
		evidence = append(evidence, trace.Hash)
	}
	if s.Name != "" || len(evidence) == 0 {
		evidence = append(evidence, keys.Hash("name "+s.Name))
	}
	if s.Folder != "" {
		evidence = append(evidence, keys.Hash("folder "+s.Folder))
	}
	return evidence
}

// HasMoreEvidence reports whether a suspicion goes by anything that an earlier one didn't.
func HasMoreEvidence(s, earlier *picketv1.Suspicion) bool {
	known := slices.Sorted(slices.Values(evidenceOf(earlier)))
	return slices.ContainsFunc(evidenceOf(s), func(hash uint64) bool {
		_, isKnown := slices.BinarySearch(known, hash)
		return !isKnown
	})
}

// VerdictOn returns the answer that covers all of a suspicion's evidence, if any does.
func VerdictOn(record *wire.PairRecord, s *picketv1.Suspicion) picketv1.Verdict {
	isIn := func(answered []uint64, hash uint64) bool {
		_, found := slices.BinarySearch(answered, hash)
		if !found && s.Reason == picketv1.Suspicion_REASON_COPIED_TEXT {
			_, found = slices.BinarySearch(answered, hash^onlyCopied)
		}
		return found
	}
	verdict := picketv1.Verdict_VERDICT_RELEASE
	for _, hash := range evidenceOf(s) {
		if isIn(record.Kept, hash) {
			verdict = picketv1.Verdict_VERDICT_KEEP
		} else if !isIn(record.Released, hash) {
			return picketv1.Verdict_VERDICT_UNSPECIFIED
		}
	}
	return verdict
}

// NoteVerdict records an answer to a pair's suspicion.
func NoteVerdict(record *wire.PairRecord, s *picketv1.Suspicion, release bool) {
	evidence := evidenceOf(s)
	if s.Reason == picketv1.Suspicion_REASON_COPIED_TEXT {
		for i := range evidence {
			evidence[i] ^= onlyCopied
		}
	}
	slices.Sort(evidence)
	to, from, verdict := &record.Kept, &record.Released, picketv1.Verdict_VERDICT_KEEP
	if release {
		to, from, verdict = from, to, picketv1.Verdict_VERDICT_RELEASE
	}
	record.Verdict = uint32(verdict)
	*to = slices.Compact(slices.Sorted(slices.Values(slices.Concat(*to, evidence))))
	*from = slices.DeleteFunc(*from, func(hash uint64) bool { _, found := slices.BinarySearch(evidence, hash); return found })
}
