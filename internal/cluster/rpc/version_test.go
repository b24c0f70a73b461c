package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
)

func TestPeerWithoutVersionIsRefused(t *testing.T) {
	const expected = "control protocol version is 1, expected " + version
	authority := pkitest.New(t)
	mux := http.NewServeMux()
	Method[string, string]{Path: "/current", Roles: []pki.Role{pki.RoleOperator}}.Handle(mux, func(context.Context, string, string) (string, error) {
		t.Error("the handler ran for a client of version 1")
		return "", nil
	})
	mux.HandleFunc("/earlier", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Del(versionHeader)
		_, _ = io.WriteString(writer, `""`)
	})
	listener, err := tls.Listen("tcp", "127.0.0.1:0", authority.Issue("server", pki.RoleController).ServerConfig(pki.RoleOperator))
	testenv.RequireNoError(t, err)
	go func() { _ = Serve(t.Context(), listener, mux) }()
	client := NewClient(authority.Issue("operator", pki.RoleOperator).ClientConfig(pki.RoleController))

	_, err = Method[string, string]{Path: "/earlier"}.Call(t.Context(), client, listener.Addr().String(), "")
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("a call to a server of version 1 returned %v, expected %q", err, expected)
	}

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+listener.Addr().String()+"/current", strings.NewReader(`""`))
	testenv.RequireNoError(t, err)
	response, err := client.transport.RoundTrip(request)
	testenv.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || !strings.Contains(string(body), expected) {
		t.Errorf("a client of version 1 received %q (error %v), expected %q", body, err, expected)
	}
}
