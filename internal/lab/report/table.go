package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/lumen-archive/lumen/internal/lab/checker"
)

// table is one section of the report. The terminal and the page show the same tables.
type table struct {
	Header []string
	Rows   [][]string
}

func formatCell(value any) string {
	number, ok := value.(Number)
	switch {
	case !ok:
		return fmt.Sprint(value)
	case math.IsInf(float64(number), 1):
		return "inf"
	case number >= 100:
		return fmt.Sprintf("%.0f", number)
	case number >= 10:
		return fmt.Sprintf("%.1f", number)
	default:
		return fmt.Sprintf("%.3f", number)
	}
}

func (t *table) addRow(values ...any) {
	row := make([]string, len(values))
	for index, value := range values {
		row[index] = formatCell(value)
	}
	t.Rows = append(t.Rows, row)
}

func formatPercent(ratio Number) string { return fmt.Sprintf("%.2f%%", 100*ratio) }

func (r *Report) buildTables() []table {
	tables := []table{r.tabulateSlowdowns(), r.tabulateCauses(), r.tabulateLatencies(), tabulateNodes("Per storage node", r.Node)}
	if r.Dense != nil {
		tables = append(tables, tabulateNodes("Per node in the dense range", r.Dense.Node))
	}
	tables = append(tables, r.tabulateTotals(), r.tabulateGoals(), r.tabulateViolations())
	return filter(tables, func(section table) bool { return len(section.Rows) > 0 })
}

func (r *Report) tabulateSlowdowns() table {
	t := table{Header: []string{"Download slowdown", "count", "success", "mean", "p50", "p90", "p99", "max"}}
	if r.Download == nil {
		return t
	}
	addGroup := func(name string, s Slowdowns) {
		if s.Count > 0 && (s.Count != r.Download.Count || name == "all") {
			t.addRow(name, s.Count, formatPercent(s.SuccessRatio), s.Mean, s.P50, s.P90, s.P99, s.Max)
		}
	}
	addGroup("all", r.Download.Slowdowns)
	addGroup("available", r.Download.Available)
	addGroup("unavailable", r.Download.Unavailable)
	for _, name := range slices.Sorted(maps.Keys(r.Download.Groups)) {
		addGroup(name, r.Download.Groups[name])
	}
	addGroup("in_progress_at_start", r.Download.InProgressAtStart)
	return t
}

func (r *Report) tabulateCauses() table {
	t := table{Header: append([]string{"Time spent, in ideal times"}, causeNames...)}
	if r.Download == nil {
		return t
	}
	addCauses := func(name string, causes Causes) {
		row := []any{name}
		for _, field := range causes.listFields() {
			row = append(row, *field)
		}
		t.addRow(row...)
	}
	addCauses("middle half", r.Download.Typical.Causes)
	addCauses("slowest 1%, successful ones", r.Download.Slowest.Causes)
	for _, example := range r.Download.Slowest.Examples {
		addCauses(fmt.Sprintf("#%d %s x, %.0f MB at %.0f s, %s", example.ID, formatCell(example.Slowdown),
			float64(example.Size)/1e6, example.Start, strings.Join(example.Reader, " ")), example.Causes)
	}
	return t
}

