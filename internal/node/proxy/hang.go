package proxy

func (p *policy) IsUnresponsive(decoyName string) bool {
	return p.server.decoys.IsUnresponsive(decoyName)
}

func (p *policy) IsExternal(decoyName string) bool {
	return p.server.settings.Load().externalDecoys[decoyName]
}
