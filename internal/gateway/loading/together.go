package loading

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/succession"
)

// A feed's request may put a document and its giver together. The giver is then planned first, and the document takes
// what that one is about to have, just as if it had come in a later request.

// giversPutFirst returns, by a document's position in the request, the positions of such givers.
func (s Service) giversPutFirst(ctx context.Context, req *picketv1.PutDocumentsRequest, stored records) (map[int][]int, error) {
	if req.GetLoad() == nil || req.GetLoad().GetFiles() || req.GetLoad().GetOnlyExpiries() {
		return nil, nil
	}
	docs, position := req.GetDocuments(), map[string]int{}
	for i, doc := range docs {
		position[doc.GetId()] = i
	}
	first, compared := map[int][]int{}, map[string]*picketv1.Document{}
	replaced := map[*picketv1.Document]bool{} // the parts of a split all ask about one giver
	isReplaced := func(doc *picketv1.Document) bool {
		if _, ok := replaced[doc]; !ok && stored.of[doc.GetId()] != nil {
			replaced[doc] = !bytes.Equal(stored.of[doc.GetId()].Digest, fingerprint.Digest(doc))
		}
		return replaced[doc]
	}
	var compare func(id string)
	compare = func(id string) {
		if _, ok := compared[id]; ok {
			return
		}
		compared[id] = nil
		if i, ok := position[id]; ok {
			compared[id] = docs[i]
			for _, from := range giversOf(docs[i]) {
				compare(from)
			}
		}
	}
	repeated := stored.repeatsInDoubt(docs, func(id string) bool {
		i, ok := position[id]
		return ok && isReplaced(docs[i])
	})
	for _, move := range repeated {
		compare(move.to)
	}
	var open [][2]int
	for i, doc := range docs {
		for _, from := range giversOf(doc) {
			switch j, ok := position[from]; {
			case !ok || i == j:
			case !isReplaced(docs[j]):
				if !stored.isRepeat(from, doc.GetId()) || stored.hasNewGiver(docs[j]) {
					first[i] = append(first[i], j)
				}
			case !stored.isRepeat(from, doc.GetId()) || isReplaced(doc):
				open = append(open, [2]int{j, i})
				compare(doc.GetId())
			}
		}
	}
	read, err := s.readTexts(ctx, compared, stored)
	if err != nil {
		return nil, err
	}
	for _, move := range repeated {
		stored.repeats[move] = read.judgeRepeat(move)
	}
	for _, move := range open {
		if read.takesNext(docs[move[0]], docs[move[1]], stored) {
			first[move[1]] = append(first[move[1]], move[0])
		}
	}
	return first, nil
}

// takesNext reports whether a document takes the text that the request has for its giver.
func (t texts) takesNext(giver, taker *picketv1.Document, stored records) bool {
	if !stored.isRepeat(giver.GetId(), taker.GetId()) {
		return t.TakesNext(giver.GetId(), taker.GetId())
	}
	does, may := t.Relays(giver.GetId(), taker.GetId()) // only the text can say that more has come
	return does || may && stored.hasNewGiver(giver)
}

// isRepeat reports whether a feed has named a move before. It may do so every night, whatever has come to the old id since.
func (r records) isRepeat(from, to string) bool {
	return slices.ContainsFunc(r.links[pair{from, to}], isTakenMove)
}

func (r records) hasNewGiver(doc *picketv1.Document) bool {
	return slices.ContainsFunc(giversOf(doc), func(from string) bool { return !r.isRepeat(from, doc.GetId()) })
}

// repeatsInDoubt returns the moves that were named before, whose new id is replaced and whose old id has changed or does now.
func (r records) repeatsInDoubt(docs []*picketv1.Document, isReplaced func(id string) bool) (moves []pair) {
	for _, doc := range docs {
		for from, naming := range r.namingsOf(doc) {
			if (naming == succession.Earlier || isReplaced(from)) && isReplaced(doc.GetId()) {
				moves = append(moves, pair{from, doc.GetId()})
			}
		}
	}
	return moves
}

func (r records) namingsOf(doc *picketv1.Document) map[string]succession.Naming {
	namings := map[string]succession.Naming{}
	for _, from := range giversOf(doc) {
		for _, link := range r.links[pair{from, doc.GetId()}] {
			if isTakenMove(link) && link.Last == r.of[from].GetNumber() {
				namings[from] = succession.Present
				break
			} else if isTakenMove(link) {
				namings[from] = succession.Earlier
			}
		}
	}
	return namings
}

// texts is some documents as they are stored, and as a request has them.
type texts struct {
	*succession.Load
	changes map[string]succession.Change
}

// readTexts takes the request's documents by id, and nil for those that it only names.
func (s Service) readTexts(ctx context.Context, docs map[string]*picketv1.Document, stored records) (texts, error) {
	changes := map[string]succession.Change{}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDocuments)
	for id, doc := range docs {
		group.Go(func() (err error) {
			var old *picketv1.Document
			change := succession.Change{Givers: giversOf(doc), Namings: stored.namingsOf(doc), FirstID: stored.of[id].GetFirstId()}
			if doc != nil {
				change.After = succession.TextOf(doc)
			}
			if v := stored.of[id]; v != nil {
				if change.IsUnread = v.Retracted; !v.Retracted {
					old, err = s.Backend.Content(ctx, id, v)
					if err != nil && !errors.Is(err, ErrErased) {
						return err
					}
					change.Before, change.IsUnread = succession.TextOf(old), err != nil || len(v.RetractedChunks) > 0
				}
				change.IsExpired = v.Expires != nil && v.GetExpires() <= time.Now().UnixMicro()
				change.Leftover = succession.Leftover{Giver: v.ReplacedBy, Passages: v.KeptPassages}
				change.Before.ProseDigest = v.ProseDigest // as the importer has it
				if change.Before.Digest = v.Digest; change.IsUnread {
					change.Before.Words, change.Before.WordsDigest = nil, v.TextDigest
				} else {
					change.Before.WordsDigest = succession.DigestOf(change.Before.Words)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			changes[id] = change
			return nil
		})
	}
	return texts{succession.New(changes), changes}, group.Wait()
}

// inRounds returns the positions of some documents, each in a later round than the givers that are put first.
// Documents that give to each other have no such order. Then all takers come again, so that each gets what any has taken.
func inRounds(documents int, first map[int][]int) (rounds [][]int) {
	const underWay = -1
	after, hasRing := make([]int, documents), false // after counts the rounds up to a document's own
	var place func(i int) int
	place = func(i int) int {
		if hasRing = hasRing || after[i] == underWay; after[i] != 0 {
			return after[i]
		}
		round := 0
		after[i] = underWay
		for _, giver := range first[i] {
			round = max(round, place(giver))
		}
		if after[i] = round + 1; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], i)
		return after[i]
	}
	for i := range documents {
		place(i)
	}
	if hasRing {
		for _, round := range rounds {
			rounds = append(rounds, slices.DeleteFunc(slices.Clone(round), func(i int) bool { return len(first[i]) == 0 }))
		}
	}
	return rounds
}
