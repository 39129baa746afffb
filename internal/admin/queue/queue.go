// Package queue is what picket review does: it shows the open questions with their text, and suggests stock.
package queue

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/traces"
)

// A Question is all that one giver has added to others.
type Question struct {
	Name   string    `json:"name"`
	Giver  string    `json:"giver"`
	Opened time.Time `json:"opened,omitzero"`
	Held   []Held    `json:"held"`
	State  string    `json:"state"`
}

// Held is a picketv1.HeldItem, with its suspicion.
type Held struct {
	Object string `json:"object"`
	// Through is the document or folder that the question is about, if the restrictions have passed on from that.
	Through      string    `json:"through,omitempty"`
	Reason       string    `json:"reason"`
	KeptOut      []string  `json:"kept_out,omitempty"`
	Limits       []string  `json:"limits,omitempty"`
	Level        uint32    `json:"level,omitempty"`
	Withheld     bool      `json:"withheld,omitempty"`
	ExpiresAt    time.Time `json:"expires_at,omitzero"`
	Retracted    bool      `json:"retracted,omitempty"`
	TextHeldBack bool      `json:"text_held_back,omitempty"`
	Chunks       []uint32  `json:"chunks,omitempty"`
	Waits        bool      `json:"waits,omitempty"`
	SharedName   string    `json:"shared_name,omitempty"`
	SharedFolder string    `json:"shared_folder,omitempty"`
	Traces       []Trace   `json:"traces,omitempty"`
	// MoreTraces counts those that only a listing by name has.
	MoreTraces uint32 `json:"more_traces,omitempty"`
	// Contents has the first of the documents in a folder, and MoreContents counts the rest.
	Contents     []string `json:"contents,omitempty"`
	MoreContents int      `json:"more_contents,omitempty"`
}

// A Trace is a sentence that some files share. It has no text if the caller may not read that, or nothing serves it.
type Trace struct {
	Hash  Hash   `json:"trace"`
	Files int    `json:"files"`
	Text  string `json:"text,omitempty"`
}

// A Hash is written "trace:" and 16 hexadecimal digits.
type Hash uint64

const hashPrefix = "trace:"

func (h Hash) String() string { return hashPrefix + traceset.Trace(h).String() }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	hash, isHash, err := ParseHash(string(text))
	if !isHash {
		return fmt.Errorf("%q is not a trace", text)
	}
	*h = Hash(hash)
	return err
}

// ParseHash undoes String. It reports false for a name of any other kind.
func ParseHash(name string) (_ uint64, isHash bool, _ error) {
	digits, isHash := strings.CutPrefix(name, hashPrefix)
	if !isHash {
		return 0, false, nil
	}
	hash, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || len(digits) != 16 {
		return 0, true, fmt.Errorf("%q must have 16 hexadecimal digits after %q", name, hashPrefix)
	}
	return hash, true, nil
}

func timeOf(t *timestamppb.Timestamp) time.Time {
	if t == nil {
		return time.Time{}
	}
	return t.AsTime()
}

// Of converts the API's questions.
func Of(listed []*picketv1.Question) []Question {
	all := make([]Question, len(listed))
	for i, q := range listed {
		all[i] = Question{Name: q.Name, Giver: q.Giver, Opened: timeOf(q.Opened), State: q.State}
		for _, item := range q.Held {
			all[i].Held = append(all[i].Held, heldOf(item))
		}
	}
	return all
}

func heldOf(item *picketv1.HeldItem) Held {
	s := item.GetSuspicion()
	held := Held{
		Object: item.Object, Reason: strings.ToLower(strings.TrimPrefix(s.GetReason().String(), "REASON_")),
		KeptOut: item.KeptOut, Limits: item.Limits, Level: item.Level, Withheld: item.Withheld, ExpiresAt: timeOf(item.ExpiresAt),
		Retracted: item.Retracted, TextHeldBack: item.TextHeldBack, Chunks: s.GetChunks(), Waits: item.Waits,
		SharedName: s.GetName(), SharedFolder: s.GetFolder(), MoreTraces: item.MoreTraces,
	}
	held.Contents = item.GetContents().GetDocuments()
	held.MoreContents = int(item.GetContents().GetCount()) - len(held.Contents)
	if s.GetTaker() != item.Object {
		held.Through = s.GetTaker()
	}
	if s.GetReason() != picketv1.Suspicion_REASON_DOUBTED_TEXT { // whose hashes are of whole chunks, which nothing serves
		for _, trace := range s.GetTraces() {
			held.Traces = append(held.Traces, Trace{Hash: Hash(trace.Hash), Files: int(trace.Files)})
		}
	}
	return held
}

