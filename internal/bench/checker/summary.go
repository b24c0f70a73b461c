package checker

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"
)

// WriteSummary writes the report for a person to read.
func (r *Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	r.writeScripts(table)
	r.writeDelays(table)
	r.writeTiming(table)
	r.writeFaults(table)
	r.writeResources(table)
	r.Misses.writeGroups(table, "Missed handoffs")
	r.Flags.writeGroups(table, "Flagged sessions")
	r.Fingerprints.writeGroups(table, "Fingerprints")
	r.Violations.writeGroups(table, "Promise violations")
	r.InvalidReasons.writeGroups(table, "The run is invalid")
	r.writeTotals(table)
	r.writeCriteria(table)
	return table.Flush()
}

func (r *Report) writeScripts(table io.Writer) {
	fmt.Fprintln(table, "\nUnnoticed handoffs\tescalations\t20 ms\t150 ms\t1 s")
	for _, name := range slices.Sorted(maps.Keys(r.Scripts)) {
		score := r.Scripts[name]
		fmt.Fprintf(table, "  %s (%s)\t%d\t%.1f%%\t%.1f%%\t%.1f%%\n",
			name, score.Handoff, score.EscalationCount, 100*score.UnnoticedRate, 100*score.UnnoticedRate150ms, 100*score.UnnoticedRate1s)
	}
}

func (r *Report) writeDelays(table io.Writer) {
	writeRow := func(name string, q Quantiles) {
		fmt.Fprintf(table, "  %s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n", name, q.Count, q.P50MS, q.P95MS, q.P99MS, q.MaxMS)
	}
	fmt.Fprintln(table, "\nDelay in ms\tcount\tp50\tp95\tp99\tmax")
	for _, group := range slices.Sorted(maps.Keys(r.AddedDelay)) {
		writeRow("added: "+group, r.AddedDelay[group])
	}
	writeRow("total: vote", r.Votes.Latency)
	writeRow("total: slowest of three decoys", r.Votes.WaitForAllLatency)
	if floor := r.NetworkFloor; floor != (NetworkFloor{}) {
		writeRow(fmt.Sprintf("network floor (%d probes lost)", floor.LostCount), floor.Quantiles)
	}
	writeRow("generator start lag", r.Load.StartLag)
}

func (r *Report) writeTiming(table io.Writer) {
	if len(r.Timing) > 0 {
		fmt.Fprintln(table, "\nTiming test\tsubject\tsamples\tstatistic\t95% bounds\tverdict\tp10, p50, p90 in ms")
	}
	for _, result := range r.Timing {
		fmt.Fprintf(table, "  %s\t%.40s\t%d, %d\t%s %.3f\t%.3f to %.3f\t%s\t%.1f\n", result.Name, removeControls(result.Subject),
			result.SampleCounts[0], result.SampleCounts[1], result.Statistic, result.Value, result.LowerBound, result.UpperBound, result.Verdict, result.QuantilesMS)
	}
}

func (r *Report) writeFaults(table io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	formatImpact := func(impact *Impact) string {
		return fmt.Sprintf("%d\t%.1f\t%.1f\t%.1f%% of %d",
			impact.FailedSessionCount, impact.AddedDelay.P99MS, impact.AddedDelay.MaxMS, 100*impact.UnnoticedRate, impact.EscalationCount)
	}
	fmt.Fprintln(table, "\nFault\tseconds\tsessions there\tfailed\ttimed out\tin a handoff\tothers: failed\tadded ms, p99\tmax\tunnoticed handoffs")
	for _, fault := range r.Faults {
		fmt.Fprintf(table, "  %s %.40s\t%.1f to %.1f\t%d\t%d\t%d\t%d\t%s\n",
			fault.Action, cmp.Or(strings.Join(fault.Nodes, ","), fault.Role), fault.StartSeconds, max(fault.EndSeconds, fault.RestartSeconds),
			fault.SessionCount, fault.FailedSessionCount, fault.TimeoutCount, fault.PendingHandoffCount, strings.TrimSpace(formatImpact(&fault.OtherSessions)+" "+fault.Note))
	}
	fmt.Fprintf(table, "  between faults\t\t\t\t\t\t%s\n", formatImpact(r.BetweenFaults))
}

