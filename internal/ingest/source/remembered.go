package source

import (
	"encoding/json"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/extract"
	"larkmoor.example/picket/internal/ingest/memo"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// mostRemembered is how much text a run keeps in memory between its readings of its files.
const mostRemembered = 256 << 20

// A Passing is an error that is no fault of a file's bytes, so it is never remembered.
type Passing struct{ error }

func (p Passing) Unwrap() error { return p.error }

type outcome struct {
	Content
	err error
}

// A Verdict is a reader's error in a form that can be stored. The zero one is no error.
type Verdict struct {
	Why        string `json:",omitempty"`
	IsTextless bool   `json:",omitempty"`
}

// VerdictOf takes an error, which may be nil.
func VerdictOf(err error) Verdict {
	if err == nil {
		return Verdict{}
	}
	return Verdict{err.Error(), extract.IsTextless(err)}
}

// Err returns an error with the same words, for which extract.IsTextless says the same.
func (v Verdict) Err() error {
	switch {
	case v.Why == "":
		return nil
	case v.IsTextless:
		return unconverted{errors.New(v.Why)}
	}
	return errors.New(v.Why)
}

// A storedOutcome is a stored format.
type storedOutcome struct {
	Document []byte   `json:",omitempty"`
	Doubts   []string `json:",omitempty"`
	Verdict
	// Edition is that of the readers that made it.
	Edition int `json:",omitempty"`
}

// readersEdition counts the releases that have read workbooks, slides and messages anew. A conversion is kept for every build, but
// only as it was read, so those are converted again. The others aren't: OCR takes long, and may give other text.
const readersEdition = 1

func isReadAnew(doc *picketv1.Document) bool {
	return len(fingerprint.Envelopes(doc)) > 0 || slices.ContainsFunc(doc.GetChunks(), func(c *picketv1.Chunk) bool {
		_, isSheet := c.GetMetadata()["sheet"]
		_, isSlide := c.GetMetadata()["slide"]
		return isSheet || isSlide
	})
}

// remember calls read once for each key, as far as memory and the store hold what it returned.
func (r *Reader) remember(store memo.Store, key memo.Key, read func() (Content, error)) (Content, error) {
	shared, _, _ := r.flights.Do(string(key[:]), func() (any, error) {
		if known, ok := r.recent.Load(key); ok {
			return known, nil
		}
		o, isStored := decodeOutcome(store.Get(key))
		if !isStored || r.Retry && (o.err != nil || store == r.parsed && len(o.Doubts) > 0) {
			if o.Content, o.err = read(); errors.As(o.err, new(Passing)) {
				return o, nil
			}
			isStored = store.Put(key, o.encode())
		}
		// A second conversion would take long, and might give other text.
		if r.recentSize.Add(int64(o.Document.SizeVT())) <= mostRemembered || store == r.converted && !isStored {
			r.recent.Store(key, o)
		}
		return o, nil
	})
	o := shared.(outcome)
	if o.err != nil {
		return Content{}, o.err
	}
	return Content{proto.CloneOf(o.Document), slices.Clone(o.Doubts)}, nil
}

func (o outcome) encode() []byte {
	doc, _ := o.Document.MarshalVT() // these types always encode
	encoded, _ := json.Marshal(storedOutcome{doc, o.Doubts, VerdictOf(o.err), readersEdition})
	return encoded
}

func decodeOutcome(encoded []byte) (o outcome, ok bool) {
	var stored storedOutcome
	if json.Unmarshal(encoded, &stored) != nil {
		return o, false
	}
	if o.Doubts, o.err = stored.Doubts, stored.Err(); len(stored.Document) == 0 {
		return o, true
	}
	o.Document = &picketv1.Document{}
	err := o.Document.UnmarshalVT(stored.Document)
	return o, err == nil && (stored.Edition >= readersEdition || !isReadAnew(o.Document))
}
