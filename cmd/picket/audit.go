package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/operator"
)

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "audit", Short: "Check and search the gateways' trails of responses"}
	cmd.AddCommand(auditVerifyCommand(), auditWhoCommand(), auditChangesCommand(), auditKeptCommand())
	return cmd
}

// uncertain is the error for a range in which nothing is known to be wrong or missing, but which has the window
// after a crash. See journal/window-after-a-crash.md.
func uncertain(strict bool) error {
	err := errors.New("the range has a window after a crash, which only that gateway's disk vouches for")
	if strict {
		return err
	}
	return exitError{err, verify.UncertainExitCode}
}

func strictFlag(cmd *cobra.Command, strict *bool) {
	cmd.Flags().BoolVar(strict, "strict", false, "exit with 1, not 3, for the uncertain window after a gateway's crash")
}

func auditVerifyCommand() *cobra.Command {
	var opts verify.Options
	var asJSON, strict bool
	cmd := &cobra.Command{
		Use:   "verify --dir DIR",
		Short: "Prove that every response was allowed and fresh, and the trails whole",
		Long: `Checks each response in the gateways' trails against the stores' history, and the
trails against their anchors. It exits with 1 if it finds anything, if part of a
trail is or may be missing, or if the range has no response to check. Otherwise
it exits with 3 if a gateway crashed in the range, which leaves a window uncertain.`,
		Example: "  picket audit verify --dir DIR --from 24h",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 && cmd.Flags().Changed("report") { // its file may follow after a space
				return cmd.Flags().Set("report", args[0])
			}
			return cobra.NoArgs(cmd, args)
		},
	}
	rangeFlags(cmd, &opts.From, &opts.To)
	cmd.Flags().BoolVar(&opts.AllText, "all-text", false, "compare every text hash with the stored content, not a sample")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	page := cmd.Flags().String("report", "", "also write the report to this `FILE`, as one HTML page")
	cmd.Flags().Lookup("report").NoOptDefVal = "picket-audit.html"
	strictFlag(cmd, &strict)
	return withSession(cmd, func(ctx context.Context, s *operator.Session, _ []string) error {
		report, err := verify.Run(ctx, s, opts)
		if err != nil {
			return err
		}
		if asJSON {
			err = display.JSON(cmd.OutOrStdout(), report)
		} else {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), report)
		}
		if err == nil && *page != "" {
			var html bytes.Buffer
			err = errors.Join(report.WritePage(&html, opts, cmd.Flag("dir").Value.String()), os.WriteFile(*page, html.Bytes(), 0o600))
			fmt.Fprintln(cmd.ErrOrStderr(), "Report:", *page)
		}
		if err == nil && len(report.Findings) > 0 {
			err = errors.New("the audit has findings")
		}
		if err == nil && len(report.Uncertain) > 0 {
			err = uncertain(strict)
		}
		return err
	})
}

func auditWhoCommand() *cobra.Command {
	req := &picketv1.WhoSawRequest{}
	var from, to time.Time
	var asJSON, strict, all bool
	cmd := &cobra.Command{
		Use:   "who --dir DIR (--doc DOC | --user USER | --counts | --value VALUE)",
		Short: "Show who was shown a document or a count, or what a person was shown",
		Long: `Lists the responses that held a document, newest first. It exits with 1, and names
the time, if part of the range is or may be missing, or is older than history_keep,
and also if nothing has ever had the id.
Otherwise it exits with 3 if a gateway crashed in the range, which leaves a window uncertain.`,
		Example: "  picket audit who --dir DIR --doc claim-17 --from 2027-01-05",
		Args:    cobra.NoArgs,
	}
	target := addClientFlags(cmd)
	rangeFlags(cmd, &from, &to)
	cmd.Flags().StringVar(&req.DocumentId, "doc", "", "the document's id, without \"doc:\"")
	cmd.Flags().StringVar(&req.User, "user", "", "the user's id, without \"user:\"")
	asCSV := csvFlag(cmd)
	cmd.Flags().Uint32Var(&req.Limit, "limit", 100, "how many responses, from 1 to 10000")
	cmd.Flags().BoolVar(&all, "all", false, "list every one in the range")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the API's response as JSON")
	strictFlag(cmd, &strict)
	cmd.Flags().BoolVar(&req.ReadAll, "read-all", false, "read and check every file in the range, not only those that the gateways' indexes point to")
	cmd.Flags().BoolVar(&req.Counts, "counts", false, "list the searches that had a count or facets, in place of documents")
	cmd.Flags().StringVar(&req.CountedValue, "value", "", "list only the counts whose facets had exactly this `VALUE`")
	cmd.MarkFlagsOneRequired("doc", "user", "counts", "value")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if req.Limit == 0 {
			return errors.New("--limit must be at least 1")
		}
		req.From, req.To, req.Counts = timestampOf(from), timestampOf(to), req.Counts || req.CountedValue != ""
		c, err := target.dial()
		if err != nil {
			return err
		}
		if err := errors.Join(dropType(cmd, c, "doc:", &req.DocumentId), dropType(cmd, c, "user:", &req.User)); err != nil {
			return err
		}
		if all && !cmd.Flags().Changed("limit") {
			req.Limit = 10_000
		}
		found, err := whoSaw(cmd.Context(), client.Service(c, picketv1connect.NewAuditServiceClient), req, all)
		if err != nil {
			return err
		}
		if asJSON {
			err = display.JSON(cmd.OutOrStdout(), found)
		} else {
			err = display.Showings(cmd.OutOrStdout(), remarks(cmd, *asCSV), *asCSV, req, found)
		}
		if err == nil && len(found.Problems) > 0 {
			err = errors.New("the list may be incomplete")
		}
		if err == nil && len(found.Showings) == 0 && req.DocumentId+req.User != "" {
			names := slices.DeleteFunc([]string{"doc:" + req.DocumentId, "user:" + req.User}, func(name string) bool {
				return name == "doc:" || name == "user:"
			})
			err = refuseUnknown(cmd, c, names...)
		}
		if err == nil && len(found.Uncertain) > 0 {
			err = uncertain(strict)
		}
		return err
	}
	return cmd
}

// whoSaw joins all the pages, or returns the first.
func whoSaw(
	ctx context.Context, service picketv1connect.AuditServiceClient, req *picketv1.WhoSawRequest, all bool,
) (*picketv1.WhoSawResponse, error) {
	found, err := service.WhoSaw(ctx, req)
	for all && found.GetMore() {
		req.PageToken = found.NextPageToken
		earlier := found
		if found, err = service.WhoSaw(ctx, req); err == nil {
			found.Showings = slices.Concat(earlier.Showings, found.Showings)
			if len(found.Problems) == 0 {
				found.Problems = earlier.Problems
			}
			if len(found.Uncertain) == 0 {
				found.Uncertain = earlier.Uncertain
			}
		}
	}
	return found, err
}
