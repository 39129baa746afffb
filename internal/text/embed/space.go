package embed

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
)

// maxModelName keeps a Space short enough for nodes to name it when they connect.
const maxModelName = 128

// A Space says which vectors a cluster holds. Vectors of different spaces can't be compared, so it never changes.
type Space struct {
	Dimensions int `json:"dimensions"`
	// Model names what makes the vectors. It may be empty if clients bring their own.
	Model string `json:"model,omitempty"`
}

// DefaultSpace is that of the hashed embedding.
var DefaultSpace = Space{Dimensions: DefaultDimensions}

// WithDefaults gives a zero Space the default dimensions.
func (s Space) WithDefaults() Space {
	s.Dimensions = cmp.Or(s.Dimensions, DefaultDimensions)
	return s
}

// IsHashed reports whether text without a vector gets the hashed embedding.
func (s Space) IsHashed() bool { return s.WithDefaults() == DefaultSpace }

// Check returns an error unless a cluster can have this space.
func (s Space) Check() error {
	switch {
	case s.Dimensions < 1 || s.Dimensions > MaxDimensions:
		return fmt.Errorf("vectors have from 1 to %d dimensions, not %d", MaxDimensions, s.Dimensions)
	case len(s.Model) > maxModelName:
		return fmt.Errorf("the embedding model's name has %d bytes; the limit is %d", len(s.Model), maxModelName)
	case strings.ContainsFunc(s.Model, unicode.IsControl) || s.Model != strings.TrimSpace(s.Model):
		return errors.New("the embedding model's name holds a control character, or begins or ends with a space")
	}
	return nil
}

// String describes the space for messages, and is different for different spaces.
func (s Space) String() string {
	switch s = s.WithDefaults(); {
	case s.IsHashed():
		return fmt.Sprintf("%d dimensions with the built-in embedding", s.Dimensions)
	case s.Model == "":
		return fmt.Sprintf("%d dimensions", s.Dimensions)
	default:
		return fmt.Sprintf("%d dimensions from the model %s", s.Dimensions, s.Model)
	}
}

// Flags returns the flags of picket init that give a cluster this space.
func (s Space) Flags() string {
	flags := fmt.Sprint("--dimensions ", s.WithDefaults().Dimensions)
	if s.Model != "" {
		flags += fmt.Sprintf(" --embedding-model %q", s.Model)
	}
	return flags
}

// HasWords reports whether a text is worth embedding. A retracted chunk that has none is recognised by all of its
// bytes, which a vector would change.
func HasWords(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) })
}
