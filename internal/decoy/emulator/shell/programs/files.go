package programs

import (
	"errors"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/protocol/shell"
)

const directoryMode = vfs.TypeDirectory | 0o777&^vfs.Umask

// failUsage prints a diagnostic with the usual hint of coreutils.
func (c *invocation) failUsage(format string, arguments ...any) {
	c.fail(1, "%s\nTry '%s --help' for more information.", text.Format(format, arguments...), c.Arguments[0])
}

// visitOperands yields the operands for as long as the budget lasts.
func (c *invocation) visitOperands(yield func(text.Text) bool) {
	for _, operand := range c.operands {
		if !c.SpendBudget(kernel.StepCost) || !yield(operand) {
			return
		}
	}
}

// visitChildren calls visit for each entry of the directory at path.
func (c *invocation) visitChildren(path text.Text, directory *vfs.Node, visit func(path text.Text, child *vfs.Node)) {
	const pathSizeLimit = 2048
	children, err := c.FileSystem.ReadDirectory(directory)
	if err != nil || path.Len() > pathSizeLimit || c.FileSystem.CheckAccess(directory, vfs.Execute) != nil {
		c.MarkUnsupported()
		return
	}
	c.RequireSupport(!directory.HasUnknownOrder || c.GetName() == "rm" || c.GetName() == "chmod")
	for _, child := range children {
		if c.SpendBudget(kernel.StepCost) {
			visit(vfs.JoinPath(path, child.Name), child)
		}
	}
}

func runMkdir(c *invocation) {
	if len(c.operands) == 0 {
		c.failUsage("missing operand")
	}
	for path := range c.visitOperands {
		isCreated := true
		for index := 1; c.hasOption("p") && isCreated && index < path.TrimRight("/").Len(); index++ {
			if path.Data[index] == '/' && path.Data[index-1] != '/' {
				isCreated = c.SpendBudget(kernel.StepCost) && c.createDirectory(path.Slice(0, index), syscall.ENOTDIR)
			}
		}
		if isCreated {
			c.createDirectory(path, syscall.EEXIST)
		}
	}
}

// createDirectory reports conflictErr if path is a file of another type.
func (c *invocation) createDirectory(path text.Text, conflictErr error) bool {
	_, err := c.FileSystem.Create(c.Directory, path, directoryMode)
	if errors.Is(err, syscall.EEXIST) && c.hasOption("p") {
		if _, err = c.Stat(path.Data + "/"); err != nil {
			err = conflictErr
		}
	}
	if err != nil {
		c.failWithError(1, err, "cannot create directory %s", c.quoteForLocale(path))
	}
	return err == nil
}

func runTouch(c *invocation) {
	if len(c.operands) == 0 {
		c.failUsage("missing file operand")
	}
	for path := range c.visitOperands {
		c.RequireSupport(path.Data != "-")
		_, openErr := c.Open(path, os.O_WRONLY|os.O_CREATE, 0o666)
		node, err := c.Stat(path.Data)
		if err == nil {
			err = c.FileSystem.SetTimes(node, c.FileSystem.GetTime(), c.FileSystem.GetTime())
		}
		if err != nil && openErr != nil && !errors.Is(openErr, syscall.EISDIR) {
			c.failWithError(1, openErr, "cannot touch %s", c.quoteName(path))
		} else if err != nil {
			c.failWithError(1, err, "setting times of %s", c.quoteName(path))
		}
	}
}

func runMktemp(c *invocation) {
	const minimumRandomSize = 3
	c.RequireSupport(len(c.operands) <= 1 && c.Getenv("TMPDIR").Data == "")
	template := c.listOperands(shell.DefaultTempTemplate)[0]
	start, end := shell.LocateTempName(template.Data)
	prefix, name := template.Slice(0, start), make([]byte, end-start)
	c.RequireSupport(end == 0 || !strings.Contains(template.Data[end:], "/"))
	if len(name) < minimumRandomSize {
		c.fail(1, "too few X's in template %s", c.quoteForLocale(template))
		return
	}
	c.EscalateForOwnIdentifier()
	c.TempNames.FillName(name)
	mode, kind := uint32(vfs.TypeRegular|0o600), "file"
	if c.hasOption("d") {
		mode, kind = vfs.TypeDirectory|0o700, "directory"
	}
	path := text.Concat(prefix, text.NewField(text.TempName, string(name)), template.SliceFrom(end))
	if _, err := c.FileSystem.Create(c.Directory, path, mode); err != nil {
		c.failWithError(1, err, "failed to create %s via template %s", kind, c.quoteForLocale(template))
		return
	}
	c.PrintFormat("%s\n", path)
}

func runRm(c *invocation) {
	if len(c.operands) == 0 && !c.hasOption("f") {
		c.failUsage("missing operand")
	}
	for path := range c.visitOperands {
		node, err := c.FileSystem.Lstat(c.Directory, path.Data)
		if err == nil && node.IsDirectory() && !c.hasOption("rR") {
			err = syscall.EISDIR
		}
		switch _, name := vfs.SplitPath(path); {
		case c.hasOption("f") && (errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR)):
		case err != nil:
			c.failWithError(1, err, "cannot remove %s", c.quoteName(path))
		case strings.Contains(path.Data, ".") && (name.Data == "." || name.Data == ".."):
			c.fail(1, "refusing to remove '.' or '..' directory: skipping %s", c.quoteName(path))
		case node == c.FileSystem.Root:
			c.RequireSupport(path.Data == "/")
			c.fail(1, "it is dangerous to operate recursively on '/'")
			c.fail(1, "use --no-preserve-root to override this failsafe")
		default:
			c.removeTree(path, node)
		}
	}
}

