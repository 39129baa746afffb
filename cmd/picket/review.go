package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/admin/queue"
	"larkmoor.example/picket/internal/cluster/display"
)

// A review is one run of picket review.
type review struct {
	cmd                                   *cobra.Command
	cluster                               *client.Client
	keep, release, stock, suggest, asJSON bool
	leastFiles                            int
	seen                                  string
}

func reviewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "review --dir DIR [NAME | --keep NAME... | --release [--stock] NAME... | --suggest-stock]",
		Short: "List or answer the questions about what was closed without being sure",
		Long: `List or answer the open questions. A question is all that one document or folder, the giver,
has added to others that only may have come from it: walls, levels, expiry and retractions.

NAME is a question, or one held doc:ID or folder:ID. With --release --stock it may also be
a trace:HASH that a question or --suggest-stock shows.`,
		Example: `  picket review --dir DIR
  picket review --dir DIR --keep q-3f9c01ab52de
  picket review --dir DIR --release --stock doc:share/letters/quill.txt`,
	}
	target, r := addClientFlags(cmd), &review{cmd: cmd}
	cmd.Flags().BoolVar(&r.keep, "keep", false, "make the restrictions permanent")
	cmd.Flags().BoolVar(&r.release, "release", false, "remove what the question added, but no hold; needs the scope lift")
	cmd.Flags().BoolVar(&r.stock, "stock", false, "with --release, the shared sentences and name link no files from now on")
	cmd.Flags().StringVar(&r.seen, "seen", "", "refuse the answer unless NAME still has the `STATE` that its listing showed")
	cmd.Flags().BoolVar(&r.suggest, "suggest-stock", false, "list the sentences that many documents have; reads all text, and needs the scope admin")
	cmd.Flags().IntVar(&r.leastFiles, "min-files", 10, "with --suggest-stock, how many documents must have a sentence")
	cmd.Flags().BoolVar(&r.asJSON, "json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("keep", "release", "suggest-stock")
	cmd.RunE = func(_ *cobra.Command, names []string) (err error) {
		if err := r.check(names); err != nil {
			return err
		}
		switch r.cluster, err = target.dial(); {
		case err != nil:
			return err
		case r.suggest:
			return r.suggestStock()
		case r.keep || r.release:
			return r.answer(names)
		}
		return r.list(append(names, "")[0])
	}
	return cmd
}

func (r *review) check(names []string) error {
	switch answers := r.keep || r.release; {
	case answers && len(names) == 0:
		return errors.New("name a question or a doc:ID; picket review lists them")
	case r.cmd.Flags().Changed("seen") && (r.seen == "" || !answers || len(names) > 1):
		return errors.New("--seen takes a state, and goes with --keep or --release and one name")
	case r.stock && !r.release:
		return errors.New("--stock goes with --release")
	case r.suggest && len(names) > 0, !answers && len(names) > 1:
		return errors.New("too many names: a listing takes one, and --suggest-stock none")
	case r.leastFiles < 2, r.cmd.Flags().Changed("min-files") && !r.suggest:
		return errors.New("--min-files goes with --suggest-stock, and is at least 2")
	}
	return nil
}

func (r *review) list(name string) error {
	listed, err := r.cluster.ListQuestions(r.cmd.Context(), &picketv1.ListQuestionsRequest{Name: name})
	if err != nil {
		return err
	}
	questions, out := queue.Of(listed.Questions), r.cmd.OutOrStdout()
	for i := range questions { // an answer by a holder's name covers all of its questions
		questions[i].State = cmp.Or(listed.State, questions[i].State)
	}
	var moreHeld map[string]int
	if name == "" && !r.asJSON {
		moreHeld = queue.Overview(questions)
	}
	if note := queue.AddText(r.cmd.Context(), r.cluster, questions); note != "" {
		fmt.Fprintln(r.cmd.ErrOrStderr(), display.Safe(note))
	}
	switch {
	case r.asJSON:
		return display.JSON(out, questions)
	case len(questions) == 0:
		fmt.Fprintln(out, "No question is open.")
		return nil
	}
	err = queue.Write(out, questions, moreHeld)
	fmt.Fprintf(out, "Open questions: %d. Answer one with --keep NAME or --release NAME.\n", len(questions))
	return err
}

