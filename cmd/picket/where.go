package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/structpb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// selectionFlags are the flags of search that say which chunks are wanted.
type selectionFlags struct{ filters, where, folders, documents []string }

func addSelectionFlags(cmd *cobra.Command) *selectionFlags {
	s, f := &selectionFlags{}, cmd.Flags()
	f.StringArrayVar(&s.filters, "filter", nil,
		"keep documents whose metadata has this `KEY=VALUE`; repeat for several")
	f.StringArrayVar(&s.where, "where", nil,
		"keep documents that meet this `CONDITION`, such as 'amount>=1000', "+
			"'filed<2026-03-01' or 'status!=closed|void'; repeat for several")
	f.StringArrayVar(&s.folders, "folder", nil, "search only below the folder with this `ID`; repeat for several")
	f.StringArrayVar(&s.documents, "document", nil,
		"search only the document with this `ID`, beside any --folder; repeat for several")
	return s
}

func (s *selectionFlags) apply(req *picketv1.SearchRequest) (err error) {
	if len(s.folders)+len(s.documents) > 0 {
		req.Within = &picketv1.Within{Folders: s.folders, Documents: s.documents}
	}
	if req.Filter, err = parseFilters(s.filters); err != nil {
		return err
	}
	req.Where, err = parseWhere(s.where)
	return err
}

func parseFilters(pairs []string) (map[string]string, error) {
	filter := map[string]string{}
	for _, pair := range pairs {
		key, value, ok := strings.Cut(pair, "=")
		if _, repeated := filter[key]; !ok || repeated {
			return nil, fmt.Errorf("--filter %q: want KEY=VALUE, and each key once", pair)
		}
		filter[key] = value
	}
	return filter, nil
}

// comparison is a key, an operator, and an operand that doesn't begin like another operator.
var comparison = regexp.MustCompile(`^\s*([^<>=!]*[^<>=!\s])\s*(<=|>=|!=|==|<|>|=)\s*([^<>=\s].*?)\s*$`)

func parseWhere(conditions []string) (map[string]*picketv1.Condition, error) {
	where := map[string]*picketv1.Condition{}
	for _, text := range conditions {
		parts := comparison.FindStringSubmatch(text)
		if parts == nil {
			return nil, fmt.Errorf("--where %q: want a key, one of = != < <= > >=, and a value; "+
				"put it in quotes, so that the shell leaves < and > alone", text)
		}
		key := parts[1]
		if where[key] == nil {
			where[key] = &picketv1.Condition{}
		}
		if err := addComparison(where[key], parts[2], parts[3]); err != nil {
			return nil, fmt.Errorf("--where %q: %w", text, err)
		}
	}
	return where, nil
}

var errRepeated = errors.New("the key already has such a condition; for any of several values, write KEY=A|B")

func addComparison(c *picketv1.Condition, operator, operand string) error {
	if bound, ok := map[string]**structpb.Value{"<": &c.Lt, "<=": &c.Lte, ">": &c.Gt, ">=": &c.Gte}[operator]; ok {
		if *bound != nil {
			return errRepeated
		}
		*bound = metadata.Operand(unquote(operand))
		return nil
	}
	switch {
	case operator == "!=":
		c.Not = cmp.Or(c.Not, &picketv1.Condition{})
		c = c.Not
	case c.OneOf != nil:
		return errRepeated
	}
	c.OneOf = cmp.Or(c.OneOf, &structpb.ListValue{})
	for choice := range strings.SplitSeq(operand, "|") {
		choice = strings.TrimSpace(choice)
		value := metadata.Operand(choice)
		if bare := unquote(choice); bare != choice {
			value = structpb.NewStringValue(bare)
		}
		c.OneOf.Values = append(c.OneOf.Values, value)
	}
	return nil
}

// unquote takes off a pair of quotes, which make an operand text even if it looks like a number.
func unquote(operand string) string {
	if last := len(operand) - 1; last > 0 && operand[0] == operand[last] && strings.ContainsAny(operand[:1], `"'`) {
		return operand[1:last]
	}
	return operand
}
