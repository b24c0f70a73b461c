package proxy

func (p *policy) IsExternal(decoyName string) bool {
	return p.server.settings.Load().externalDecoys[decoyName]
}