func (r *Report) writeResources(table io.Writer) {
	if len(r.Resources) > 0 {
		fmt.Fprintln(table, "\nResource\tmedian of each third\tmax\tgrows")
	}
	for _, trend := range r.Resources {
		fmt.Fprintf(table, "  %s\t%.0f\t%.0f\t%t\n", trend.Name, trend.Medians, trend.Maximum, trend.IsGrowing)
	}
}

func (r *Report) writeTotals(table io.Writer) {
	measured, stated := r.Load.Measured, r.Load.Stated
	fmt.Fprintf(table, "\nWorkload %s at scale %g\n", r.Workload, r.Overrides.Scale)
	fmt.Fprintf(table, "  valid\t%t\n", r.Valid)
	fmt.Fprintf(table, "  load, measured/stated\t%d/%d connections, %d/%d exchanges, %d/%d escalations, %d/%d MB\n",
		measured.ConnectionCount, stated.ConnectionCount, measured.ExchangeCount, stated.ExchangeCount,
		measured.EscalationCount, stated.EscalationCount, measured.PayloadBytes/1e6, stated.PayloadBytes/1e6)
	fmt.Fprintf(table, "  unnoticed handoffs\t%.2f%% of %d (%.2f%% at 150 ms, %.2f%% at 1 s), %d more on a node with a fault\n",
		100*r.UnnoticedRate, r.EscalationCount, 100*r.UnnoticedRate150ms, 100*r.UnnoticedRate1s, r.FaultedCount)
	fmt.Fprintf(table, "  false handoffs\t%d of %d\n", r.FalseHandoffCount, r.Checked.HandoffCount)
	fmt.Fprintf(table, "  promise violations\t%d in %d logged exchanges, %d replies, %d votes, %d reads of state and %d migrations\n",
		r.PromiseViolationCount, r.Checked.LoggedExchangeCount, r.Checked.ReplyCount, r.Checked.VoteCount, r.Checked.StateReadCount, r.Checked.MigrationCount)
	fmt.Fprintf(table, "  without evidence\t%d replies of killed decoys, %d votes under congestion or after a fault, %d copies on destroyed machines\n",
		r.Checked.UnjournaledReplyCount, r.Checked.UndecidedVoteCount, r.Checked.UnprovenCopyCount)
	fmt.Fprintf(table, "  capture log\t%d acknowledged bytes not logged, %d records with one copy\n", r.Capture.UnloggedAcknowledgedBytes, r.Capture.UnderReplicatedRecordCount)
	fmt.Fprintf(table, "  flagged sessions\t%.2f%% of %d\n", 100*r.FlaggedSessionRate, r.SessionCount)
	fmt.Fprintf(table, "  votes\t%.2f%% reached three decoys (%.2f%% before the reply), cheap decoy load %.2f\n",
		100*r.Votes.ThreeDecoyShare, 100*r.Votes.ThreeDecoyShareBeforeReply, r.Votes.CheapDecoyLoad)
	fmt.Fprintf(table, "  full-machine cost\t%.2f\n", r.FullMachineCost)
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(r.CPUSeconds)) {
		roles = append(roles, fmt.Sprintf("%s %.1f", role, r.CPUSeconds[role]))
	}
	fmt.Fprintf(table, "  CPU seconds\t%s\n", strings.Join(roles, ", "))
}

func (r *Report) writeCriteria(table io.Writer) {
	fmt.Fprintln(table, "\nCriteria of the peak workload\tvalue\tlimit\tverdict")
	for _, criterion := range r.Criteria {
		name := strings.TrimSpace(criterion.Name + " " + criterion.Subject)
		fmt.Fprintf(table, "  %s\t%.5g\t%s %.5g\t%s\n", name, criterion.Value, criterion.Relation, criterion.Limit, criterion.Verdict)
	}
}

func (f Findings) writeGroups(output io.Writer, title string) {
	if len(f) > 0 {
		fmt.Fprintf(output, "\n%s\n", title)
	}
	for _, group := range slices.SortedStableFunc(slices.Values(f), func(a, b *FindingGroup) int { return cmp.Compare(b.Count, a.Count) }) {
		fmt.Fprintf(output, "%7d  %s\n", group.Count, group.Cause)
		for _, example := range group.Examples {
			fmt.Fprintf(output, "%11s%s %s\n", "", cmp.Or(example.CaptureID, example.Session), removeControls(example.Detail))
		}
	}
}

// removeControls keeps text that a server supplied inert in a terminal.
func removeControls(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, text)
}
