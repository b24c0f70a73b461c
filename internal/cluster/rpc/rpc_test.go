package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"strings"
	"testing"

	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
)

func TestCallEnforcesRolesAndClassifiesErrors(t *testing.T) {
	authority := pkitest.New(t)
	method := Method[string, string]{Path: "/v1/test", Roles: []pki.Role{pki.RoleOperator}}
	mux := http.NewServeMux()
	method.Handle(mux, func(_ context.Context, caller, request string) (string, error) {
		return caller, map[string]error{"retry": ErrUnavailable, "invalid": errors.New("invalid request")}[request]
	})
	listener, err := tls.Listen("tcp", "127.0.0.1:0", authority.Issue("server", pki.RoleController).ServerConfig(pki.RoleOperator, pki.RoleProxy))
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = Serve(t.Context(), listener, mux) }()

	operator := authority.Issue("alice", pki.RoleOperator)
	trusted := operator.ClientConfig(pki.RoleController)
	foreign := pkitest.New(t).Issue("alice", pki.RoleOperator).ClientConfig(pki.RoleController)
	foreign.RootCAs = trusted.RootCAs
	for name, test := range map[string]struct {
		config         *tls.Config
		request, cause string
		unavailable    bool
	}{
		"allowed":                {config: trusted},
		"rejected request":       {config: trusted, request: "invalid", cause: "invalid request"},
		"unavailable server":     {config: trusted, request: "retry", cause: "unavailable", unavailable: true},
		"role without the call":  {config: authority.Issue("p", pki.RoleProxy).ClientConfig(pki.RoleController), cause: `has role "proxy"`},
		"role without any call":  {config: authority.Issue("a", pki.RoleAgent).ClientConfig(pki.RoleController), unavailable: true},
		"server of another role": {config: operator.ClientConfig(pki.RoleCapture), cause: "certificate is valid for controller", unavailable: true},
		"foreign authority":      {config: foreign, unavailable: true},
	} {
		caller, err := method.Call(t.Context(), NewClient(test.config), listener.Addr().String(), test.request)
		if test.cause == "" && !test.unavailable {
			if err != nil || caller != "alice" {
				t.Errorf("%s: caller = %q, error = %v", name, caller, err)
			}
		} else if err == nil || !strings.Contains(err.Error(), test.cause) || errors.Is(err, ErrUnavailable) != test.unavailable {
			t.Errorf("%s: error = %v, expected %q with unavailable = %t", name, err, test.cause, test.unavailable)
		}
	}
}
