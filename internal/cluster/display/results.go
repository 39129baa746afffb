package display

import (
	"fmt"
	"io"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Results prints the answer to a search as a table.
func Results(out io.Writer, found *picketv1.SearchResponse) error {
	if found.GetPartial() {
		fmt.Fprintln(out, "Partial answer: part of the index could not be searched, so better chunks may be missing.")
	}
	if told := found.GetInterpreted(); told != "" {
		fmt.Fprintln(out, Safe(told))
	}
	if len(found.GetResults()) == 0 {
		_, err := fmt.Fprintln(out, "No results.")
		return err
	}
	rows := [][]string{{"SCORE", "DOCUMENT", "VERSION", "CHUNK", "TEXT"}}
	for _, result := range found.GetResults() {
		text := withContext(result, Safe(result.GetText()))
		title := Safe(result.GetTitle())
		if showsBold(out) {
			text = withContext(result, withMatches(result.GetText(), result.GetMatches()))
			title = withMatches(result.GetTitle(), result.GetTitleMatches())
		}
		if title != "" {
			text = "[" + title + "]\n" + text
		}
		rows = append(rows, []string{
			fmt.Sprintf("%.3f", result.GetScore()),
			Safe(result.GetDocumentId()),
			fmt.Sprint(result.GetVersion()),
			fmt.Sprint(result.GetChunk()),
			text,
		})
	}
	return table(out, rows)
}
