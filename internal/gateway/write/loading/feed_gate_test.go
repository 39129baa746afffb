package loading

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAGatewaysOwnClockDatesNoLoad(t *testing.T) {
	yesterday := time.Now().AddDate(0, 0, -1).UnixMicro()
	s := Service{Now: func() int64 { return yesterday }}
	gate, err := s.readGate(t.Context(), "claims", nil, records{datesFeeds: true})
	require.NoError(t, err)
	require.Equal(t, yesterday, gate.At)
	_, err = s.readGate(t.Context(), "claims", &picketv1.FeedDate{At: time.Now().UnixMicro()}, records{datesFeeds: true})
	require.ErrorContains(t, err, "after the cluster's time")
}
