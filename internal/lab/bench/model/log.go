package model

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// Op is a kind of request.
type Op uint8

// The kinds of request.
const (
	Search Op = iota // World.Query
	Probe            // a search for the first chunk of one edition, with no filter
	Get
	Floor // a dry run of World.Query
)

// A Question holds what is needed to make a request again.
type Question struct {
	Op          Op
	User, Doc   uint32
	Run, Number uint64
	Edition     uint64
	// Limit is how many results a search asks for.
	Limit int
	// These are set only for the typed workload's searches.
	Kind       larkmoor.QueryKind
	SecondPage bool
}

// HeavyLimit is the limit with which the costliest kinds of query also have the costliest options.
const HeavyLimit = 1000

// IsHeavy reports whether the question is one of those.
func (q *Question) IsHeavy() bool { return q.Kind >= larkmoor.CommonestWords && q.Limit == HeavyLimit }

// Vector sets v to what a search asks for.
func (q *Question) Vector(w *larkmoor.World, v *larkmoor.Vector) {
	if q.Op == Search || q.Op == Floor {
		w.Query(q.Run, q.Number, v)
		return
	}
	var target larkmoor.Vector
	w.Vector(q.Doc, q.Edition, 0, &target)
	w.QueryNear(q.Run, q.Number, &target, v)
}

// Outcome is how a request ended.
type Outcome uint8

// The outcomes. Failed covers refusals and time-outs.
const (
	Complete Outcome = iota
	Partial
	NotFound
	Failed
)

// An Answer is one request and what came of it.
type Answer struct {
	Question
	// Due is when it should have been sent, in nanoseconds since 1970. Took and Late count from then.
	Due        int64
	Took, Late time.Duration
	// Saved covers the writes that were acknowledged before it was sent.
	Saved    Revisions
	Outcome  Outcome
	Snapshot Snapshot
	// BadToken means that the snapshot's token didn't decode, or that a result had another.
	BadToken bool
	// Rejected means that it failed as invalid, which a request past a stated limit does.
	Rejected bool
	Counts   Counts

	first, count int // its hits in the Log
}

// A Hit is one result, or a whole document.
type Hit struct {
	Doc, Chunk uint32
	Version    uint64 // after a restore, numbers go on from the time in microseconds
	Score      float32
	Digest     uint64 // of title, metadata, text and context
}

const unknownDoc = math.MaxUint32

// HitOfResult keeps what the checks need of a search result.
func HitOfResult(w *larkmoor.World, r *picketv1.Result) Hit {
	hit := newHit(w, r.GetDocumentId(), r.GetVersion())
	hit.Chunk, hit.Score = r.GetChunk(), r.GetScore()
	hit.Digest = xxh3.HashStringSeed(r.GetText(), labelDigest(r.GetTitle(), r.GetMetadata()))
	for _, c := range r.GetContext() {
		hit.Digest = xxh3.HashStringSeed(c.GetText(), hit.Digest+uint64(c.GetChunk()))
	}
	return hit
}

// HitOfDocument keeps what the checks need of a whole document.
func HitOfDocument(w *larkmoor.World, d *picketv1.Document, version uint64) Hit {
	hit := newHit(w, d.GetId(), version)
	hit.Digest = labelDigest(d.GetTitle(), d.GetMetadata())
	for _, chunk := range d.GetChunks() {
		hit.Digest = xxh3.HashStringSeed(chunk.GetText(), hit.Digest)
	}
	return hit
}

func newHit(w *larkmoor.World, id string, version uint64) Hit {
	doc, ok := w.ParseDocumentID(id)
	if !ok {
		doc = unknownDoc
	}
	return Hit{Doc: doc, Version: version}
}

func labelDigest(title string, metadata map[string]string) uint64 {
	digest := xxh3.HashString(title)
	for key, value := range metadata {
		digest += xxh3.HashStringSeed(value, xxh3.HashString(key))
	}
	return digest
}

// A Log records answers. They hold no pointers, so the collector never reads them.
type Log struct {
	mu      sync.Mutex
	answers []Answer
	hits    []Hit
}

// Reserve makes room, so that no Add has to copy the log.
func (l *Log) Reserve(answers, hitsEach int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answers, l.hits = slices.Grow(l.answers, answers), slices.Grow(l.hits, answers*hitsEach)
}

// Add records one answer.
func (l *Log) Add(a Answer, hits []Hit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a.first, a.count = len(l.hits), len(hits)
	l.answers, l.hits = append(l.answers, a), append(l.hits, hits...)
}

func (l *Log) hitsOf(a *Answer) []Hit { return l.hits[a.first : a.first+a.count] }

// Answers returns those recorded so far, which never change.
func (l *Log) Answers() []Answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answers
}
