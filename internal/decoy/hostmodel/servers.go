package hostmodel

import (
	"cmp"
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

// ServerStartDelay is the time from a host's boot to the start of its servers.
const ServerStartDelay = 4217 * time.Millisecond

// ServerProcess is a process of a server other than sshd. Emulators and slots imitate it.
type ServerProcess struct {
	// Protocol is that of the server's listeners. Its first process owns them.
	Protocol       string
	PID, ParentPID int
	// Unit lacks the suffix ".service". State is the column STAT of ps.
	User, Unit, State             string
	Name, Executable, CommandLine string
	VirtualKiB, ResidentKiB       int
}

const (
	postgresProgram  = "/usr/lib/postgresql/15/bin/postgres"
	postgresUnit     = "postgresql@15-main"
	postfixDirectory = "/usr/lib/postfix/sbin/"
)

// serverProcesses has PIDs relative to that of cron, and a ParentPID of 0 for process 1.
var serverProcesses = []ServerProcess{
	{"telnet", 6, 0, "root", "inetutils-inetd", "Ss", "inetutils-inetd", "/usr/sbin/inetutils-inetd", "/usr/sbin/inetutils-inetd --foreground", 4304, 1920},
	{"modbus", 44, 0, "root", "mbusd", "Ss", "mbusd", "/usr/local/bin/mbusd", "/usr/local/bin/mbusd -d -p /dev/ttyS0", 2484, 1012},
	{"s7comm", 46, 0, "root", "s7gateway", "Ss", "s7gateway", "/usr/local/bin/s7gateway", "/usr/local/bin/s7gateway", 14228, 3876},
	{"smtp", 56, 0, "root", "postfix@-", "Ss", "master", postfixDirectory + "master", postfixDirectory + "master -w", 42656, 4712},
	{"smtp", 57, 56, "postfix", "postfix@-", "S", "pickup", postfixDirectory + "pickup", "pickup -l -t unix -u -c", 43048, 6796},
	{"smtp", 58, 56, "postfix", "postfix@-", "S", "qmgr", postfixDirectory + "qmgr", "qmgr -l -t unix -u", 43096, 6856},
}

// databaseProcesses has the same PIDs on every address, because a pool starts its servers before they have one. A real
// database takes the PIDs of its imitation, so the one before each is free, and so are those of MariaDB's threads.
var databaseProcesses = []ServerProcess{
	{"mysql", 742, 1, "mysql", "mariadb", "Sl", "mariadbd", "/usr/sbin/mariadbd", "/usr/sbin/mariadbd --defaults-file=/var/lib/mysql/my.cnf", 806140, 62812},
	{"postgres", 770, 1, "postgres", postgresUnit, "S", "postgres", postgresProgram, postgresProgram + " -D /var/lib/postgresql/15/main", 98852, 23412},
	{"postgres", 772, 770, "postgres", postgresUnit, "Ss", "postgres", postgresProgram, "postgres: 15/main: checkpointer", 98984, 6040},
	{"postgres", 773, 770, "postgres", postgresUnit, "Ss", "postgres", postgresProgram, "postgres: 15/main: background writer", 99000, 6168},
	{"postgres", 775, 770, "postgres", postgresUnit, "Ss", "postgres", postgresProgram, "postgres: 15/main: walwriter", 98852, 6680},
	{"postgres", 776, 770, "postgres", postgresUnit, "Ss", "postgres", postgresProgram, "postgres: 15/main: autovacuum launcher", 100440, 8728},
	{"postgres", 777, 770, "postgres", postgresUnit, "Ss", "postgres", postgresProgram, "postgres: 15/main: logical replication launcher", 100420, 7960},
}

// FindDatabasePIDs returns the range of the processes of the database of protocolName, or zeros.
func FindDatabasePIDs(protocolName string) (firstPID, lastPID int) {
	for _, process := range databaseProcesses {
		if process.Protocol == protocolName {
			firstPID, lastPID = cmp.Or(firstPID, process.PID), process.PID
		}
	}
	return firstPID, lastPID
}

// ListServerProcesses returns the processes behind listeners, in the order of their PIDs.
func (h Host) ListServerProcesses(listeners []protocol.Listener) (processes []ServerProcess) {
	if len(listeners) == 0 {
		return nil
	}
	cronPID := h.DeriveCronPID()
	for _, process := range serverProcesses {
		if process.PID += cronPID; process.ParentPID == 0 {
			process.ParentPID = 1
		} else {
			process.ParentPID += cronPID
		}
		processes = append(processes, process)
	}
	return slices.DeleteFunc(append(processes, databaseProcesses...), func(process ServerProcess) bool {
		return !slices.ContainsFunc(listeners, func(listener protocol.Listener) bool { return listener.Protocol == process.Protocol })
	})
}
