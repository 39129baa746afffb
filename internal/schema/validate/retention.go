package validate

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const maxReason = 1000

// AboutDocument checks a write that names one document.
func AboutDocument(req interface {
	proto.Message
	GetDocumentId() string
	GetRequestId() string
}) error {
	return invalid(checkWrite(req, req.GetRequestId()), checkID("document_id", req.GetDocumentId()))
}

// Purge checks a request.
func Purge(req *picketv1.PurgeRequest) error {
	return cmp.Or(AboutDocument(req), invalid(checkAnswers(req.GetAlso(), req.GetSpare())))
}

// Hold checks a request.
func Hold(req *picketv1.HoldRequest) error {
	if req.GetReason() == "" {
		return invalid(errors.New("reason is empty"))
	}
	return cmp.Or(AboutDocument(req), invalid(checkText("reason", req.GetReason(), maxReason)))
}
