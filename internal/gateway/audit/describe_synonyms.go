package audit

import (
	"bytes"
	"errors"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/synonym"
)

// synonymsName is the object of every change to the synonyms.
const synonymsName = "search:synonyms"

// describeSynonyms has a change for each rule that came or went. It says nothing of the other control records.
func describeSynonyms(op *wire.Op) (found []*picketv1.RecordedChange, _ error) {
	if !bytes.Equal(op.Key, keys.SynonymsKey) {
		return nil, nil
	}
	var is, was picketv1.SynonymList
	if err := errors.Join(is.UnmarshalVT(op.Value), was.UnmarshalVT(op.Old)); err != nil {
		return nil, err
	}
	for _, r := range synonym.Without(&was, &is) {
		found = append(found, &picketv1.RecordedChange{Action: "rule removed", Object: synonymsName, Detail: synonym.Line(r)})
	}
	for _, r := range synonym.Without(&is, &was) {
		found = append(found, &picketv1.RecordedChange{Action: "rule added", Object: synonymsName, Detail: synonym.Line(r)})
	}
	return found, nil
}
