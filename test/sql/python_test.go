package sql

import (
	"fmt"
	"os/exec"

	"decoysplice/internal/base/testenv"
)

// python is the interpreter for which Debian installs its modules.
const python = "/usr/bin/python3"

func checkPythonDriver(g *target) {
	testenv.Require(g.t, exec.Command(python, "-c", "import psycopg2, pymysql").Run() == nil, "the test needs python3-psycopg2 and python3-pymysql")
	c := g.startProgram(python, "-Xutf8", "testdata/driver.py", g.Protocol, g.Address.String(), g.User, g.Password, g.Database, fmt.Sprint(g.useTLS), g.prelude)
	if line := c.readLine(); line != "ready" {
		g.t.Fatalf("the first line is %q, expected %q", line, "ready")
	}
	g.expectPreludeTier()
	c.expectLines("", `3 True [("it's é",)]`)
	g.expectSession("full", "committed")
}
