package determinism

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

var (
	// pureReaders change nothing, and print what their arguments and input determine.
	pureReaders = strings.Fields(`: [ arch base64 basename break cat clear continue cut dirname echo egrep exit factor false fgrep getent
		grep groups head id logout md5sum nproc pwd seq sha1sum sha256sum tail test tr true type uname wc which whoami`)
	// volatileReaders change nothing, and print clocks, gauges or process tables.
	volatileReaders = strings.Fields("df du free last ls lsblk lscpu lspci netstat pgrep pidof printenv ps ss stat tty uptime w wait who")
	// writers make the changes that their arguments and input determine.
	writers = strings.Fields("cd chmod chown cp mkdir mktemp mv printf rm rmdir tee touch umask unset")
	// shellWriters are the writers that change only their own shell.
	shellWriters = strings.Fields("cd printf umask unset")
	// nonOpeners read no file that an argument names, so an expansion there cannot hide a volatilePath.
	nonOpeners = strings.Fields(": [ basename chmod chown dirname echo exit factor mkdir mktemp mv printf rm rmdir seq sleep tee test touch tr unset")
	// volatileForms matches the uses of writers that make a link, or use a clock or an unplanned name.
	volatileForms = regexp.MustCompile(`(?s)^(printf .*%[^a-zA-Z%]*\(|mktemp .*--s|cp (.* )?(-\w*s|--sy))`)
	// restrictedCommands matches the harmless forms of other programs.
	restrictedCommands = regexp.MustCompile(`^(hostname|env|date( \+\S+)?|crontab -l|awk '\{ ?print[ $0-9,]*\}'|(ba)?sh( -[is])?|scp( -[dprv])* -[ft]( --)? [\w./~-]+)$`)
	// readingForms matches further forms, without their quotes, that change nothing and may print anything.
	readingForms = regexp.MustCompile(`^(hostname -[dfiIs]|date( -[uR])?( \+[^-]*(-%[^-]*)*)?|command -[vV] .*|history|jobs( -[lnprs]+)?|mount|ifconfig( -a)?|ip (a|addr|r|route)( show)?|` +
		`sort( -[bfhknrtu0-9,]+| [^-]\S*)*|uniq( -[cdiu]+)*( [\w./]+)?|sed( -[Eenr]+)* ([\d,$]*[dpq]|/[^/ ]*/[dp]|s/[^/]*/[^/]*/[gip\d]*)( [\w./][\w./-]*)*)$`)
	awkCommand = regexp.MustCompile(`^[gm]?awk `)
	// awkEffect matches what lets awk write a file or run other code.
	awkEffect = regexp.MustCompile(`(?s)system|getline|@|print.*[>|]| -[^Fv ]`)
)

func (e *lineEffects) inspectProgram(arguments []*syntax.Word) {
	if len(arguments) == 0 {
		return
	}
	name := arguments[0].Lit()
	if directory := path.Dir(name); directory == "/bin" || directory == "/usr/bin" {
		name = path.Base(name)
	}
	unquoted, isExpanded := name, slices.ContainsFunc(arguments, func(word *syntax.Word) bool { return hasExpansion(word.Parts) })
	for _, argument := range arguments[1:] {
		unquoted += " " + quoteRemover.Replace(e.getSource(argument, argument))
	}
	hidesPath := isExpanded && !slices.Contains(nonOpeners, name) || name == "cd" && strings.ContainsAny(unquoted, "*?[{")
	e.isVolatile = e.isVolatile || volatileForms.MatchString(unquoted)
	e.hasUnknownSource = e.hasUnknownSource || hidesPath || name == "printf" && len(arguments) > 1 && hasExpansion(arguments[1].Parts)
	switch {
	case name == "sleep":
		e.hasSlept, e.isUnbounded = true, e.isUnbounded || e.writesLate
	case slices.Contains(pureReaders, name):
	case slices.Contains(volatileReaders, name):
		e.isVolatile = true
	case slices.Contains(writers, name):
		e.isWriter = true
		e.addFileWrite(!slices.Contains(shellWriters, name))
		e.isUnknown = e.isUnknown || strings.HasPrefix(unquoted, "printf -v") // It may set a hookVariable.
	case restrictedCommands.MatchString(e.getSource(arguments[0], arguments[len(arguments)-1])):
		e.isWriter, e.isVolatile = e.isWriter || name == "scp", e.isVolatile || name == "date"
		e.writesFile = e.writesFile || name == "scp" && !slices.ContainsFunc(arguments[:len(arguments)-1], func(word *syntax.Word) bool { return word.Lit() == "-f" })
		// Only a channel's own shell has its stdin reported as commands.
		e.isUnknown = e.isUnknown || strings.HasSuffix(name, "sh") && !restrictedCommands.MatchString(e.line)
	case !isExpanded && (readingForms.MatchString(unquoted) || awkCommand.MatchString(unquoted) && !awkEffect.MatchString(unquoted)):
		e.hasUnknownSource, e.isVolatile = true, e.isVolatile || name == "date"
	default:
		e.isUnknown = true
	}
}

// hasExpansion reports whether the value of a word may have text that its source lacks.
func hasExpansion(parts []syntax.WordPart) bool {
	return slices.ContainsFunc(parts, func(part syntax.WordPart) bool {
		switch part := part.(type) {
		case *syntax.Lit:
			return false
		case *syntax.SglQuoted:
			return part.Dollar
		case *syntax.DblQuoted:
			return hasExpansion(part.Parts)
		default:
			return true
		}
	})
}
