package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster/display"
)

func csvFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("csv", false, "print CSV that is safe to open in a spreadsheet")
}

// remarks returns where the lines around a table go. They are kept out of CSV.
func remarks(cmd *cobra.Command, asCSV bool) io.Writer {
	if asCSV {
		return cmd.ErrOrStderr()
	}
	return cmd.OutOrStdout()
}

// printPages has each page add its rows to a table, and returns the last page.
func printPages[Page interface{ GetNextPageToken() string }](
	table *display.Table, page func(token string) (Page, error),
) (last Page, err error) {
	for token := ""; ; {
		if last, err = page(token); err != nil {
			return last, err
		}
		if token, err = last.GetNextPageToken(), table.Flush(); token == "" || err != nil {
			return last, err
		}
	}
}

func whoCanCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "who-can --dir DIR --doc DOC", Short: "List the users who may see a document", Args: cobra.NoArgs}
	target, asCSV := addClientFlags(cmd), csvFlag(cmd)
	doc := cmd.Flags().String("doc", "", `the document's id, without "doc:" (required)`)
	requireFlags(cmd, "doc")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		if err := dropType(cmd, c, "doc:", doc); err != nil {
			return err
		}
		service, table := client.Service(c, picketv1connect.NewAccessServiceClient), display.NewTable(cmd.OutOrStdout(), *asCSV, "user")
		last, err := printPages(table, func(token string) (*picketv1.WhoCanResponse, error) {
			page, err := service.WhoCan(cmd.Context(), &picketv1.WhoCanRequest{DocumentId: *doc, PageToken: token})
			for _, user := range page.GetUsers() {
				table.Row(user)
			}
			return page, err
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(remarks(cmd, *asCSV), "Users: %d. Snapshot: %s\n", last.Total, last.Snapshot)
		if last.Total == 0 {
			return refuseUnknown(cmd, c, "doc:"+*doc)
		}
		return nil
	}
	return cmd
}

func canSeeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "can-see --dir DIR --user USER", Short: "List the documents that a user may see", Args: cobra.NoArgs}
	target, asCSV := addClientFlags(cmd), csvFlag(cmd)
	user := cmd.Flags().String("user", "", `the user's id, without "user:" (required)`)
	requireFlags(cmd, "user")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		if err := dropType(cmd, c, "user:", user); err != nil {
			return err
		}
		service := client.Service(c, picketv1connect.NewAccessServiceClient)
		table := display.NewTable(cmd.OutOrStdout(), *asCSV, "document", "version", "chunks")
		last, err := printPages(table, func(token string) (*picketv1.CanSeeResponse, error) {
			page, err := service.CanSee(cmd.Context(), &picketv1.CanSeeRequest{User: *user, PageToken: token})
			for _, doc := range page.GetDocuments() {
				table.Row(doc.DocumentId, doc.Version, doc.Chunks)
			}
			return page, err
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(remarks(cmd, *asCSV), "Documents: %d. Snapshot: %s\n", last.Total, last.Snapshot)
		if last.Total == 0 {
			return refuseUnknown(cmd, c, "user:"+*user)
		}
		return nil
	}
	return cmd
}

// previewFlags are those of a command that writes permissions.
type previewFlags struct{ on, asCSV bool }

func addPreviewFlags(cmd *cobra.Command) *previewFlags {
	f := &previewFlags{}
	cmd.Flags().BoolVar(&f.on, "preview", false, "write nothing, and say who would gain and lose which documents")
	cmd.Flags().BoolVar(&f.asCSV, "csv", false, "preview, with every affected place as CSV")
	return f
}

func (f *previewFlags) wanted() bool { return f.on || f.asCSV }

// print shows the first places of a preview, or all of them as CSV.
func (f *previewFlags) print(cmd *cobra.Command, c *client.Client, write *picketv1.WritePermissionsRequest) error {
	const shown = 20
	service := client.Service(c, picketv1connect.NewAccessServiceClient)
	table := display.NewTable(cmd.OutOrStdout(), f.asCSV,
		"place", "documents", "people_gaining", "people_losing", "walled", "level", "first_gaining", "first_losing")
	listed := uint64(0)
	last, err := printPages(table, func(token string) (*picketv1.PreviewResponse, error) {
		req := &picketv1.PreviewRequest{PageToken: token}
		if token == "" {
			req.Write = write
		}
		page, err := service.Preview(cmd.Context(), req)
		if err == nil && !f.asCSV {
			page.Places, page.NextPageToken = page.Places[:min(len(page.Places), shown)], ""
		}
		for _, p := range page.GetPlaces() {
			listed++
			table.Row(p.Place, p.Documents, p.PeopleGaining, p.PeopleLosing, p.Walled, p.Level,
				strings.Join(p.Gaining, " "), strings.Join(p.Losing, " "))
		}
		return page, err
	})
	if err != nil {
		return err
	}
	out := remarks(cmd, f.asCSV)
	if listed < last.Total {
		fmt.Fprintf(out, "These are the first %d of %d places.\n", listed, last.Total)
	}
	fmt.Fprintf(out, "Preview: %d people would gain access to %d documents, and %d would lose access to %d. Nothing was written.\n",
		last.PeopleGaining, last.DocumentsGained, last.PeopleLosing, last.DocumentsLost)
	return nil
}
