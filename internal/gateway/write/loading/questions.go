package loading

import (
	"context"
	"fmt"
	"slices"
	"sync"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// holdInDoubt takes the positions of the chunks that only may be retracted text, and returns those to hold back: all but
// the ones whose text a person has released. Those that nobody has answered for become the document's own question.
//
// A release says nothing of a later retraction, which may be of that very chunk while its text isn't stored and can't be
// marked. So a chunk has a second trace, dated by the last retraction, and without that only what is served stays so.
func (l *load) holdInDoubt(ctx context.Context, doubted []uint32) (held []uint32, err error) {
	if len(doubted) == 0 {
		return nil, nil
	}
	name := "doc:" + l.doc.GetId()
	answered, err := l.readAnswers(ctx, name, name)
	if err != nil {
		return nil, err
	}
	about := func(traces ...*picketv1.SharedTrace) *picketv1.Suspicion {
		return &picketv1.Suspicion{Giver: name, Taker: name, Reason: picketv1.Suspicion_REASON_DOUBTED_TEXT, Traces: traces}
	}
	unserved := sync.OnceValues(func() ([]uint32, error) {
		served, err := l.past.served(ctx, l.doc, l.next.Digest, func(*wire.Version) bool { return false })
		return fingerprint.Novel(l.doc.GetChunks(), served), err
	})
	var open []*picketv1.SharedTrace
	for _, position := range doubted {
		trace := &picketv1.SharedTrace{Hash: chunkHash(l.doc.GetChunks()[position])}
		dated := &picketv1.SharedTrace{Hash: keys.HashBytes(fmt.Append(nil, trace.Hash, l.next.RetractedAt))}
		verdict := provisional.VerdictOn(answered, about(trace))
		if verdict == picketv1.Verdict_VERDICT_RELEASE && provisional.VerdictOn(answered, about(dated)) != verdict {
			novel, err := unserved()
			if err != nil {
				return nil, err
			}
			if has(novel, position) {
				verdict = provisional.VerdictOn(answered, about(dated))
			}
		}
		if verdict != picketv1.Verdict_VERDICT_RELEASE {
			held = append(held, position)
		}
		if verdict == picketv1.Verdict_VERDICT_UNSPECIFIED {
			open = append(open, trace, dated)
		}
	}
	if len(open) > 0 {
		doubt := about(open...)
		doubt.Chunks = slices.Clone(held)
		l.doubt, err = doubt.MarshalVT()
	}
	return held, err
}

// readAnswers returns what people have said of a giver and a taker.
func (s Service) readAnswers(ctx context.Context, giver, taker string) (*wire.PairRecord, error) {
	answered := &wire.PairRecord{}
	found, err := s.Backend.Read(ctx, &wire.GetRequest{Keys: [][]byte{keys.PairKey(giver, taker)}})
	if err == nil && len(found.GetOps()) > 0 {
		err = answered.UnmarshalVT(found.Ops[0].Value)
	}
	return answered, err
}

func chunkHash(chunk *picketv1.Chunk) uint64 {
	encoded, _ := (&picketv1.Chunk{Text: chunk.GetText(), Vector: chunk.GetVector()}).MarshalVT() // these always encode
	return keys.HashBytes(encoded)
}

// askAboutDoubts adds to a plan's command the questions that holdInDoubt has raised.
func askAboutDoubts(steps []step, cmd *wire.VersionCommand) {
	for _, s := range steps {
		if s.load != nil && s.load.doubt != nil {
			cmd.Suspicions = append(cmd.Suspicions, s.load.doubt)
		}
	}
}
