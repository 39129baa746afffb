package validate

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

var questionName = regexp.MustCompile(`^q-[0-9a-f]{12}$`)

// Ask checks a request and each of its suspicions.
func Ask(req *picketv1.AskRequest) error {
	return invalid(checkWrite(req, req.GetRequestId()), each("suspicions", req.GetSuspicions(), checkSuspicion))
}

func checkSuspicion(s *picketv1.Suspicion) error {
	if _, known := picketv1.Suspicion_Reason_name[int32(s.GetReason())]; !known || s.GetReason() == picketv1.Suspicion_REASON_UNSPECIFIED {
		return errors.New("reason is missing or unknown")
	}
	if s.GetGiver() == s.GetTaker() && s.GetReason() != picketv1.Suspicion_REASON_DOUBTED_TEXT {
		return errors.New("giver and taker are the same")
	}
	if len(s.GetTraces()) > MaxItems {
		return fmt.Errorf("it has %d traces, and may have %d", len(s.GetTraces()), MaxItems)
	}
	return cmp.Or(checkName("giver", s.GetGiver(), resources), checkName("taker", s.GetTaker(), resources),
		checkID("name", cmp.Or(s.GetName(), "none")), checkID("folder", cmp.Or(s.GetFolder(), "none")), checkKnown(s))
}

func checkQuestionName(name string) error {
	if name == "" || questionName.MatchString(name) {
		return nil
	}
	if err := checkName("name", name, resources); err != nil {
		return fmt.Errorf("%w, or be a question's, such as q-3f9c01ab52de", err)
	}
	return nil
}

// ListQuestions checks a request.
func ListQuestions(req *picketv1.ListQuestionsRequest) error {
	return invalid(checkKnown(req), checkQuestionName(req.GetName()))
}

// QuoteTraces checks a request.
func QuoteTraces(req *picketv1.QuoteTracesRequest) error {
	if n := len(req.GetTraces()); n == 0 || n > MaxItems {
		return invalid(fmt.Errorf("give 1 to %d traces", MaxItems))
	}
	return invalid(checkKnown(req), checkID("document_id", req.GetDocumentId()))
}

// AnswerQuestion checks a request.
func AnswerQuestion(req *picketv1.AnswerQuestionRequest) error {
	stock := req.GetDeclared()
	declared := len(stock.GetTraces()) + len(stock.GetNames()) + len(stock.GetFolders())
	var err error
	switch release := req.GetVerdict() == picketv1.Verdict_VERDICT_RELEASE; {
	case !release && req.GetVerdict() != picketv1.Verdict_VERDICT_KEEP:
		err = errors.New("verdict must be VERDICT_KEEP or VERDICT_RELEASE")
	case !release && (req.GetStock() || declared > 0):
		err = errors.New("stock goes only with a release")
	case req.GetName() == "" && declared == 0:
		err = errors.New("name is missing")
	case req.GetHolder() != "" && !questionName.MatchString(req.GetName()):
		err = errors.New("holder goes only with a question's name")
	case declared > MaxItems:
		err = fmt.Errorf("declared has %d items, and may have %d", declared, MaxItems)
	}
	for _, name := range slices.Concat(stock.GetNames(), stock.GetFolders()) {
		err = cmp.Or(err, checkID("a name or folder in declared", name))
	}
	if stock != nil {
		err = cmp.Or(err, checkKnown(stock))
	}
	return invalid(checkWrite(req, req.GetRequestId()), checkQuestionName(req.GetName()), err)
}