func (r *Report) tabulateLatencies() table {
	t := table{Header: []string{"Latency, ms", "count", "success", "p50", "p90", "p99", "max"}}
	addGroup := func(name string, l Latencies) {
		if l.Count > 0 {
			t.addRow(name, l.Count, formatPercent(l.SuccessRatio), l.P50, l.P90, l.P99, l.Max)
		}
	}
	addLookups := func(prefix string, lookups *Lookups) {
		for _, name := range slices.Sorted(maps.Keys(lookups.Groups)) {
			addGroup(prefix+name, lookups.Groups[name])
		}
	}
	if r.Lookup != nil {
		addLookups("lookup, ", r.Lookup)
	}
	if r.Dense != nil {
		addLookups("lookup in the dense range, ", r.Dense.Lookup)
	}
	if r.Download != nil {
		addGroup("download, manifest", r.Download.Phases.Manifest)
		addGroup("download, first block", r.Download.Phases.FirstBlock)
		addGroup("download, 90% of its bytes", r.Download.Phases.MostBytes)
		addGroup("download, its last 10% alone", r.Download.Phases.Remainder)
		addGroup("slowest holder search of a file", r.Download.SlowestHolderSearch)
		addGroup("slowest first block of a file", r.Download.SlowestLookup)
	}
	if r.Playback != nil {
		addGroup("video, first byte", r.Playback.FirstByte)
		addGroup("video, stalled", r.Playback.Stall)
	}
	if r.Absent != nil {
		addGroup("absent key", r.Absent.Latencies)
	}
	if r.HotKey != nil {
		addGroup("hot key", r.HotKey.Latencies)
		addGroup("hot key, first 5 s", r.HotKey.Onset)
		addGroup("its neighbors, before", r.HotKey.NeighborBefore)
		addGroup("its neighbors, during", r.HotKey.Neighbor)
	}
	for _, label := range slices.Sorted(maps.Keys(r.Streams)) {
		addGroup("stream "+label, r.Streams[label].Latencies)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Archive.Groups)) {
		addGroup(name, r.Archive.Groups[name])
	}
	return t
}

func tabulateNodes(title string, nodes Nodes) table {
	t := table{Header: []string{title, "count", "mean", "p50", "p99", "max"}}
	addSpread := func(name string, s Spread) {
		if s.Count > 0 {
			t.addRow(name, s.Count, s.Mean, s.P50, s.P99, s.Max)
		}
	}
	addSpread("kB/s sent", nodes.SentRate)
	addSpread("kB/s received", nodes.ReceivedRate)
	for _, name := range slices.Sorted(maps.Keys(nodes.UplinkUse)) {
		addSpread("uplink use, "+name, nodes.UplinkUse[name])
	}
	addSpread("use of one core", nodes.CPUUse)
	addSpread("use of the disk's time", nodes.DiskUse)
	addSpread("use of the quota", nodes.QuotaUse)
	addSpread("MB of anonymous memory", nodes.Memory)
	addSpread("live peers", nodes.Peers)
	addSpread("chunks", nodes.Chunks)
	addSpread("provider records, if any", nodes.Records)
	addSpread("seconds to open the disk", nodes.StartDelay)
	addSpread("seconds to join and catch up", nodes.JoinDelay)
	return t
}

