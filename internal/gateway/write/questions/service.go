// Package questions serves picket.v1.ReviewService: the queue of all that Picket has closed without being sure.
//
// Each store keeps its own provisional restrictions, with the hops by which they came (package provisional). A question
// is no record, but the view of those by giver. So whatever still restricts is listed, also after an answer that only
// one store has had, and nothing else is.
package questions

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// Backend is what this package needs of a gateway. Its reads have every write that was acknowledged before the call.
type Backend interface {
	// Scan visits all keys in some buckets of a store, at one revision.
	Scan(ctx context.Context, of token.Store, buckets keys.Set, visit func(*wire.Op) error) error
	// Get reads some keys of a store, and all under some prefixes.
	Get(ctx context.Context, of token.Store, req *wire.GetRequest) ([]*wire.Op, error)
	// Ask commits a client's command to the version store.
	Ask(ctx context.Context, req *picketv1.AskRequest, cmd *wire.VersionCommand) (string, *wire.VersionResult, error)
	// Answer commits a client's answer to one store, and returns its token.
	Answer(ctx context.Context, to token.Store, req *picketv1.AnswerQuestionRequest, answer *wire.Answer) (string, error)
	// Restrict makes some copies in the permission store.
	Restrict(ctx context.Context, copies []*picketv1.CopyRestrictions) error
	// Swap changes a record of the version store, unless that has changed or can't be written now.
	Swap(ctx context.Context, key, old, value []byte)
	// Caller returns the name of the caller's credential.
	Caller(ctx context.Context) string
	// MayLift reports whether the caller has the scope lift.
	MayLift(ctx context.Context) bool
	// EachIn visits the documents that aren't retracted, once for each of some folders that they lie in, at any depth.
	EachIn(ctx context.Context, folders []string, visit func(doc, folder string)) error
	// FetchDocuments is the API's.
	FetchDocuments(ctx context.Context, req *picketv1.FetchDocumentsRequest) (*picketv1.FetchDocumentsResponse, error)
}

// Service implements picketv1connect.ReviewServiceHandler.
type Service struct{ Backend Backend }

// NameOf returns the name of a giver's question.
func NameOf(giver string) string {
	sum := sha256.Sum256([]byte(giver))
	return "q-" + hex.EncodeToString(sum[:6])
}

func isQuestionName(name string) bool { return strings.HasPrefix(name, "q-") }

// Ask records suspicions, and says which of them a person has answered.
func (s Service) Ask(ctx context.Context, req *picketv1.AskRequest) (*picketv1.AskResponse, error) {
	if err := validate.Ask(req); err != nil {
		return nil, err
	}
	cmd := &wire.VersionCommand{}
	for _, suspicion := range req.Suspicions {
		encoded, err := suspicion.MarshalVT()
		if err != nil {
			return nil, err
		}
		cmd.Suspicions = append(cmd.Suspicions, encoded)
	}
	saved, result, err := s.Backend.Ask(ctx, req, cmd)
	if err != nil {
		return nil, err
	}
	resp := &picketv1.AskResponse{Token: saved}
	for _, verdict := range result.Verdicts {
		resp.Verdicts = append(resp.Verdicts, picketv1.Verdict(verdict))
	}
	return resp, nil
}

// ListQuestions returns the open questions.
func (s Service) ListQuestions(ctx context.Context, req *picketv1.ListQuestionsRequest) (*picketv1.ListQuestionsResponse, error) {
	if err := validate.ListQuestions(req); err != nil {
		return nil, err
	}
	q, err := s.readQueue(ctx)
	if err != nil {
		return nil, err
	}
	resp := &picketv1.ListQuestionsResponse{Questions: q.questions(req.Name)}
	resp.Total = uint32(len(resp.Questions))
	if i := slices.IndexFunc(resp.Questions, func(q *picketv1.Question) bool { return q.Opened != nil }); i >= 0 {
		resp.Oldest = resp.Questions[i].Opened
	}
	if req.TotalsOnly {
		resp.Questions = nil
		return resp, nil
	}
	if err := s.addSuspicions(ctx, q, resp.Questions); err != nil {
		return nil, err
	}
	if err := s.addContents(ctx, q, resp.Questions); err != nil {
		return nil, err
	}
	if state := q.setStates(resp.Questions); req.Name != "" {
		resp.State = state
	} else {
		cutTraces(resp.Questions)
	}
	if req.Unread || resp.Total == 0 {
		return resp, nil
	}
	return resp, s.noteLook(ctx, q, req.Name)
}

