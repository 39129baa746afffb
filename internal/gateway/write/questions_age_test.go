package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestStatusWarnsOfAQuestionAfterAWeek(t *testing.T) {
	opened := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	totals, status := &picketv1.ListQuestionsResponse{Total: 1, Oldest: timestamppb.New(opened)}, &wire.NodeStatus{}
	reportQuestions(nil, opened, status)
	reportQuestions(totals, opened.AddDate(0, 0, 6), status)
	require.Empty(t, status.Warnings)
	reportQuestions(totals, opened.AddDate(0, 0, 8), status)
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "2026-03-01")
}
