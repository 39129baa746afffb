package keyword

import (
	"bytes"
	"encoding/binary"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway sends the shards a query that it has parsed, weighed and cut. So a pasted page is analysed once, and not
// once by each shard, and only the terms that it keeps are sent. The encoding is never stored.
//
//	query  = mean length:1 terms:2 term... (phrase... | zeros:4 wire.Condition)
//	term   = hash:8 follower:2 weight:1 flags:1 its last stem:1 the next stem:1 typed
//	typed  = stem:1 form:1 stop word before:1 stop word after:1
//	phrase = words:4 size of its wording:4 whether it is the one before, read apart:1 exact:8... wording
//
// A follower is a place among the terms, counted from 1, or else 0. From protocol 6, its top bit marks a stand-in,
// and the next one a synonym, which has the term that it stands for in a follower's place. From protocol 7, the third
// says that forms count even if the query is long. From protocol 8, the fourth is Query.BesideVector.
const encodedHead, encodedTerm, encodedPhraseHead = 3, 18, 9

const (
	flagRequired = 1 << iota
	flagLoose
	flagStop
	flagCode
	flagJoined
	flagNamed
	flagInSentence
	flagHalf
)

const followerStandIn, followerSynonym, followerForms, followerBesideVector = 1 << 15, 1 << 14, 1 << 13, 1 << 12

var le = binary.LittleEndian

// Encode returns what DecodeScorer makes the query's Scorer for some weights from. They must be the query's own.
func (q *Query) Encode(weights Weights) []byte {
	kept, keptWeights := q.cut(weights)
	b := le.AppendUint16(append(make([]byte, 0, encodedHead+encodedTerm*len(kept.Terms)), weights[0]), uint16(len(kept.Terms)))
	for i, t := range kept.Terms {
		var flags byte
		for bit, set := range [...]bool{t.Required, t.loose, t.stop, t.code, t.joined, t.typed.named, t.inSentence, t.half} {
			if set {
				flags |= 1 << bit
			}
		}
		follower := uint16(1 + kept.find(t.follower))
		if t.isSynonym() {
			follower = uint16(1+kept.find(t.standsFor)) | followerSynonym
		}
		if t.standIn {
			follower |= followerStandIn
		}
		if q.BesideVector {
			follower |= followerBesideVector
		}
		follower |= followerForms // without it, a shard of release 0.3.1 ignores the forms of a long query's words
		b = le.AppendUint16(le.AppendUint64(b, uint64(t.Term)), follower)
		b = append(b, keptWeights[i], flags, t.lastStem, t.nextStem)
		b = append(b, t.typed.word.stem, t.typed.word.form, t.typed.before, t.typed.after)
	}
	if q.Condition != nil {
		condition, _ := q.Condition.wire().MarshalVT() // encoding fails only on a short buffer
		return append(append(b, beforeCondition...), condition...)
	}
	return appendPhrases(b, q.phrases...)
}

// beforeCondition can begin no phrase, since it would have no words.
const beforeCondition = "\x00\x00\x00\x00"

func appendPhrases(b []byte, phrases ...phrase) []byte {
	for _, p := range phrases {
		if b = p.appendTo(b, 0); p.apart != nil {
			b = p.apart.appendTo(b, 1)
		}
	}
	return b
}

func (p *phrase) appendTo(b []byte, isApart byte) []byte {
	b = append(le.AppendUint32(le.AppendUint32(b, uint32(len(p.exact))), uint32(len(p.wording))), isApart)
	for _, exact := range p.exact {
		b = le.AppendUint64(b, exact)
	}
	return append(b, p.wording...)
}

// An unweighed query has these in place of its terms' weights. Weigh must know the identifiers, and a Scorer need not.
const unweighedWord, unweighedIdentifier = 1, 2

// EncodeUnweighed encodes all of the query, for a shard that is to weigh it.
func (q *Query) EncodeUnweighed() []byte {
	marks := bytes.Repeat([]byte{unweighedWord}, 1+len(q.Terms))
	for i := range q.Terms {
		if q.Terms[i].identifier {
			marks[1+i] = unweighedIdentifier
		}
	}
	return q.Encode(marks)
}

// DecodeUnweighed returns a query that is sampled, weighed and encoded like the original, or nil if the bytes are not
// from EncodeUnweighed.
func DecodeUnweighed(b []byte) *Query {
	q, marks := decode(b)
	if q != nil {
		for i := range q.Terms {
			q.Terms[i].identifier = marks[1+i] == unweighedIdentifier
		}
	}
	return q
}

// DecodeScorer returns nil if the bytes are not from Encode.
func DecodeScorer(b []byte) *Scorer {
	if q, weights := decode(b); q != nil {
		return q.Scorer(weights)
	}
	return nil
}

func decode(b []byte) (*Query, Weights) {
	if len(b) < encodedHead {
		return nil, nil
	}
	count, rest := int(le.Uint16(b[1:])), b[encodedHead:]
	if count > MaxTerms || len(rest) < count*encodedTerm {
		return nil, nil
	}
	q, weights := &Query{Terms: make([]QueryTerm, count)}, append(make(Weights, 0, 1+count), b[0])
	for i := range q.Terms {
		own := rest[i*encodedTerm:]
		follower, flags := int(le.Uint16(own[8:])&^(followerStandIn|followerSynonym|followerForms|followerBesideVector)), own[11]
		q.BesideVector = le.Uint16(own[8:])&followerBesideVector != 0
		q.Terms[i] = QueryTerm{
			Term: Term(le.Uint64(own)), lastStem: own[12], nextStem: own[13],
			Required: flags&flagRequired != 0, loose: flags&flagLoose != 0,
			stop: flags&flagStop != 0, code: flags&flagCode != 0, joined: flags&flagJoined != 0,
			inSentence: flags&flagInSentence != 0, half: flags&flagHalf != 0, standIn: le.Uint16(own[8:])&followerStandIn != 0,
			typed: typedForm{word: code{own[14], own[15]}, before: own[16], after: own[17], named: flags&flagNamed != 0},
		}
		if 0 < follower && follower <= count {
			q.Terms[i].follower = Term(le.Uint64(rest[(follower-1)*encodedTerm:]))
		}
		if t := &q.Terms[i]; le.Uint16(own[8:])&followerSynonym != 0 {
			t.standsFor, t.follower = t.follower, 0
		}
		weights = append(weights, own[10])
	}
	if !q.decodeEnd(rest[count*encodedTerm:]) {
		return nil, nil
	}
	return q, weights
}

// decodeEnd decodes what follows the terms, and reports whether it could.
func (q *Query) decodeEnd(b []byte) (ok bool) {
	b, hasCondition := bytes.CutPrefix(b, []byte(beforeCondition))
	if !hasCondition {
		q.phrases, ok = decodePhrases(b)
		return ok
	}
	if sent := new(wire.Condition); sent.UnmarshalVT(b) == nil {
		q.Condition = conditionOf(sent)
	}
	return q.Condition != nil
}

func decodePhrases(b []byte) (phrases []phrase, ok bool) {
	for len(b) >= encodedPhraseHead {
		words, size, isApart := int(le.Uint32(b)), int(le.Uint32(b[4:])), b[8] != 0
		if b = b[encodedPhraseHead:]; words == 0 || len(b) < 8*words+size || isApart && len(phrases) == 0 {
			return nil, false
		}
		p := phrase{exact: make([]uint64, words), wording: slices.Clone(b[8*words:][:size])}
		for i := range p.exact {
			p.exact[i] = le.Uint64(b[8*i:])
		}
		if b = b[8*words+size:]; isApart {
			phrases[len(phrases)-1].apart = &p
		} else {
			phrases = append(phrases, p)
		}
	}
	return phrases, len(b) == 0
}
