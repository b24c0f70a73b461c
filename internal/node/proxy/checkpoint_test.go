package proxy

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/transcript"
)

var addsSchema = flag.String("schema", "", "store this build's schema of session state under this `name`")

// The directory of a stateVersion has the schema of each release with that version.
func TestStateOfEarlierBuildsIsReadable(t *testing.T) {
	directory := filepath.Join("testdata", fmt.Sprint("state-", stateVersion))
	if *addsSchema != "" {
		encoded, err := json.Marshal(snapshot.Describe(stateRoots, []any{&transcript.Transcript{}, &verify.Catalog{}}))
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, os.MkdirAll(directory, 0o755))
		testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, *addsSchema+".json"), append(encoded, '\n'), 0o644))
	}
	files, err := os.ReadDir(directory)
	testenv.RequireNoError(t, err)
	for _, file := range files {
		var earlier snapshot.Description
		encoded, err := os.ReadFile(filepath.Join(directory, file.Name()))
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, json.Unmarshal(encoded, &earlier))
		if err := earlier.CheckReadable(stateRoots...); err != nil {
			t.Errorf("a session of %s cannot move to this build:\n%v\nFollow the rules of package snapshot, or raise stateVersion. Before a release, replace its schema with:\n"+
				"go test ./internal/node/proxy -run TestStateOfEarlierBuilds -schema unreleased", file.Name(), err)
		}
	}
}

func TestAnotherStateVersionIsRefused(t *testing.T) {
	_, err := decodeStateFormat(encodeStateFormat())
	testenv.RequireNoError(t, err)
	if _, err := decodeStateFormat(fmt.Appendf(nil, `{"version": %d}`, stateVersion+1)); err == nil {
		t.Error("a later stateVersion was accepted")
	}
}
