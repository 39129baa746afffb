package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/text/synonym"
)

func synonymsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "synonyms", Short: "Add, load, list and remove the words that searches take for one another"}
	cmd.AddCommand(addSynonymsCommand(), loadSynonymsCommand(), listSynonymsCommand(), removeSynonymsCommand())
	return cmd
}

func addSynonymsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add --dir DIR WORD WORD...", Short: "Add a rule", Args: cobra.MinimumNArgs(1),
		Example: "  picket synonyms add --dir DIR car vehicle 'motor car'\n  picket synonyms add --dir DIR 'TP => third party'",
	}
	return writingSynonyms(cmd, func(args []string) (*picketv1.WriteSynonymsRequest, error) {
		rule, err := synonym.ParseLine(strings.Join(args, ","))
		return &picketv1.WriteSynonymsRequest{Add: []*synonym.Rule{rule}}, err
	})
}

func loadSynonymsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "load --dir DIR [--replace] FILE", Short: "Add the rules of a file, or of standard input for -", Args: cobra.ExactArgs(1),
		Long: `Adds a rule for each line, such as "car, vehicle" or "TP => third party". The file may be
Solr's, or a spreadsheet saved as CSV or text. If any line is wrong, nothing changes.`,
	}
	replace := cmd.Flags().Bool("replace", false, "also remove every rule that the file lacks")
	return writingSynonyms(cmd, func(args []string) (*picketv1.WriteSynonymsRequest, error) {
		rules, err := readSynonyms(args[0], cmd.InOrStdin())
		if err == nil && len(rules) == 0 {
			err = fmt.Errorf("%s has no rules; to remove them all, run picket synonyms remove --all", args[0])
		}
		return &picketv1.WriteSynonymsRequest{Add: rules, RemoveAll: *replace}, err
	})
}

// maxSynonymsFile leaves room for comments and empty cells.
const maxSynonymsFile = 16 * synonym.MaxBytes

func readSynonyms(path string, input io.Reader) ([]*synonym.Rule, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(textfile.Decode(input), maxSynonymsFile+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxSynonymsFile:
		return nil, fmt.Errorf("%s is over %d MiB, and a cluster may have up to %d rules", path, maxSynonymsFile>>20, synonym.MaxRules)
	}
	if err := textfile.Check(text); err != nil {
		return nil, textfile.Position{File: path}.Wrap(err)
	}
	return synonym.ParseFile(path, string(text))
}

func removeSynonymsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove --dir DIR (WORD... | --all)", Short: "Remove every rule that has one of the words", Args: cobra.ArbitraryArgs}
	all := cmd.Flags().Bool("all", false, "remove all the rules")
	return writingSynonyms(cmd, func(args []string) (*picketv1.WriteSynonymsRequest, error) {
		if *all == (len(args) > 0) {
			return nil, errors.New("give either the words whose rules are to go, or --all")
		}
		return &picketv1.WriteSynonymsRequest{Remove: args, RemoveAll: *all}, nil
	})
}

// writingSynonyms has a command send the request that it makes of its arguments. It prints each rule that goes, so
// that a mistake can be undone.
func writingSynonyms(cmd *cobra.Command, request func(args []string) (*picketv1.WriteSynonymsRequest, error)) *cobra.Command {
	target := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		req, err := request(args)
		if err != nil {
			return err
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		done, err := c.WriteSynonyms(cmd.Context(), req)
		switch {
		case err != nil:
			return explainOldGateway(err)
		case len(req.Remove) > 0 && len(done.Removed) == 0:
			return fmt.Errorf("no rule has %q as an entry: see picket synonyms list", strings.Join(req.Remove, " or "))
		}
		for _, rule := range done.Removed {
			fmt.Fprintln(cmd.OutOrStdout(), "Removed:", display.Safe(synonym.Line(rule)))
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Rules added: %d; removed: %d; in force: %d.\n", len(done.Added), len(done.Removed), done.Total)
		return err
	}
	return cmd
}

func listSynonymsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list --dir DIR", Short: "Print the rules, as a file that load reads", Args: cobra.NoArgs,
		Example: "  picket synonyms list --dir DIR > synonyms.txt",
	}
	target := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		list, err := c.ListSynonyms(cmd.Context(), &picketv1.ListSynonymsRequest{})
		for i := 0; i < len(list.GetRules()) && err == nil; i++ {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), synonym.Line(list.Rules[i]))
		}
		return explainOldGateway(err)
	}
	return cmd
}

func explainOldGateway(err error) error {
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return errors.New("the gateway's release has no synonyms: upgrade every node, and run picket upgrade finalize")
	}
	return err
}
