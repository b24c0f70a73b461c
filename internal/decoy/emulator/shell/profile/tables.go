package profile

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/decoy/hostmodel"
)

const (
	// TreeFormat is the argument of find -printf for the columns of KeyTree. A
	// column of attribute letters precedes them. A time of -1 is not fixed.
	TreeFormat = `|%Ts|%y|%m|%n|%U|%G|%s|%b|%p|%l\n`
	// BootTimePrefix precedes a time in KeyTree that counts from the boot, as in boot+4.
	BootTimePrefix = "boot"
	// AttributeListed marks a directory whose entries are all recorded.
	AttributeListed = "L"
	// AttributeReadOnly marks a file on a read-only file system.
	AttributeReadOnly = "R"

	// ProcessCommand prints the uptime and then a line for each process.
	ProcessCommand = "cat /proc/uptime; ps -N -p $$ -ww -o uid=,pid=,ppid=,vsz=,rss=,tty=,stat=,etimes=,times=,comm=,args="
	// MountCommand prints the file systems that df shows.
	MountCommand = "df -Pk"
)

// Account is a line of /etc/passwd.
type Account struct {
	Name     string
	UID, GID int
	Home     string
}

// Group is a line of /etc/group.
type Group struct {
	Name    string
	GID     int
	Members []string
}

// Daemon is a process that exists before a session starts.
type Daemon struct {
	UID, PID, ParentPID     int
	VirtualKiB, ResidentKiB int
	Terminal, State         string
	// StartDelay is the time from boot to the start of the process.
	StartDelay        time.Duration
	CPUSeconds        int
	Name, CommandLine string
}

// Mount is a line of df.
type Mount struct {
	Source                         string
	SizeKiB, UsedKiB, AvailableKiB int64
	Path                           string
}

func (p *Profile) parseTree(listing string) error {
	if listing == "" {
		return fmt.Errorf("services.ssh has no %q value; create the persona with `decoysplice persona learn`", KeyTree)
	}
	nodes := map[string]*vfs.Node{}
	err := parseRows(KeyTree, strings.Split(strings.TrimSpace(listing), "\n"), "|", func(r *row) {
		attributes := r.readString()
		modTime, isRelative := strings.CutPrefix(r.readString(), BootTimePrefix)
		r.columns = slices.Insert(r.columns, 0, modTime)
		seconds := r.readNumber(10)
		fileType := max(strings.Index(vfs.TypeLetters, strings.Replace(r.readString(), "f", "-", 1)), 0)
		node := &vfs.Node{
			Mode: uint32(fileType<<12) | uint32(r.readNumber(8)), LinkCount: r.readInt(), UID: r.readInt(), GID: r.readInt(),
			Size: r.readNumber(10), BlockCount: r.readNumber(10),
			IsListed: strings.Contains(attributes, AttributeListed), IsReadOnly: strings.Contains(attributes, AttributeReadOnly),
		}
		if seconds >= 0 || isRelative {
			node.HasRelativeTimes = isRelative
			node.AccessTime, node.ModTime = time.Unix(seconds, 0), time.Unix(seconds, 0)
		}
		name := r.readString()
		node.Name, node.Target = text.New(path.Base(name)), r.readString()
		if parent := nodes[path.Dir(name)]; parent != nil && name != "/" {
			parent.AddRecorded(node)
		}
		nodes[name] = node
	})
	if p.Root = nodes["/"]; err == nil && p.Root == nil {
		return fmt.Errorf("services.ssh[%q] has no line for /", KeyTree)
	}
	return err
}

func (p *Profile) parseAccounts() error {
	const passwdKey, groupKey = PrefixFile + "/etc/passwd", PrefixFile + "/etc/group"
	return errors.Join(
		parseRows(passwdKey, p.ListLines(passwdKey), ":", func(r *row) {
			name, _, uid, gid, _, home := r.readString(), r.readString(), r.readInt(), r.readInt(), r.readString(), r.readString()
			p.Accounts = append(p.Accounts, Account{name, uid, gid, home})
		}),
		parseRows(groupKey, p.ListLines(groupKey), ":", func(r *row) {
			name, _, gid, members := r.readString(), r.readString(), r.readInt(), r.readString()
			p.Groups = append(p.Groups, Group{name, gid, strings.Split(members, ",")})
		}))
}

// ListDaemons returns Daemons with the PIDs that they have on host.
func (p *Profile) ListDaemons(host hostmodel.Host) []Daemon {
	cronIndex := slices.IndexFunc(p.Daemons, func(daemon Daemon) bool { return daemon.Name == "cron" })
	if cronIndex < 0 || !strings.HasPrefix(p.values[KeyCronProcess].Data, "{{"+KeyCronProcess) {
		return p.Daemons
	}
	daemons := slices.Clone(p.Daemons)
	for index, daemon := range daemons {
		if daemon.PID >= hostmodel.FirstDaemonPID && daemon.PID < hostmodel.DaemonPIDLimit {
			daemons[index].PID += host.DeriveCronPID() - p.Daemons[cronIndex].PID
		}
	}
	if host.IsVaried {
		return replaceKernelThreads(daemons, host.DeriveHardware())
	}
	return daemons
}

func (p *Profile) parseDaemons() error {
	const sessionAgeLimit = 10 * time.Second
	lines := p.ListLines(KeyProcesses)
	var uptime, idle float64
	if _, err := fmt.Sscan(p.GetString(KeyProcesses), &uptime, &idle); err != nil {
		return fmt.Errorf("services.ssh[%q] does not start with the uptime: %w", KeyProcesses, err)
	}
	p.IdleRatio = idle / max(uptime, 1)
	return parseRows(KeyProcesses, lines[1:], "", func(r *row) {
		daemon := Daemon{
			UID: r.readInt(), PID: r.readInt(), ParentPID: r.readInt(), VirtualKiB: r.readInt(), ResidentKiB: r.readInt(),
			Terminal: r.readString(), State: r.readString(), StartDelay: time.Duration(max(int(uptime)-r.readInt(), 0)) * time.Second,
			CPUSeconds: r.readInt(), Name: r.readString(),
		}
		daemon.CommandLine = strings.Join(r.columns, " ")
		if age := time.Duration(uptime)*time.Second - daemon.StartDelay; daemon.Name == "sshd" && age < sessionAgeLimit {
			p.SessionDaemons = append(p.SessionDaemons, daemon)
		} else {
			p.Daemons = append(p.Daemons, daemon)
		}
	})
}

func (p *Profile) parseMounts() error {
	const key = PrefixOutput + MountCommand
	lines := p.ListLines(key)
	return parseRows(key, lines[min(1, len(lines)):], "", func(r *row) {
		source, size, used, available, _, target := r.readString(), r.readNumber(10), r.readNumber(10), r.readNumber(10), r.readString(), r.readString()
		p.mounts = append(p.mounts, Mount{source, size, used, available, target})
	})
}

func (p *Profile) parseUsage() (err error) {
	// Both values are optional, and are zero if they are missing.
	p.ModelCPUCount, _ = strconv.Atoi(p.GetString(KeyModelCPUCount))
	averages := &p.Load.Averages
	_, _ = fmt.Sscanf(p.GetString(PrefixFile+"/proc/loadavg"), "%f %f %f %d/%d", &averages[0], &averages[1], &averages[2], new(int), &p.Load.ThreadCount)
	p.Memory, err = hostmodel.ParseMemory(p.GetString(PrefixFile + "/proc/meminfo"))
	if err != nil {
		return fmt.Errorf("services.ssh: %w", err)
	}
	return nil
}
