package programs

import (
	"regexp"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/vfs"
)

var removedAttributes = regexp.MustCompile(`^-[iaf]+$`)

// runChattr only removes the immutable and append-only attributes. No emulated
// file has either, since adding one is unsupported.
func runChattr(c *invocation) {
	c.RequireSupport(c.hasOption("ia") && len(c.operands) > 0)
	// Unlike getopt, chattr takes attributes only before the files, and has no "--".
	for _, argument := range c.Arguments[1 : len(c.Arguments)-len(c.operands)] {
		c.RequireSupport(removedAttributes.MatchString(argument.Data))
	}
	for path := range c.visitOperands {
		c.RequireSupport(path.Data == "" || path.Data[0] != '+' && path.Data[0] != '=' && path.Data[0] != '-')
		action := "trying to stat"
		node, err := c.FileSystem.Lstat(c.Directory, path.Data)
		if err == nil {
			action, err = "reading flags on", c.FileSystem.CheckAccess(node, vfs.Read)
			if node.HasType(vfs.TypeSymlink) {
				err = syscall.EOPNOTSUPP
			}
		}
		switch {
		case err == nil:
			c.RequireSupport(c.FileSystem.CanKeepFlags(node))
		case c.hasOption("f"):
			c.status = 1
		default:
			c.fail(1, "%s while %s %s", vfs.DescribeError(err), action, path)
		}
	}
}
