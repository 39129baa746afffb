package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHelpListsEveryCommandUnderAJob(t *testing.T) {
	for _, command := range rootCommand().Commands() {
		if command.Name() != "version" {
			require.NotEmpty(t, command.GroupID, "add %s with addGroup", command.Name())
		}
	}
}
