package apijson

import (
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// refuseEmptyChunks takes a RetractDocumentsRequest. Once it is decoded, an empty list of chunks can't be told from none,
// which means the whole document.
func refuseEmptyChunks(data []byte) error {
	var request struct {
		Retractions []struct {
			Chunks *[]jsontext.Value `json:"chunks"`
		} `json:"retractions"`
	}
	if err := json.Unmarshal(data, &request); err != nil {
		return err
	}
	for i, retraction := range request.Retractions {
		if retraction.Chunks != nil && len(*retraction.Chunks) == 0 {
			return fmt.Errorf("retractions[%d].chunks is empty: name some, or leave it out to retract the whole document", i)
		}
	}
	return nil
}
