package age

import (
	"encoding/json"
	"errors"
)

const storedFormat = 1

// storedHistory is a History that is stored by itself, as that of a source's document files is.
type storedHistory struct {
	Format int `json:"format"`
	History
}

// EncodeHistory returns the stored form.
func EncodeHistory(h History) ([]byte, error) { return json.Marshal(storedHistory{storedFormat, h}) }

// ParseHistory undoes EncodeHistory. No bytes stand for a new source.
func ParseHistory(encoded []byte) (History, error) {
	var stored storedHistory
	if len(encoded) > 0 && (json.Unmarshal(encoded, &stored) != nil || stored.Format != storedFormat) {
		return History{}, errors.New("its history was written by a newer release or another program")
	}
	return stored.History, nil
}
