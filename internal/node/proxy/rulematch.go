package proxy

import (
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol/event"
)

func (c *connection) describeCommand(text string) rules.Command {
	return rules.Command{
		Text: text, Protocol: c.binding.Protocol, Persona: c.binding.Persona, Source: c.binding.Source.Addr(), Time: time.Now(), Limiter: &c.server.ruleLimiter,
	}
}

// tagCommand follows the logging of a command. Unlike an escalation, a tag or an alert applies on every tier.
func (c *connection) tagCommand(text string) {
	c.logRuleMatches(c.ruleSession.FindTags(c.server.settings.Load().rules, c.describeCommand(text)))
}

func (c *connection) logRuleMatches(matches []event.RuleMatch) {
	for _, match := range matches {
		if !c.hasMoved.Load() {
			c.socket.log.AppendEvent(match)
		}
	}
}