// cutTraces keeps a listing of all questions small. A renamed file may share thousands of traces.
func cutTraces(questions []*picketv1.Question) {
	const mostTraces = 20
	for _, question := range questions {
		for _, held := range question.Held {
			if more := len(held.Suspicion.Traces) - mostTraces; more > 0 {
				held.Suspicion = proto.CloneOf(held.Suspicion) // other holders may have the same
				held.Suspicion.Traces, held.MoreTraces = held.Suspicion.Traces[:mostTraces], uint32(more)
			}
		}
	}
}

// AnswerQuestion answers what is listed under a name when the call arrives, unless that is not what the caller saw.
func (s Service) AnswerQuestion(ctx context.Context, req *picketv1.AnswerQuestionRequest) (*picketv1.AnswerQuestionResponse, error) {
	if err := validate.AnswerQuestion(req); err != nil {
		return nil, err
	}
	release := req.Verdict == picketv1.Verdict_VERDICT_RELEASE
	if release && !s.Backend.MayLift(ctx) {
		return nil, refusal.New(connect.CodePermissionDenied, refusal.NoRight, "a release needs the scope lift")
	}
	resp, answer := &picketv1.AnswerQuestionResponse{}, &wire.Answer{}
	var err error
	if req.Name != "" {
		if resp.Answered, answer, err = s.findAnswered(ctx, req); err != nil {
			return nil, err
		}
	}
	answer.Release = release
	if answer.Stock, err = stockOf(req, resp.Answered).MarshalVT(); err != nil {
		return nil, err
	}
	if release {
		if answer.PassedOn, err = passedOn(resp.Answered); err != nil {
			return nil, err
		}
	}
	stays, err := s.restrictOldIDs(ctx, answer)
	if err != nil {
		return nil, err
	}
	// The version store is first, since it tells imports of the answer. Until the other has it too, the walls stay listed.
	for _, to := range []token.Store{token.Versions, token.Permissions} {
		saved, err := s.Backend.Answer(ctx, to, req, answer)
		if to == token.Permissions && refusal.ReasonOf(err) == refusal.StaleBasis {
			return nil, s.refuseSecondHalf(ctx, req, err)
		} else if err != nil {
			return nil, err
		}
		resp.Tokens = append(resp.Tokens, saved)
	}
	if len(stays) > 0 {
		return resp, s.Backend.Restrict(ctx, stays)
	}
	return resp, nil
}

// refuseSecondHalf lets the caller repeat its answer, unless the first half has changed what that expects.
func (s Service) refuseSecondHalf(ctx context.Context, req *picketv1.AnswerQuestionRequest, stale error) error {
	if req.ExpectedState == "" {
		return stale
	}
	if _, _, err := s.findAnswered(ctx, req); refusal.ReasonOf(err) != refusal.Conflict {
		return stale
	}
	return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "the answer holds for the retractions and expiries of %q, "+
		"but a restriction of who may read it has been written meanwhile, so those are still open; look at it again", req.Name)
}

// findAnswered returns what is listed under a request's name, and the answer that stands for that.
func (s Service) findAnswered(ctx context.Context, req *picketv1.AnswerQuestionRequest) (open []*picketv1.Question, answer *wire.Answer, _ error) {
	q, err := s.readQueue(ctx)
	if err != nil {
		return nil, nil, err
	}
	if req.Holder == "" {
		open, answer = q.questions(req.Name), q.answerTo(req.Name)
	} else if open, answer, err = q.answerForHolder(req.Name, req.Holder); err != nil {
		return nil, nil, err
	}
	if err := s.addSuspicions(ctx, q, open); err != nil {
		return nil, nil, err
	}
	if err := s.addContents(ctx, q, open); err != nil {
		return nil, nil, err
	}
	if req.ExpectedState != "" && len(open) == 0 {
		return nil, &wire.Answer{}, nil
	}
	if len(answer.Hops)+len(answer.Guesses) == 0 {
		err = s.checkAnswered(ctx, req.Name)
	}
	if err == nil && req.ExpectedState == "" && req.Verdict == picketv1.Verdict_VERDICT_RELEASE {
		err = s.checkLastLook(ctx, q, answer)
	}
	return open, answer, cmp.Or(err, q.checkState(req, open))
}

