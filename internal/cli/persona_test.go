package cli

import (
	"strings"
	"testing"
)

func TestPasswordInAnEndpointIsRejectedAndRedacted(t *testing.T) {
	_, err := parseEndpoints([]string{"postgres://alice:secret@127.0.0.1:5432"}, "")
	if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "DECOYSPLICE_POSTGRES_PASSWORD") {
		t.Errorf("the error is %v, expected one that names the variable and not the password", err)
	}
}
