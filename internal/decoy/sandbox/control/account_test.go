package control

import (
	"fmt"
	"testing"
)

func FuzzFindAccount(f *testing.F) {
	f.Add("root:x:0:0:root:/root:/bin/bash\nnobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n")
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
