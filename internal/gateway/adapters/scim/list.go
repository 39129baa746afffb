package scim

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	scimerrors "github.com/elimity-com/scim/errors"
	scimfilter "github.com/elimity-com/scim/filter"
	"github.com/elimity-com/scim/schema"
	"github.com/scim2/filter-parser/v2"

	"larkmoor.example/picket/internal/base/refusal"
)

const mostResults = 1000

// A view shows resources as one request asks for them.
type view struct {
	*step
	kind  kind
	base  string
	query url.Values
}

func (d directory) view(ctx context.Context, k kind, base string, query url.Values) view {
	return view{&step{ctx: ctx, store: d.store, read: map[string][]byte{}}, k, base, query}
}

func (v view) wantsMembers() bool {
	names := func(parameter string) bool {
		return strings.Contains(strings.ToLower(v.query.Get(parameter)), "members")
	}
	return v.kind.isGroup() && !names("excludedAttributes") && (names("attributes") || !v.query.Has("attributes"))
}

func (v view) show(r *record, withMembers bool) (object, error) {
	shown := maps.Clone(r.Attributes)
	shown["schemas"], shown["id"] = []any{v.kind.schema.ID}, r.id
	shown["meta"] = map[string]any{
		"resourceType": v.kind.name, "created": r.Created.Format(timeFormat), "lastModified": r.Modified.Format(timeFormat),
		"location": v.base + v.kind.endpoint + "/" + r.id,
	}
	if !withMembers {
		return shown, nil
	}
	ids, err := v.idsUnder(memberKey(r.id, ""))
	members := []any{}
	for _, id := range ids {
		members = append(members, map[string]any{"value": id})
	}
	shown["members"] = members
	return shown, err
}

const timeFormat = "2006-01-02T15:04:05.000Z"

func (v view) get(id string) (object, error) {
	r, err := v.record(v.kind, id)
	if err != nil {
		return nil, err
	}
	return v.showAsAsked(r)
}

// showAsAsked heeds the parameters attributes and excludedAttributes. Asking for a part of an attribute gives all of it.
func (v view) showAsAsked(r *record) (object, error) {
	shown, err := v.show(r, v.wantsMembers())
	lists := func(parameter, name string, partsToo bool) bool {
		return slices.ContainsFunc(strings.Split(v.query.Get(parameter), ","), func(path string) bool {
			whole, part, _ := strings.Cut(v.kind.relative(strings.TrimSpace(path)), ".")
			return strings.EqualFold(whole, name) && (partsToo || part == "")
		})
	}
	for name := range r.Attributes {
		if lists("excludedAttributes", name, false) || v.query.Get("attributes") != "" && !lists("attributes", name, true) {
			delete(shown, name)
		}
	}
	return shown, err
}

func (v view) number(parameter string, unset int) (int, error) {
	if !v.query.Has(parameter) {
		return unset, nil
	}
	n, err := strconv.Atoi(v.query.Get(parameter))
	if err != nil {
		return 0, refusal.Invalid("%s must be a whole number", parameter)
	}
	return n, nil
}

// list gives one page, in the order of the names.
func (v view) list() (object, error) {
	first, err := v.number("startIndex", 1)
	if err != nil {
		return nil, err
	}
	count, err := v.number("count", mostResults)
	if err != nil {
		return nil, err
	}
	ids, err := v.matching(v.query.Get("filter"))
	if err != nil {
		return nil, err
	}
	first = max(first, 1)
	page := ids[min(first-1, len(ids)):]
	records, err := v.records(page[:min(max(count, 0), mostResults, len(page))]...)
	resources := make([]object, len(records))
	for i := 0; i < len(records) && err == nil; i++ {
		resources[i], err = v.showAsAsked(records[i])
	}
	return object{
		"schemas":      []string{"urn:ietf:params:scim:api:messages:2.0:ListResponse"},
		"totalResults": len(ids), "startIndex": first, "itemsPerPage": len(resources), "Resources": resources,
	}, err
}

func (v view) matching(text string) (ids []string, _ error) {
	if text == "" {
		return v.candidates(nil)
	}
	searched := v.kind.schema
	searched.Attributes = slices.Concat(searched.Attributes, schema.CommonAttributes())
	parsed, err := parseFilter(text)
	validator := scimfilter.NewFilterValidator(parsed, searched)
	if err != nil || validator.Validate() != nil {
		return nil, scimerrors.ScimErrorInvalidFilter
	}
	candidates, err := v.candidates(parsed)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(candidates, mostResults) {
		records, err := v.records(batch...)
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			shown, err := v.show(r, v.kind.isGroup() && strings.Contains(strings.ToLower(text), "members"))
			if err != nil {
				return nil, err
			}
			if passed, err := passes(validator, shown); err != nil {
				return nil, err
			} else if passed && r.Kind == v.kind.name {
				ids = append(ids, r.id)
			}
		}
	}
	return ids, nil
}

// candidates uses an index where the filter allows, as those of directories do.
func (v view) candidates(e filter.Expression) ([]string, error) {
	if both, ok := e.(*filter.LogicalExpression); ok && both.Operator == filter.AND {
		return v.candidates(both.Left)
	}
	switch by, value, _ := equality(e); strings.ToLower(by) {
	case "id":
		return []string{value}, nil
	case "externalid":
		return v.idsUnder(externalKey(v.kind, value, ""))
	case strings.ToLower(v.kind.nameAttribute):
		return v.idsUnder(nameKey(v.kind, value))
	default:
		if err := v.store.BeginListing(v.ctx); err != nil {
			return nil, err
		}
		return v.idsUnder(nameKey(v.kind, ""))
	}
}
