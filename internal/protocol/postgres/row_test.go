package postgres

import (
	"slices"
	"testing"
)

func TestPIDColumnOfAUsersTableIsPlain(t *testing.T) {
	actual := classifyColumns([]Column{{Name: "pid", TableOID: 16400}, {Name: "pid", TableOID: 12221}}, "")
	if expected := []columnClass{classPlain, classBackendPID}; !slices.Equal(actual, expected) {
		t.Errorf("the classes are %v, expected %v", actual, expected)
	}
}
