package importer

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
)

// Whatever an import closes without being sure is a question for a person. It is recorded before anything passes over it.

// circumstances reads what people have answered so far.
func (l *loader) circumstances(ctx context.Context) (tree.Circumstances, error) {
	c := tree.Circumstances{
		Now: time.Now(), AsOf: l.asOf, Answered: map[string]tree.Answer{}, Verdicts: map[tree.Move]picketv1.Verdict{},
		HistoryOf: func(ctx context.Context, root string) (age.History, error) {
			history, _, err := l.fetchHistory(ctx, keys.HistoryOfRoot(root))
			return history, err
		},
	}
	if len(l.input.texts) == 0 { // a key for permissions alone may not ask
		return c, nil
	}
	answers, err := patiently(ctx, l.cluster.ListAnswers, &picketv1.ListAnswersRequest{})
	stock := answers.GetStock()
	c.Stock = tree.Stock{Traces: traceset.OfNumbers(stock.GetTraces()), Names: setOf(stock.GetNames()), Folders: setOf(stock.GetFolders())}
	for id, version := range answers.GetAnsweredGivers() {
		c.Answered[id] = tree.Answer{Version: version, At: answers.GetAnsweredAt()[id].AsTime()}
	}
	return c, err
}

func setOf(names []string) map[string]bool {
	set := map[string]bool{}
	for _, name := range names {
		set[name] = true
	}
	return set
}

// askAbout records a plan's suspicions. If a person has answered some already, as for a file that has waited or whose
// import was interrupted, it plans again with those answers.
func (l *loader) askAbout(ctx context.Context, plan *tree.Plan, c tree.Circumstances) (*tree.Plan, error) {
	for {
		verdicts, err := l.ask(ctx, plan.Suspicions)
		if err != nil {
			return nil, err
		}
		maps.DeleteFunc(verdicts, func(pair tree.Move, verdict picketv1.Verdict) bool { return c.Verdicts[pair] == verdict })
		if len(verdicts) == 0 {
			return plan, nil
		}
		maps.Copy(c.Verdicts, verdicts)
		if plan, err = l.input.tree.Plan(ctx, c); err != nil {
			return nil, err
		}
	}
}

// ask returns the verdicts of the pairs that aren't open.
func (l *loader) ask(ctx context.Context, suspicions []*picketv1.Suspicion) (map[tree.Move]picketv1.Verdict, error) {
	verdicts := map[tree.Move]picketv1.Verdict{}
	for _, some := range inBatches(suspicions) {
		resp, err := patiently(ctx, l.cluster.Ask, &picketv1.AskRequest{Suspicions: some, RequestId: rand.Text()})
		if l.noteWrite(err); err != nil {
			return nil, err
		}
		for i, verdict := range resp.GetVerdicts() {
			if verdict != picketv1.Verdict_VERDICT_UNSPECIFIED {
				verdicts[tree.Move{From: some[i].GetGiver(), To: some[i].GetTaker()}] = verdict
			}
		}
	}
	return verdicts, nil
}

// inBatches divides messages into the runs that make one request each.
func inBatches[M proto.Message](messages []M) (batches [][]M) {
	for len(messages) > 0 {
		n, size := 1, proto.Size(messages[0])
		for ; n < min(len(messages), batchItems); n++ {
			if size += proto.Size(messages[n]); size > batchBytes {
				break
			}
		}
		batches, messages = append(batches, slices.Clip(messages[:n])), messages[n:]
	}
	return batches
}

// countQuestions puts the number of open questions in the report: all of the cluster's, and not only this import's.
func (l *loader) countQuestions(ctx context.Context) error {
	if len(l.input.ids) == 0 && len(l.input.texts) == 0 {
		return nil
	}
	resp, err := patiently(ctx, l.cluster.ListQuestions, &picketv1.ListQuestionsRequest{TotalsOnly: true})
	l.report.Questions = int(resp.GetTotal())
	return err
}

func describeQuestions(count int) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("Open questions: %d. Until somebody answers them, files that may have come from restricted ones "+
		"are restricted too. To list them: picket review\n", count)
}