// A Quoter is the part of the API that gives a question's text.
type Quoter interface {
	QuoteTraces(context.Context, *picketv1.QuoteTracesRequest) (*picketv1.QuoteTracesResponse, error)
}

// AddText gives the questions' traces the sentences that the held documents serve. It stops at the first refusal, and
// returns a note that says why: the questions can be listed and answered without their text.
func AddText(ctx context.Context, cluster Quoter, questions []Question) (note string) {
	wanted := map[string][]uint64{}
	for _, q := range questions {
		for _, held := range q.Held {
			if id, isDocument := strings.CutPrefix(held.Object, "doc:"); isDocument && !held.Retracted && !held.Waits {
				for _, trace := range held.Traces {
					wanted[id] = append(wanted[id], uint64(trace.Hash))
				}
			}
		}
	}
	known, err := quote(ctx, cluster, wanted)
	for _, q := range questions {
		for _, held := range q.Held {
			for i, trace := range held.Traces {
				held.Traces[i].Text = known[uint64(trace.Hash)]
			}
		}
	}
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return "The shared sentences are shown only to a key with the scope admin."
	} else if err != nil {
		return "Some shared sentences can't be read now: " + err.Error()
	}
	return ""
}

// quote reads each document once at most, and none whose traces it has found in others.
func quote(ctx context.Context, cluster Quoter, wanted map[string][]uint64) (map[uint64]string, error) {
	const parallelCalls = 8
	var mu sync.Mutex
	known := map[uint64]string{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelCalls)
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		mu.Lock()
		hashes := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(wanted[id]))), func(hash uint64) bool { return known[hash] != "" })
		mu.Unlock()
		if len(hashes) == 0 || ctx.Err() != nil {
			continue
		}
		calls.Go(func() error {
			resp, err := cluster.QuoteTraces(ctx, &picketv1.QuoteTracesRequest{DocumentId: id, Traces: hashes[:min(len(hashes), validate.MaxItems)]})
			mu.Lock()
			defer mu.Unlock()
			for _, found := range resp.GetQuotes() {
				known[found.Trace], known[uint64(traceset.Trace(found.Trace).Inexact())] = found.Text, found.Text
			}
			return err
		})
	}
	return known, calls.Wait()
}

// A Corpus is the part of the API that SuggestStock reads.
type Corpus interface {
	ListDocuments(context.Context, *picketv1.ListDocumentsRequest) (*picketv1.ListDocumentsResponse, error)
	FetchDocuments(context.Context, *picketv1.FetchDocumentsRequest) (*picketv1.FetchDocumentsResponse, error)
}

// SuggestStock returns the sentences that at least some number of served documents have, and that aren't stock yet.
// The commonest is first. It reads all of their text.
func SuggestStock(ctx context.Context, cluster Corpus, stock *picketv1.Stock, leastFiles int) ([]Trace, error) {
	ids, err := servedIDs(ctx, cluster)
	if err != nil {
		return nil, err
	}
	const batch = 200
	files, common, isStock := map[traceset.Trace]int{}, []Trace{}, traceset.OfNumbers(stock.GetTraces())
	for len(ids) > 0 {
		fetched, err := cluster.FetchDocuments(ctx, &picketv1.FetchDocumentsRequest{DocumentIds: ids[:min(len(ids), batch)]})
		if err != nil {
			return nil, err
		}
		for _, doc := range fetched.Documents {
			for _, source := range traces.SourcesOfText(doc.GetContent().GetChunks()) {
				if files[source.Trace]++; files[source.Trace] == leastFiles && !isStock.HasExactly(source.Trace) {
					common = append(common, Trace{Hash: Hash(source.Trace), Text: source.Text})
				}
			}
		}
		ids = ids[len(fetched.Documents):]
	}
	for i, trace := range common {
		common[i].Files = files[traceset.Trace(trace.Hash)]
	}
	slices.SortFunc(common, func(a, b Trace) int { return cmp.Or(b.Files-a.Files, cmp.Compare(a.Text, b.Text)) })
	return common, nil
}

func servedIDs(ctx context.Context, cluster Corpus) (ids []string, _ error) {
	for req := (&picketv1.ListDocumentsRequest{}); ; {
		page, err := cluster.ListDocuments(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, doc := range page.Documents {
			if !doc.Retracted {
				ids = append(ids, doc.Id)
			}
		}
		if req.PageToken = page.NextPageToken; req.PageToken == "" {
			return ids, nil
		}
	}
}
