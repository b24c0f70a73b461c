package ssh

import (
	"net/netip"
	"os"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/persona"
)

func TestListingHostKeyAlgorithmsComputesNoRSAKey(t *testing.T) {
	directory := t.TempDir()
	identities, err := persona.OpenIdentities(directory)
	testenv.RequireNoError(t, err)
	identity, err := identities.Get(&persona.Persona{}, netip.MustParseAddr("192.0.2.1"))
	testenv.RequireNoError(t, err)
	algorithms := listSignatureAlgorithms(identity.HostKeys[0])
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || len(algorithms) != len(rsaAlgorithms) {
		t.Errorf("algorithms = %q, directory entries = %v, expected those of RSA and only the secret; error %v", algorithms, entries, err)
	}
}
