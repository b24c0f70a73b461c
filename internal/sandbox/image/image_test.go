package image

import (
	"archive/tar"
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func FuzzFindAccount(f *testing.F) {
	f.Add(basePasswd)
	f.Add("admin:x:-1:0::/:\nother:x:1004:1::/:/bin/sh")
	f.Fuzz(func(t *testing.T, passwd string) {
		created, exists := FindAccount(passwd, "admin")
		if !exists && created.UID < firstUserID {
			t.Fatalf("new account has user id %d", created.UID)
		}
		passwd += fmt.Sprintf("\nadmin:x:%d:%d::%s:/bin/bash\n", created.UID, created.GID, created.Home)
		if found, exists := FindAccount(passwd, "admin"); !exists || found != created {
			t.Fatalf("found %+v, expected %+v", found, created)
		}
	})
}

func TestExtractRefusesAPathOutsideTheRoot(t *testing.T) {
	t.Chdir(t.TempDir())
	var archive bytes.Buffer
	if err := tar.NewWriter(&archive).WriteHeader(&tar.Header{Name: "../outside"}); err != nil {
		t.Fatal(err)
	}
	if err := Extract(bytes.NewReader(archive.Bytes()), false); err == nil || !strings.Contains(err.Error(), "leaves the root") {
		t.Errorf("Extract returned %v, expected a refusal", err)
	}
}
