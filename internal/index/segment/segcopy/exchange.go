// Package segcopy lets the replicas of a shard copy each other's saved segments, so that a large merge is made once
// for the shard and a new replica needs none. It treats a segment as a name with some files, and never reads them.
//
// Nothing here needs agreement. Segments are recomputed from content, and the shard checks what arrives, so if a peer
// is slow, gone or wrong, the worst outcome is that a replica makes the merge itself.
//
// A merge is shared in three steps:
//
//  1. The first replica to find it due says that it is merging. The others wait, and search their unmerged segments.
//  2. It saves the result, and offers it.
//  3. A replica sends to one reader at a time, and a reader passes the files on as they arrive. The replicas so form
//     a chain, and ten copies take little longer than one. While the shard is being searched, they take turns instead.
package segcopy

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

const (
	askTimeout = time.Second
	// stallTimeout is how long a copy may go without progress before either end gives it up.
	stallTimeout = 5 * time.Second
)

// Config connects an Exchange to its shard's other replicas.
type Config struct {
	// Dir holds the segments' files.
	Dir string
	// Self is this replica's name, and Peers returns the others'.
	Self  string
	Peers func() []string
	// Call sends a request to a peer, and returns the reply.
	Call func(ctx context.Context, peer string, m wire.Method, req []byte) ([]byte, error)
	Log  *slog.Logger
}

// An Exchange is one replica's end of the copying. List, Read and Downloads are safe for concurrent use. The
// other methods belong to the one worker that changes the directory.
type Exchange struct {
	Config

	// attempts counts the failed copies of each segment. One that this replica has had counts as given up.
	attempts map[string]int
	// nextAsk paces the questions to peers, and waitingSince is when a merge was first left to one of them.
	nextAsk, waitingSince time.Time

	downloads atomic.Int64

	mu      sync.Mutex
	merging bool
	offers  map[string]*wire.SegmentOffer // by name; an offer never changes
	// readers has the time of each reader's latest call.
	readers map[string]time.Time
	// eraseWanted is when Withdraw first had to refuse. withdrawn lasts from its success until the next Offer.
	eraseWanted time.Time
	withdrawn   bool
}

// New returns an Exchange that offers nothing yet.
func New(config Config) *Exchange {
	return &Exchange{
		Config: config, attempts: map[string]int{},
		offers: map[string]*wire.SegmentOffer{}, readers: map[string]time.Time{},
	}
}

// Downloads counts the copies that have begun. Each may bring rows that this replica had erased, and the peer has not.
func (e *Exchange) Downloads() int64 { return e.downloads.Load() }

// An answer is what one peer has.
type answer struct {
	peer string
	*wire.SegmentOffers
}

// ask returns the answers of the peers that give one in time, in a random order. It returns early, with what it has,
// once an answer is enough.
func (e *Exchange) ask(ctx context.Context, enough func(answer) bool) (answers []answer) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	peers := e.Peers()
	replies := make(chan answer, len(peers))
	for _, peer := range peers {
		go func() {
			offers := &wire.SegmentOffers{}
			body, err := e.Call(ctx, peer, wire.MethodListSegments, nil)
			if err != nil || offers.UnmarshalVT(body) != nil {
				offers = nil
			}
			replies <- answer{peer, offers}
		}()
	}
	for range peers {
		a := <-replies
		if a.SegmentOffers == nil {
			continue
		}
		answers = append(answers, a)
		if enough != nil && enough(a) {
			break
		}
	}
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	return answers
}