func (r *review) answer(names []string) error {
	verdict, done := picketv1.Verdict_VERDICT_KEEP, "Kept"
	if r.release {
		verdict, done = picketv1.Verdict_VERDICT_RELEASE, "Released"
	}
	var requests []*picketv1.AnswerQuestionRequest
	declared := &picketv1.Stock{}
	for _, name := range names {
		switch hash, isHash, err := queue.ParseHash(name); {
		case err != nil:
			return err
		case isHash && !r.stock:
			return errors.New("a trace goes only with --release --stock")
		case isHash:
			declared.Traces = append(declared.Traces, hash)
		default:
			requests = append(requests, &picketv1.AnswerQuestionRequest{Name: name, Verdict: verdict, Stock: r.stock, ExpectedState: r.seen})
		}
	}
	if len(declared.Traces) > 0 {
		requests = append(requests, &picketv1.AnswerQuestionRequest{Verdict: verdict, Declared: declared})
	}
	wasOpen, err := r.openNames(len(requests))
	if err != nil {
		return err
	}
	all := []queue.Question{}
	for _, req := range requests {
		resp, err := r.cluster.AnswerQuestion(r.cmd.Context(), req)
		if err != nil && (connect.CodeOf(err) != connect.CodeNotFound || !wasOpen[req.Name]) {
			return err
		}
		answered := queue.Of(resp.GetAnswered())
		if all = append(all, answered...); !r.asJSON {
			r.report(done, req, answered)
		}
	}
	if r.asJSON {
		return display.JSON(r.cmd.OutOrStdout(), all)
	}
	if r.release && queue.NeedsImport(all) {
		fmt.Fprintln(r.cmd.OutOrStdout(), "Text that was retracted, held back or not loaded is served after the next import.")
	}
	return nil
}

// openNames returns the names of all questions and holders, if there are several answers. One answer may settle the
// question of the next, whose name must not then pass for misspelt.
func (r *review) openNames(answers int) (map[string]bool, error) {
	names := map[string]bool{}
	if answers < 2 {
		return names, nil
	}
	listed, err := r.cluster.ListQuestions(r.cmd.Context(), &picketv1.ListQuestionsRequest{Unread: true})
	for _, question := range listed.GetQuestions() {
		for _, held := range question.Held {
			names[question.Name], names[held.Object] = true, true
		}
	}
	return names, err
}

func (r *review) report(done string, req *picketv1.AnswerQuestionRequest, answered []queue.Question) {
	held := map[string]bool{}
	for _, q := range answered {
		for _, item := range q.Held {
			held[item.Object] = true
		}
	}
	switch out := r.cmd.OutOrStdout(); {
	case req.Name == "":
		fmt.Fprintf(out, "Declared stock: %d.\n", len(req.Declared.Traces))
	case len(held) == 0:
		fmt.Fprintf(out, "Nothing is open under %q.\n", req.Name)
	default:
		fmt.Fprintf(out, "%s %q. Documents and folders: %d.\n", done, req.Name, len(held))
		for _, object := range slices.Sorted(maps.Keys(held)) {
			fmt.Fprintf(out, "  %q\n", object)
		}
	}
}

func (r *review) suggestStock() error {
	ctx, out := r.cmd.Context(), r.cmd.OutOrStdout()
	answers, err := client.Service(r.cluster, picketv1connect.NewReviewServiceClient).ListAnswers(ctx, &picketv1.ListAnswersRequest{})
	if err != nil {
		return err
	}
	common, err := queue.SuggestStock(ctx, client.Service(r.cluster, picketv1connect.NewExportServiceClient), answers.Stock, r.leastFiles)
	if err != nil {
		return err
	}
	if r.asJSON {
		return display.JSON(out, common)
	}
	for _, trace := range common {
		fmt.Fprintln(out, trace)
	}
	fmt.Fprintf(out, "Sentences that %d or more documents have: %d. Declare those that hide nothing with --release --stock trace:HASH...\n",
		r.leastFiles, len(common))
	return nil
}