// passedOn returns the suspicions that an import would raise about the holders that only got retractions
// through another, once it loads their text. The person has seen the same evidence listed with those.
func passedOn(answered []*picketv1.Question) (encoded [][]byte, _ error) {
	for _, question := range answered {
		for _, held := range question.Held {
			if s := held.Suspicion; s.Taker != held.Object && s.Giver != held.Object && (held.Retracted || held.TextHeldBack) {
				again := proto.CloneOf(s)
				again.Taker = held.Object
				value, err := again.MarshalVT()
				if encoded = append(encoded, value); err != nil {
					return nil, err
				}
			}
		}
	}
	return encoded, nil
}

// checkAnswered tells the repeat of an answer from a misspelt name.
func (s Service) checkAnswered(ctx context.Context, name string) error {
	found, err := s.Backend.Get(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.Under(keys.AnsweredNamePrefix, name)}})
	if err == nil && len(found) == 0 {
		err = refusal.New(connect.CodeNotFound, refusal.Unknown, "no open question has the name %q, or holds it; picket review lists them", name)
	}
	return err
}

// stockOf returns all that an answer declares stock.
func stockOf(req *picketv1.AnswerQuestionRequest, answered []*picketv1.Question) *picketv1.Stock {
	stock := &picketv1.Stock{
		Traces: slices.Clone(req.Declared.GetTraces()), Names: slices.Clone(req.Declared.GetNames()), Folders: slices.Clone(req.Declared.GetFolders()),
	}
	for _, question := range answered {
		for _, held := range question.Held {
			s := held.Suspicion
			// What an earlier question has passed to a holder is not answered with that.
			if !req.Stock || s.Reason == picketv1.Suspicion_REASON_DOUBTED_TEXT || !isQuestionName(req.Name) && s.Taker != req.Name {
				continue
			}
			for _, trace := range s.Traces {
				stock.Traces = append(stock.Traces, trace.Hash)
			}
			stock.Names, stock.Folders = append(stock.Names, s.Name), append(stock.Folders, s.Folder)
		}
	}
	stock.Traces, stock.Names, stock.Folders = distinct(stock.Traces), distinct(stock.Names), distinct(stock.Folders)
	return stock
}

// distinct sorts some values, and leaves out repeats and the zero value.
func distinct[T cmp.Ordered](values []T) []T {
	var zero T
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(values))), func(v T) bool { return v == zero })
}

// ListAnswers returns what an import must know of people's answers.
func (s Service) ListAnswers(ctx context.Context, req *picketv1.ListAnswersRequest) (*picketv1.ListAnswersResponse, error) {
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	found, err := s.Backend.Get(ctx, token.Versions, &wire.GetRequest{
		Prefixes: [][]byte{keys.StockTracePrefix, keys.StockNamePrefix, keys.StockFolderPrefix, keys.AnsweredPrefix},
	})
	stock := &picketv1.Stock{}
	resp := &picketv1.ListAnswersResponse{Stock: stock, AnsweredGivers: map[string]uint64{}, AnsweredAt: map[string]*timestamppb.Timestamp{}}
	for _, op := range found {
		key := string(op.Key)
		if trace, ok := strings.CutPrefix(key, string(keys.StockTracePrefix)); ok {
			stock.Traces = append(stock.Traces, binary.BigEndian.Uint64([]byte(trace)))
		} else if name, ok := strings.CutPrefix(key, string(keys.StockNamePrefix)); ok {
			stock.Names = append(stock.Names, name)
		} else if folder, ok := strings.CutPrefix(key, string(keys.StockFolderPrefix)); ok {
			stock.Folders = append(stock.Folders, folder)
		} else {
			id := key[len(keys.AnsweredPrefix):]
			version, n := binary.Uvarint(op.Value)
			micros, _ := binary.Uvarint(op.Value[n:])
			resp.AnsweredGivers[id], resp.AnsweredAt[id] = version, timestamppb.New(time.UnixMicro(int64(micros)))
		}
	}
	return resp, err
}
