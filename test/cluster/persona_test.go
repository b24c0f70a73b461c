package cluster_test

import (
	"bufio"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/persona"
)

func TestConfigApplyDistributesPersonas(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	running := labtest.Start(t, lab.Options{ProxyCount: 1, CheapCounts: map[string]int{"ssh": 1}})
	deployment, err := running.LoadDeployment()
	testenv.RequireNoError(t, err)
	path := deployment.Personas[deployment.Services[0].Persona]
	edited, err := persona.Load(path)
	testenv.RequireNoError(t, err)
	edited.Services["ssh"]["version"] = "SSH-2.0-OpenSSH_99"
	testenv.RequireNoError(t, edited.Save(path))
	running.RunCLI(t, "config", "apply")

	testenv.RequireNoError(t, os.Remove(path))
	testenv.RequireNoError(t, running.Restart("proxy-1"))
	service := running.FindService(t, "ssh")
	testenv.WaitUntil(t, "the proxy sends the new banner without its local file", func() bool {
		conn, err := running.Dial(netip.AddrPortFrom(service.Address, service.Port))
		if err != nil {
			return false
		}
		defer conn.Close()
		testenv.RequireNoError(t, conn.SetDeadline(time.Now().Add(5*time.Second)))
		banner, _ := bufio.NewReader(conn).ReadString('\n')
		return strings.HasPrefix(banner, "SSH-2.0-OpenSSH_99")
	})
}
