package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/schema/validate"
)

func searchCommand() *cobra.Command {
	req := &picketv1.SearchRequest{}
	var mode, vectorFile string
	var page int
	var asJSON bool
	recency := &picketv1.Recency{}
	cmd := &cobra.Command{
		Use:   "search --dir DIR --user USER [TEXT...]",
		Short: "Show the best chunks that a user may see",
		Example: "  picket search --dir DIR --user ana --where kind=policy --where 'limit>=5000' flood exclusion\n" +
			`  picket search --dir DIR --user ana '"burst pipe"' CLM-2026-004417` + "\n" +
			"  picket search --dir DIR --user ana --where status=open --sort opened:desc --facet line",
		Args: cobra.ArbitraryArgs,
	}
	target := addClientFlags(cmd)
	cmd.Flags().StringVar(&req.User, "user", "", "the user's id, without \"user:\" (required)")
	cmd.Flags().Uint32Var(&req.Limit, "limit", 10, "how many results, from 1 to 1000")
	cmd.Flags().StringVar(&mode, "mode", "",
		"keyword, vector or hybrid; hybrid if unset, but vector without text, and keyword for text that nothing embeds")
	cmd.Flags().StringVar(&vectorFile, "vector", "", "a `FILE` with the query's vector as a JSON list, or - for standard input")
	cmd.Flags().Float32Var(&req.MinSimilarity, "min-similarity", 0,
		"in hybrid search, how near a chunk must be that has none of the words, up to 1; the cluster's setting if unset")
	selection := addSelectionFlags(cmd)
	cmd.Flags().StringVar(&req.Sort, "sort", "", "show one chunk of each document, in the order of a metadata value: `KEY:asc` or KEY:desc")
	cmd.Flags().StringVar(&recency.Key, "prefer-recent", "", "rank documents higher, the later their date under this `KEY` of metadata")
	cmd.Flags().Uint32Var(&recency.Days, "recent-days", 0, "with --prefer-recent: the age at which half of the boost is gone; 365 if unset")
	cmd.Flags().BoolVar(&req.Plain, "plain", false, "read no operators, and correct no typo")
	cmd.Flags().BoolVar(&req.Count, "count", false, "count the matching documents, up to 10,000")
	cmd.Flags().StringArrayVar(&req.Facets, "facet", nil, "count them by each value of this `KEY` of metadata too; repeat for several")
	cmd.Flags().Uint32Var(&req.MaxPerDocument, "max-per-document", 0, "show at most this many chunks of one document")
	cmd.Flags().Uint32Var(&req.Context, "context", 0, "also show this many chunks on each side of a result, up to 10")
	cmd.Flags().IntVar(&page, "page", 1, "which page of results to show")
	cmd.Flags().StringVar(&req.PageToken, "page-token", "", "go on from the nextPageToken that --json printed")
	cmd.Flags().StringArrayVar(&req.AtLeast, "at-least", nil, "answer at a snapshot no older than this `TOKEN`; repeat for several")
	cmd.Flags().BoolVar(&req.WaitForIndex, "wait-for-index", false, "wait until the writes named by --at-least are searchable")
	cmd.Flags().BoolVar(&req.RequireComplete, "require-complete", false, "fail instead of giving a partial answer")
	cmd.Flags().BoolVar(&req.Profile, "profile", false, "also show where the time went; it needs the scope admin")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the API's response as JSON")
	requireFlags(cmd, "user")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if req.Limit == 0 || page < 1 {
			return errors.New("--limit and --page must be at least 1")
		}
		if cmd.Flags().Changed("min-similarity") && req.MinSimilarity == 0 {
			return errors.New("--min-similarity must be above 0, and at most 1")
		}
		req.Text = strings.Join(args, " ")
		if vectorFile != "" {
			if req.Vector, err = readVector(vectorFile, cmd.InOrStdin()); err != nil {
				return err
			}
		}
		if recency.Key != "" || recency.Days > 0 {
			req.PreferRecent = recency
		}
		if req.Mode, err = parseMode(mode); err != nil {
			return err
		}
		if err := selection.apply(req); err != nil {
			return err
		}
		if len(args) == 0 && vectorFile == "" && !validate.ListsDocuments(req) {
			return errors.New("give the text to search for, --vector, or a filter or --sort to browse by")
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		if err := dropTypes(cmd, c, req); err != nil {
			return err
		}
		found, err := searchPage(cmd.Context(), c, req, page)
		if err != nil {
			return err
		}
		if len(found.GetResults()) == 0 {
			defer warnOfUnknown(cmd, c, namesIn(req)...)
		}
		if asJSON {
			return display.JSON(cmd.OutOrStdout(), found)
		}
		if err := display.Results(cmd.OutOrStdout(), found); err != nil || !req.Profile {
			return err
		}
		if len(found.Profile) == 0 {
			return errors.New("the gateway's release can't profile a search: upgrade it")
		}
		return display.Profile(cmd.OutOrStdout(), found.Profile)
	}
	return cmd
}

func dropTypes(cmd *cobra.Command, c *client.Client, req *picketv1.SearchRequest) error {
	err := dropType(cmd, c, "user:", &req.User)
	for i := 0; i < len(req.GetWithin().GetDocuments()) && err == nil; i++ {
		err = dropType(cmd, c, "doc:", &req.Within.Documents[i])
	}
	return err
}

// namesIn returns the user, folders and documents of a search, with their types.
func namesIn(req *picketv1.SearchRequest) (names []string) {
	if req.User != "" {
		names = append(names, "user:"+req.User)
	}
	for _, folder := range req.GetWithin().GetFolders() {
		names = append(names, "folder:"+strings.TrimPrefix(folder, "folder:"))
	}
	for _, document := range req.GetWithin().GetDocuments() {
		names = append(names, "doc:"+document)
	}
	return names
}

func parseMode(name string) (picketv1.SearchMode, error) {
	mode := picketv1.SearchMode_value["SEARCH_MODE_"+strings.ToUpper(name)]
	if mode == 0 && name != "" {
		return 0, fmt.Errorf("--mode is %q; it may be keyword, vector or hybrid", name)
	}
	return picketv1.SearchMode(mode), nil
}

// searchPage returns the numbered page, which is empty if the search has fewer.
func searchPage(
	ctx context.Context, c *client.Client, req *picketv1.SearchRequest, number int,
) (found *picketv1.SearchResponse, err error) {
	for found, err = range c.Pages(ctx, req) {
		if number--; number == 0 || err != nil {
			return found, err
		}
	}
	found.Results = nil
	return found, nil
}
