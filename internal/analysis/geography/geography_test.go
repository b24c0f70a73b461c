package geography

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"decoysplice/internal/base/testenv"
)

func writeDatabase(t *testing.T, prefix string, record mmdbtype.Map) string {
	tree, err := mmdbwriter.New(mmdbwriter.Options{IncludeReservedNetworks: true, IPVersion: 4})
	testenv.RequireNoError(t, err)
	_, network, _ := net.ParseCIDR(prefix)
	testenv.RequireNoError(t, tree.Insert(network, record))
	file, err := os.Create(filepath.Join(t.TempDir(), "test.mmdb"))
	testenv.RequireNoError(t, err)
	defer file.Close()
	_, err = tree.WriteTo(file)
	testenv.RequireNoError(t, err)
	return file.Name()
}

func TestFilesOfSeveralLayoutsAreJoined(t *testing.T) {
	database, err := Open([]string{
		writeDatabase(t, "192.0.2.0/24", mmdbtype.Map{"autonomous_system_number": mmdbtype.Uint32(64500), "autonomous_system_organization": mmdbtype.String("A")}),
		writeDatabase(t, "192.0.2.0/25", mmdbtype.Map{"country": mmdbtype.Map{"iso_code": mmdbtype.String("AA")}}),
		writeDatabase(t, "198.18.0.0/15", mmdbtype.Map{"asn": mmdbtype.String("AS64501"), "as_name": mmdbtype.String("B"), "country": mmdbtype.String("Name"), "country_code": mmdbtype.String("ZZ")}),
		writeDatabase(t, "198.51.100.0/24", mmdbtype.Map{"traits": mmdbtype.Map{"autonomous_system_number": mmdbtype.Uint32(64502), "autonomous_system_organization": mmdbtype.String("C")}}),
	})
	testenv.RequireNoError(t, err)
	for address, expected := range map[string]Location{
		"::ffff:192.0.2.1": {"AS64500", "A", "AA"}, "192.0.2.200": {"AS64500", "A", ""}, "198.18.0.1": {"AS64501", "B", "ZZ"}, "203.0.113.1": {}, "2001:db8::1": {},
		"198.51.100.1": {"AS64502", "C", ""},
	} {
		if actual := database.Locate(netip.MustParseAddr(address)); actual != expected {
			t.Errorf("%s is at %+v, expected %+v", address, actual, expected)
		}
	}
	if _, err := Open([]string{os.DevNull}); err == nil {
		t.Error("an empty file is accepted")
	}
}
