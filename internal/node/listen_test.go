package node

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPortIsFreeOnceEitherOfTwoClosesReturns(t *testing.T) {
	address := "127.3.0.1:0"
	for range 5000 {
		listener, err := openPort(t.Context(), address)
		require.NoError(t, err)
		address = listener.Addr().String()
		go func() { _, _ = listener.Accept() }()
		runtime.Gosched()
		go func() { _ = listener.Close() }()
		runtime.Gosched()
		_ = listener.Close()
	}
}
