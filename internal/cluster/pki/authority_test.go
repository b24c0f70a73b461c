package pki

import (
	"errors"
	"os"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

func issueInto(t *testing.T, directory string, roles map[string]Role) int {
	t.Helper()
	count, err := IssueMissing(directory, roles)
	if err != nil {
		t.Fatal(err)
	}
	return count
}

func TestIssueMissingKeepsExistingCertificates(t *testing.T) {
	directory := t.TempDir()
	issueInto(t, directory, map[string]Role{"a": RoleProxy})
	roles := map[string]Role{"a": RoleProxy, "b": RoleAgent}
	if count := issueInto(t, directory, roles); count != 1 {
		t.Errorf("issued %d certificates, expected 1", count)
	}
	for name, role := range roles {
		if credentials, err := Load(directory, name); err != nil || credentials.Role != role {
			t.Errorf("Load(%q) = %v, %v, expected role %q", name, credentials, err, role)
		}
		if info, err := os.Stat(GetFiles(directory, name).Key); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("the key of %q is %v, %v, expected mode 0600", name, info, err)
		}
	}
}

func TestLoadRejectsMisplacedFiles(t *testing.T) {
	own, foreign := t.TempDir(), t.TempDir()
	for cause, source := range map[string]string{`was issued to "a"`: own, "unknown authority": foreign} {
		issueInto(t, own, nil)
		issueInto(t, source, map[string]Role{"a": RoleProxy})
		from, to := GetFiles(source, "a"), GetFiles(own, "b")
		if err := errors.Join(os.Rename(from.Key, to.Key), os.Rename(from.Certificate, to.Certificate)); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(own, "b"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error = %v, expected %q", err, cause)
		}
	}
}

func TestIssueMissingOverwritesNoKey(t *testing.T) {
	roles := map[string]Role{"a": RoleProxy}
	for name, isRefused := range map[string]bool{AuthorityName: true, "a": false} {
		directory := t.TempDir()
		issueInto(t, directory, roles)
		files := GetFiles(directory, name)
		expected, err := os.ReadFile(files.Key)
		testenv.RequireNoError(t, errors.Join(err, os.Remove(files.Certificate)))
		_, err = IssueMissing(directory, roles)
		if actual, _ := os.ReadFile(files.Key); string(actual) != string(expected) || (err != nil) != isRefused {
			t.Errorf("without the certificate of %q: error %v, key kept: %t", name, err, string(actual) == string(expected))
		}
		if _, err := Load(directory, "a"); (err != nil) != isRefused {
			t.Errorf("without the certificate of %q: Load gives error %v", name, err)
		}
	}
}

func TestAuthorityIsNotReplacedBesideItsCertificates(t *testing.T) {
	directory, roles := t.TempDir(), map[string]Role{"a": RoleProxy}
	issueInto(t, directory, roles)
	files := GetFiles(directory, AuthorityName)
	testenv.RequireNoError(t, os.Remove(files.Key))
	issueInto(t, directory, roles)
	testenv.RequireNoError(t, os.Remove(files.Certificate))
	if _, err := IssueMissing(directory, roles); err == nil {
		t.Error("a second authority was created")
	}
}
