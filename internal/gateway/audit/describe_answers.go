package audit

import (
	"bytes"
	"encoding/hex"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// describeAnswer gives a row for each answer in review, and for whatever is declared stock.
func describeAnswer(op *wire.Op) ([]*picketv1.RecordedChange, error) {
	c := &picketv1.RecordedChange{Action: "declared stock"}
	switch key := op.Key; {
	case op.Deleted:
		return nil, nil
	case bytes.HasPrefix(key, keys.AnsweredNamePrefix):
		c.Action, c.Object = "answered", string(key[len(keys.AnsweredNamePrefix):])
	case bytes.HasPrefix(key, keys.StockFolderPrefix):
		c.Object = "folder:" + string(key[len(keys.StockFolderPrefix):])
	case bytes.HasPrefix(key, keys.StockNamePrefix):
		c.Detail = "files named " + string(key[len(keys.StockNamePrefix):])
	case bytes.HasPrefix(key, keys.StockTracePrefix):
		c.Detail = "trace " + hex.EncodeToString(key[len(keys.StockTracePrefix):])
	default:
		return nil, nil
	}
	return []*picketv1.RecordedChange{c}, nil
}

// describeKept gives a row for a restriction that an answer has made a person's own.
func describeKept(is, was keys.Fact) []*picketv1.RecordedChange {
	if is.Sources() == was.Sources() {
		return nil
	}
	c := &picketv1.RecordedChange{Action: "kept", Object: is.Name(), Sources: strings.Split(is.Sources(), ",")}
	if is.Relation != keys.Departure && is.Relation != keys.Level && is.Relation != keys.Suspended && is.Relation != keys.NoInherit {
		r := is.Relationship()
		c.Object, c.Subject = r.Object, r.Subject
	}
	c.Detail = actions[is.Relation][0]
	return []*picketv1.RecordedChange{c}
}

// describeAnsweredFact is describeFact for an answer, which may change nothing but who has a fact.
func describeAnsweredFact(op *wire.Op) ([]*picketv1.RecordedChange, error) {
	found, err := describeFact(op)
	if err != nil || len(found) > 0 || op.Deleted {
		return found, err
	}
	is, _ := keys.ParseFact(op.Key, op.Value) // describeFact has read both
	was, _ := keys.ParseFact(op.Key, op.Old)
	return describeKept(is, was), nil
}
