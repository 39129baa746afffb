package apijson

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// hasBareNumbers reports whether protojson may have made floats of numbers whose digits matter.
func hasBareNumbers(m proto.Message) bool {
	inLists := func(doc *picketv1.Document) bool {
		for _, list := range doc.MetadataLists {
			for _, item := range list.GetValues() {
				if _, isNumber := item.GetKind().(*structpb.Value_NumberValue); isNumber {
					return true
				}
			}
		}
		return false
	}
	switch m := m.(type) {
	case *picketv1.PutDocumentsRequest:
		return slices.ContainsFunc(m.Documents, inLists)
	case *picketv1.PatchDocumentsRequest:
		return slices.ContainsFunc(m.Patches, func(p *picketv1.Patch) bool { return inLists(&picketv1.Document{MetadataLists: p.MetadataLists}) })
	case *picketv1.Document:
		return inLists(m)
	case *picketv1.SearchRequest:
		return len(m.Where) > 0
	}
	return false
}

// refuseRounded returns an error if valid JSON has a number that a float64 doesn't give back.
func refuseRounded(where jsontext.Value) error {
	for tokens := jsontext.NewDecoder(bytes.NewBuffer(where)); ; {
		token, err := tokens.ReadToken()
		if err != nil {
			return nil // its end
		}
		if token.Kind() != '0' {
			continue
		}
		x, _ := strconv.ParseFloat(token.String(), 64) // protojson has taken it
		if !metadata.IsExactly(x, token.String()) {
			return fmt.Errorf("where has the number %.80s, which would be rounded; put it in quotes", token.String())
		}
	}
}
