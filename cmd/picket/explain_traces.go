package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/text/traces"
)

// tracesFlag adds --traces, which takes the place of --user and --doc.
func tracesFlag(cmd *cobra.Command) *string {
	file := cmd.Flags().String("traces", "", "in place of --user and --doc: print the sentences by which imports follow this `file`")
	cmd.MarkFlagsOneRequired("user", "traces")
	cmd.MarkFlagsRequiredTogether("user", "doc")
	cmd.MarkFlagsMutuallyExclusive("traces", "user")
	cmd.MarkFlagsMutuallyExclusive("traces", "at")
	return file
}

type printedTrace struct {
	Trace string      `json:"trace"`
	Kind  traces.Kind `json:"kind"`
	// Short says that it has under 40 letters.
	Short bool   `json:"short,omitempty"`
	Text  string `json:"text,omitempty"`
}

// explainTraces reads only the file, and needs no cluster.
func explainTraces(cmd *cobra.Command, file string, asJSON bool) error {
	sources, err := source.TracesOf(file)
	if err != nil && len(sources) == 0 {
		return err
	} else if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: an import gets no text from this file:", display.SafeLines(err.Error()))
	}
	printed := make([]printedTrace, len(sources))
	for i, s := range sources {
		printed[i] = printedTrace{s.Trace.String(), s.Kind, s.IsShort, s.Text}
	}
	if asJSON {
		return display.JSON(cmd.OutOrStdout(), printed)
	}
	for _, p := range printed {
		kind := string(p.Kind)
		if p.Short {
			kind = "short " + kind
		}
		line := fmt.Sprintf("%s  %-14s  %s", p.Trace, kind, display.Safe(p.Text))
		if _, err := fmt.Fprintln(cmd.OutOrStdout(), strings.TrimRight(line, " ")); err != nil {
			return err
		}
	}
	return nil
}