func (c *invocation) removeTree(path text.Text, node *vfs.Node) {
	if node.IsDirectory() {
		c.visitChildren(path, node, c.removeTree)
	}
	c.rejectConfirmation(node)
	if err := c.FileSystem.Remove(node); err != nil && !errors.Is(err, syscall.ENOTEMPTY) {
		c.RequireSupport(!node.IsDirectory())
		c.failWithError(1, err, "cannot remove %s", c.quoteName(path))
	}
}

// rejectConfirmation marks the reply if rm or mv would ask before unlinking node.
func (c *invocation) rejectConfirmation(node *vfs.Node) {
	c.RequireSupport(!c.IsTerminal(kernel.Stdin) || c.hasOption("f") || c.Account.UID == 0 || c.FileSystem.CheckAccess(node, vfs.Write) == nil)
}

var (
	octalMode    = regexp.MustCompile(`^[0-7]{1,4}$`)
	symbolicMode = regexp.MustCompile(`^[ugoa]*([-+=][rwxXst]*){1,8}(,[ugoa]*([-+=][rwxXst]*){1,8}){0,8}$`)
	modeAction   = regexp.MustCompile(`[-+=][rwxXst]*`)
	modeBits     = map[rune]uint32{
		'u': 0o4700, 'g': 0o2070, 'o': 0o1007, 'a': 0o7777,
		'r': 0o444, 'w': 0o222, 'x': 0o111, 's': vfs.SetUID | vfs.SetGID, 't': vfs.Sticky,
	}
)

func runChmod(c *invocation) {
	const modeSizeLimit = 64
	if len(c.operands) == 0 {
		c.failUsage("missing operand")
		return
	}
	mode := c.operands[0]
	isOption := strings.HasPrefix(mode.Data, "-")
	switch c.operands = c.operands[1:]; {
	case len(c.operands) == 0:
		c.RequireSupport(!isOption)
		c.failUsage("missing operand after %s", c.quoteForLocale(mode))
	case mode.Len() > modeSizeLimit || !octalMode.MatchString(mode.Data) && !symbolicMode.MatchString(mode.Data):
		c.RequireSupport(!strings.ContainsAny(mode.Data, "-+=0"))
		c.failUsage("invalid mode: %s", c.quoteForLocale(mode))
		return
	}
	for path := range c.visitOperands {
		c.RequireSupport(!strings.HasPrefix(path.Data, "-"))
		node, err := c.Stat(path.Data)
		if err != nil {
			c.failWithError(1, err, "cannot access %s", c.quoteName(path))
			continue
		}
		// chmod warns if the umask limits a mode that looks like an option.
		c.RequireSupport(!isOption || node.Mode&vfs.Umask == 0 || !strings.Contains(mode.Data, "w"))
		c.changeMode(path, node, mode.Data)
	}
}

func (c *invocation) changeMode(path text.Text, node *vfs.Node, mode string) {
	if node.HasType(vfs.TypeSymlink) {
		return
	}
	if err := c.FileSystem.SetMode(node, computeMode(node, mode)); err != nil {
		c.failWithError(1, err, "changing permissions of %s", c.quoteName(path))
	}
	if c.hasOption("R") && node.IsDirectory() {
		c.visitChildren(path, node, func(path text.Text, child *vfs.Node) { c.changeMode(path, child, mode) })
	}
}

// computeMode applies a valid octal or symbolic mode to that of node.
func computeMode(node *vfs.Node, specification string) uint32 {
	mode, preserved := node.Mode, uint32(0)
	if node.IsDirectory() {
		preserved = vfs.SetUID | vfs.SetGID
	}
	if number, err := strconv.ParseUint(specification, 8, 32); err == nil {
		return mode&preserved | uint32(number)
	}
	for clause := range strings.SplitSeq(specification, ",") {
		affected := combineModeBits(clause[:strings.IndexAny(clause, "-+=")])
		settable := affected
		if affected == 0 {
			affected, settable = modeBits['a'], modeBits['a']&^vfs.Umask
		}
		for _, action := range modeAction.FindAllString(clause, -1) {
			if node.IsDirectory() || mode&0o111 != 0 {
				action = strings.ReplaceAll(action, "X", "x")
			}
			switch bits := combineModeBits(action) & settable; action[0] {
			case '+':
				mode |= bits
			case '-':
				mode &^= bits
			default:
				mode = mode&^(affected&^preserved) | bits
			}
		}
	}
	return mode
}

func combineModeBits(letters string) (bits uint32) {
	for _, letter := range letters {
		bits |= modeBits[letter]
	}
	return bits
}

func runBasename(c *invocation) {
	path := c.listOperands("")[0]
	c.RequireSupport(len(c.operands) == 1 && strings.Trim(path.Data, "/") != "")
	_, name := vfs.SplitPath(path)
	c.PrintFormat("%s\n", name)
}

func runDirname(c *invocation) {
	c.RequireSupport(len(c.operands) == 1)
	directory, _ := vfs.SplitPath(c.listOperands("")[0])
	if directory.Data == "" {
		directory = text.New(".")
	}
	c.PrintFormat("%s\n", directory.Slice(0, max(directory.TrimRight("/").Len(), 1)))
}
