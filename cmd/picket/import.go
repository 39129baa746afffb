package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/ingest/convert"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/source"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import --dir DIR FILE...",
		Short: "Load documents and permissions from files",
		Long: `Load documents and permissions from files, and return once they are searchable.

Documents come as JSON Lines, Parquet, or as files and folders: text, Markdown, PDF, HTML, DOCX, XLSX, PPTX, EML
and MSG, and with --convert scans and other kinds.
Permissions come as CSV with the columns object, relation and subject.

Every file is checked before anything is written. Give documents and their permissions
to one command: it then shows no document before its walls and level are in.
A folder is mirrored: a file that is deleted, emptied or moved is no longer served from its old place.
Only what differs is written, so the same command also finishes an interrupted import.`,
		Example: "  picket import --dir DIR contracts.jsonl permissions.csv\n  picket import --dir DIR --folders handbook/",
		Args:    cobra.MinimumNArgs(1),
	}
	target := addClientFlags(cmd)
	var options importer.Options
	ignoreColumnFlag(cmd, &options.IgnoredColumns)
	readingFlags(cmd, &options)
	loadFlags(cmd, &options.Source, &options.AllowUnknown, &options.AsOf)
	cmd.Flags().BoolVar(&options.Folders, "folders", false, "put a folder's files in Picket folders that mirror its tree")
	linkFlag(cmd, &options)
	cmd.Flags().BoolVar(&options.ReinstateUnknown, "reinstate-unknown", false,
		"as --reinstate, and let later files bring any retracted text that was erased without fingerprints")
	cmd.Flags().BoolVar(&options.EndDoubt, "end-doubt", false,
		"from now on, serve these files' new text that only might be what an earlier release retracted")
	cmd.Flags().StringVar(&options.Tree.As, "as", "", "the `name` of a folder or text file that is new to the cluster, in place of its own")
	cmd.Flags().BoolVar(&options.Tree.Moved, "moved", false, "take a folder or text file for the one of its name that was imported from elsewhere")
	byPath := cmd.Flags().Bool("by-path", false, "from now on, let walls and levels follow only whole files in these folders, "+
		"since their source owns their access lists; needs the scope lift, and --by-path=false ends it")
	maxRemovals := cmd.Flags().Int("max-removals", 0, "withdraw up to this many documents whose files are gone, even if a disk seems to be missing")
	zoneFlag(cmd, &options.Zone)
	cacheDir := cacheFlag(cmd, target)
	asJSON := cmd.Flags().Bool("json", false, "print the counts as JSON")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if cmd.Flags().Changed("max-removals") {
			if *maxRemovals < 0 {
				return errors.New("--max-removals can't be negative")
			}
			options.Tree.MaxRemovals = maxRemovals
		}
		if cmd.Flags().Changed("by-path") {
			options.Tree.ByPath = byPath
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		progress, erase := importer.Bar(cmd.ErrOrStderr())
		options.Progress, options.CacheDir = progress, cacheDir()
		report, err := importer.Import(cmd.Context(), importer.Over(c), paths, options)
		erase()
		if report == nil {
			return err
		}
		return errors.Join(printImport(cmd, report, *asJSON), err)
	}
	return cmd
}

func printImport(cmd *cobra.Command, report *importer.Report, asJSON bool) error {
	if asJSON {
		return display.JSON(cmd.OutOrStdout(), report)
	}
	for _, warning := range report.Warnings {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", display.SafeLines(warning))
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), display.SafeLines(report.String()))
	return err
}

// readingFlags adds the flags for documents that import and sync share.
func readingFlags(cmd *cobra.Command, options *importer.Options) {
	flags := cmd.Flags()
	flags.StringSliceVar(&options.Metadata, "metadata", nil,
		"keep the Parquet columns and front-matter fields with these `names` as a document's metadata")
	flags.StringSliceVar(&options.ChunkMetadata, "chunk-metadata", nil,
		"keep the Parquet columns with these `names` as a chunk's metadata")
	flags.BoolVar(&options.Reinstate, "reinstate", false, "serve the retracted text that the files have")
	flags.StringVar(&options.FilesIn, "files", "", "the `folder` that the files which JSON lines name must lie in, and that their paths are from")
	converterFlags(cmd, options)
}

func linkFlag(cmd *cobra.Command, options *importer.Options) {
	cmd.Flags().Func("link", "give each file a url: an `address` with {path}, {name}, or {below} for its path without the folder's own name",
		func(pattern string) (err error) {
			options.Link, err = source.ParseLink(pattern)
			return err
		})
}

func converterFlags(cmd *cobra.Command, options *importer.Options) {
	flags := cmd.Flags()
	options.Converters = convert.Set{}
	flags.Func("convert", "a `rule` such as 'scan,tiff=ocrmypdf {in} {out}', by which scanned PDFs or files with these endings are read; repeat for several",
		options.Converters.Add)
	options.ConvertLimit = convert.DefaultLimit
	flags.Func("convert-limit", "the `time` that one file's conversion may take (default 10m)", func(text string) (err error) {
		if options.ConvertLimit, err = time.ParseDuration(text); err == nil && options.ConvertLimit <= 0 {
			err = errors.New("it must be above 0")
		}
		return err
	})
	flags.BoolVar(&options.Retry, "retry", false, "try again the conversions that have failed")
}