func (r *Report) tabulateTotals() table {
	t, host := table{Header: []string{"Totals", ""}}, r.Host
	addLine := func(name, format string, arguments ...any) { t.addRow(name, fmt.Sprintf(format, arguments...)) }
	if download := r.Download; download != nil {
		addLine("downloads", "%s; %d promised; %.1f in progress at slowdown 1", formatCounts(download.Outcomes), download.PromisedCount, download.OfferedConcurrency)
		addLine("goodput", "%s of the downlinks; %s of bytes received twice", formatPercent(r.GoodputRatio), formatPercent(r.DuplicateRatio))
	}
	if upload := r.Upload; upload != nil {
		addLine("uploads", "%s; %.0f MB saved", formatCounts(upload.Outcomes), float64(upload.SavedBytes)/1e6)
		if ratios := upload.UplinkRatioByVersion; ratios != nil {
			addLine("saved share of uplink", "%.2f, %.2f, %.2f for versions 1, 2, 3", ratios[1], ratios[2], ratios[3])
		}
	}
	if lookup := r.Lookup; lookup != nil {
		addLine("round trips of a lookup", "mean %.2f, p99 %.0f for version 3; mean %.2f, p99 %.0f for new readers", lookup.RoundTrips["version_3"].Mean,
			lookup.RoundTrips["version_3"].P99, lookup.RoundTrips["new_reader"].Mean, lookup.RoundTrips["new_reader"].P99)
	}
	addLine("quotas", "%s used", formatPercent(r.Node.FillRatio))
	addLine("send ratio", "%.3f for downloads (upper bound %.3f), %.3f for all traffic", r.SendRatio, r.SendRatioBound, r.SendRatioAll)
	if caches := r.Caches; caches.Records.Peak > 0 {
		addLine("caches", "%.1f MB and %.0f records at the peak; %.1f MB and %.0f at the end",
			caches.Bytes.Peak/1e6, caches.Records.Peak, caches.Bytes.Final/1e6, caches.Records.Final)
	}
	addLine("host CPU", "%.0f%% busy; of %d usable cores, storage nodes took %.1f and clients %.1f; %.1f µs a packet",
		100*host.CPURatio, host.CoreCount, host.StorageCores, host.ClientCores, host.CPUPerPacket)
	addLine("emulator", "%d packets dropped by the host; p99 lateness %.1f ms; nodes CPU-bound %s of the time",
		host.DroppedPackets, host.LatenessP99, formatPercent(host.ThrottledRatio))
	if paths := host.Paths; paths.ProbeCount > 0 {
		addLine("real network", "round trip p50 %.1f ms, p90 %.1f ms, p99 %.1f ms; %s of %d probes lost",
			paths.P50, paths.P90, paths.P99, formatPercent(paths.LossRatio), paths.ProbeCount)
	}
	addLine("time", "%.0f s of setup, %.0f s of workload", host.SetupTime, host.RunTime)
	return t
}

func formatCounts[Name ~string](counts map[Name]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}

func (r *Report) tabulateGoals() table {
	t := table{Header: []string{"Goals", "goal", "measured", ""}}
	for _, result := range r.Goals {
		verdict := "MISSED"
		if result.IsMet {
			verdict = "met"
		}
		t.addRow(result.Key, result.Goal, result.formatValue(), verdict)
	}
	return t
}

func (r *Report) tabulateViolations() table {
	t := table{Header: []string{"Violations", "count"}}
	for _, kind := range checker.Kinds {
		t.addRow(kind, r.Violations[kind])
	}
	return t
}

// listNotes returns the violations, errors and warnings as sentences.
func (r *Report) listNotes() []string {
	var notes []string
	for _, violation := range r.ViolationExamples {
		notes = append(notes, fmt.Sprintf("VIOLATION %s (%d) at %.1f s: %s", violation.Kind, violation.Count, violation.Time, violation.Detail))
	}
	for _, incident := range r.ErrorExamples {
		notes = append(notes, fmt.Sprintf("ERROR at %.1f s, node %d: %s", incident.Time, incident.Node, incident.Detail))
	}
	if r.Upload != nil && r.Upload.ErrorExample != "" {
		notes = append(notes, "An upload failed: "+r.Upload.ErrorExample)
	}
	for _, warning := range r.Warnings {
		notes = append(notes, "Warning: "+warning)
	}
	return notes
}

func (r *Report) formatTitle() string {
	return fmt.Sprintf("%s, seed %d: %d storage nodes on %d machine(s)", r.Scenario, r.Seed, r.NodeCount, r.MachineCount)
}

// WriteTable writes the report for a terminal.
func (r *Report) WriteTable(writer io.Writer) error {
	var text strings.Builder
	text.WriteString(r.formatTitle() + "\n\n")
	for _, section := range r.buildTables() {
		text.WriteString(strings.Join(section.Header, "\t") + "\n")
		for _, row := range section.Rows {
			text.WriteString("  " + strings.Join(row, "\t") + "\n")
		}
		text.WriteString("\n")
	}
	for _, note := range r.listNotes() {
		text.WriteString(strings.ReplaceAll(note, "\t", " ") + "\n")
	}
	aligned := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(aligned, text.String()); err != nil {
		return err
	}
	return aligned.Flush()
}
