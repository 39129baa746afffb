package refusal

import (
	"fmt"
	"slices"
	"strings"
)

// List names the offending items of a request, or the first few of many.
func List(items []string) string {
	const most = 10
	var shown []string
	for i, item := range items {
		if len(shown) == most {
			return fmt.Sprintf("%s and up to %d more", strings.Join(shown, ", "), len(items)-i)
		}
		if !slices.Contains(shown, item) {
			shown = append(shown, item)
		}
	}
	return strings.Join(shown, ", ")
}
