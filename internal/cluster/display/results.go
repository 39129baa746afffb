package display

import (
	"fmt"
	"io"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// Results prints the answer to a search as a table.
func Results(out io.Writer, found *picketv1.SearchResponse) error {
	if found.GetPartial() {
		fmt.Fprintln(out, "Partial answer: part of the index could not be searched, or the text could not be embedded, so better chunks may be missing.")
	}
	if told := found.GetInterpreted(); told != "" {
		fmt.Fprintln(out, Safe(told))
	}
	printCounts(out, found)
	if len(found.GetResults()) == 0 {
		_, err := fmt.Fprintln(out, "No results.")
		return err
	}
	rows := [][]string{{"SCORE", "DOCUMENT", "VERSION", "CHUNK", "TEXT"}}
	order, _ := metadata.ParseOrder(found.GetSort()) // it has no key unless the answer is sorted
	if order.Key != "" {
		rows[0][0] = strings.ToUpper(Safe(order.Key))
	}
	for _, result := range found.GetResults() {
		rank := fmt.Sprintf("%.3f", result.GetScore())
		if order.Key != "" {
			values := metadata.ValuesOf(order.Key, result.GetMetadata(), result.GetMetadataLists())
			rank = Safe(fmt.Sprintf("%.40s", strings.Join(values, ", ")))
		}
		text := withContext(result, Safe(result.GetText()))
		title := Safe(result.GetTitle())
		if showsBold(out) {
			text = withContext(result, withMatches(result.GetText(), result.GetMatches()))
			title = withMatches(result.GetTitle(), result.GetTitleMatches())
		}
		if title != "" {
			text = "[" + title + "]\n" + text
		}
		if link := result.GetMetadata()["url"]; link != "" {
			text += "\n" + Safe(link)
		}
		rows = append(rows, []string{
			rank,
			Safe(result.GetDocumentId()),
			fmt.Sprint(result.GetVersion()),
			fmt.Sprint(result.GetChunk()),
			text,
		})
	}
	return table(out, rows)
}

func printCounts(out io.Writer, found *picketv1.SearchResponse) {
	if found.Total == nil {
		return
	}
	bound := ""
	switch {
	case found.TotalIsLowerBound && found.Partial:
		bound = "at least "
	case found.TotalIsLowerBound:
		bound = "over "
	}
	fmt.Fprintf(out, "Matching documents: %s%d\n", bound, found.GetTotal())
	for _, facet := range found.Facets {
		var counts []string
		for _, v := range facet.Values {
			counts = append(counts, fmt.Sprintf("%s (%d)", Safe(v.Value), v.Count))
		}
		switch {
		case facet.LeftOut:
			counts = append(counts, "not counted for so many documents")
		case facet.Partial:
			counts = append(counts, "and perhaps more")
		case len(counts) == 0:
			counts = append(counts, "no values")
		}
		fmt.Fprintf(out, "  %s: %s\n", Safe(facet.Key), strings.Join(counts, ", "))
	}
}

// Profile prints where a search's time went.
func Profile(out io.Writer, stages []*picketv1.Stage) error {
	rows, total := [][]string{{"STAGE", "MS", "TIMES", "INDEX ROUNDS"}}, 0.0
	for _, stage := range stages {
		ms := fmt.Sprintf("%.2f", stage.Milliseconds)
		rows = append(rows, []string{Safe(stage.Name), ms, fmt.Sprint(stage.Times), fmt.Sprint(stage.IndexRounds)})
		total += stage.Milliseconds
	}
	fmt.Fprintf(out, "\nThe gateway took %.2f ms.\n", total)
	return table(out, rows)
}
