package full

import "slices"

// NeedsSandboxes reports whether a machine with these Options.Protocols and Options.Real runs programs.
func NeedsSandboxes(protocols []string, isReal bool) bool {
	return len(protocols) == 0 || slices.ContainsFunc(protocols, func(name string) bool {
		return builtinServers[name] == nil || isReal && realDaemons[name] != nil
	})
}
