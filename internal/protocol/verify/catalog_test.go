package verify_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

func loadFieldFile(t *testing.T, text string) (*verify.Catalog, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "site.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return verify.LoadCatalog(path)
}

func TestOperatorFileAddsIdentifier(t *testing.T) {
	catalog, err := loadFieldFile(t, `
version: 1
protocol: ssh
types:
  job_id: {check: identifier, pattern: '\d+'}
rules:
  - {keywords: [sbatch], fields: ['^Submitted batch job {job_id}$']}
  - {keywords: [scancel], input: ['scancel {job_id...}\b']}
`)
	if err != nil {
		t.Fatal(err)
	}
	newLeg(t).requireDivergence("sbatch a", "Submitted batch job 7\n", "Submitted batch job 12\n")
	current := &leg{Verifier: catalog.NewVerifier("ssh", shell.Codec{}), t: t}
	current.requireMatch("sbatch a", "Submitted batch job 7\n", "Submitted batch job 12\n")
	if command := current.translateCommand("scancel 3 7").Command; command != "scancel 3 12" {
		t.Errorf("the command is %q, expected %q", command, "scancel 3 12")
	}
}

func TestInvalidFileNamesLineAndCause(t *testing.T) {
	const header = "version: 1\nprotocol: ssh\n"
	for _, current := range []struct{ text, line, cause string }{
		{"version: 2\n", "1", "not supported"},
		{"version: 1\nrules: [{type: pid}]\n", "2", "needs the key protocol"},
		{header + "rules:\n  - {type: pid}\n  - {fields: ['{nothing}']}\n", "5", "{nothing}"},
		{header + "rules: [{fields: ['abc']}]\n", "3", "no {type} placeholder"},
		{header + "rules: [{input: ['{gauge}']}]\n", "3", "check identifier"},
		{header + "rules: [{command: '('}]\n", "3", "missing closing )"},
		{header + "rules: [{field: a}]\n", "3", "field"},
		{header + "types: {pid: {check: shape}}\n", "3", "already declared"},
		{header + "types: {ab: {check: similar}}\n", "3", `"similar"`},
	} {
		_, err := loadFieldFile(t, current.text)
		if err == nil || !strings.Contains(err.Error(), "site.yaml:"+current.line+":") || !strings.Contains(err.Error(), current.cause) {
			t.Errorf("%q: the error is %v, expected line %s and %q", current.text, err, current.line, current.cause)
		}
	}
}
