package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/emulator/emulators"
	"decoysplice/internal/learn"
	"decoysplice/internal/persona"
)

func newPersonaCommand() *cobra.Command {
	command := &cobra.Command{Use: "persona", Short: "Create the description of a fake host"}
	command.AddCommand(newLearnCommand())
	return command
}

func newLearnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "learn --output FILE [URL...]",
		Short: "Record a persona from a full machine and check the cheap decoys against it",
		Long: `Record a persona from a full machine and check the cheap decoys against it.

Each URL names one service of the machine, as PROTOCOL://USER@HOST:PORT, and the
environment variable DECOYSPLICE_<PROTOCOL>_PASSWORD holds its password. With --decoy,
the machine is reached through its running agent. With neither, it is a sandbox on this host.`,
	}
	var options learn.Options
	flags := command.Flags()
	outputPath := flags.String("output", "", "persona file to write; its base name is the persona's name")
	accounts := flags.StringArray("account", nil, "login that attackers may use, as PROTOCOL:USER:PASSWORD (repeatable)")
	isUpdate := flags.Bool("update", false, "keep the accounts, the settings and the other protocols of the existing output file")
	keyPath := flags.String("key", "", "private key file for the ssh URL")
	failureDelay := flags.Duration("failed-login-delay", 2*time.Second, "mean delay of a failed SSH login, unless it is measured")
	isVerbose := flags.Bool("verbose", false, "list every checked input, with the diff of each divergence")
	decoyName := flags.String("decoy", "", "`name` of a full machine in the deployment file; needs the operator's certificate")
	configPath := flags.String("config", config.FileName, "deployment `file` for --decoy")
	flags.DurationVar(&options.ReplyTimeout, "reply-timeout", learn.DefaultReplyTimeout, "how long the machine may be silent within a login or a reply")
	flags.StringSliceVar(&options.Protocols, "protocols", nil, "protocols to learn without URLs (default all)")
	flags.BoolVar(&options.Real, "real", false, "run OpenSSH and Postfix in the sandbox")
	flags.IntVar(&options.TimingRoundCount, "timing-rounds", 12, "how often each command and login is timed")
	flags.DurationVar(&options.TimingInterval, "timing-interval", 10*time.Millisecond, "idle time between timed commands")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.RunE = func(command *cobra.Command, urls []string) (err error) {
		options.Name = strings.TrimSuffix(filepath.Base(*outputPath), filepath.Ext(*outputPath))
		options.Report = func(report learn.ServiceReport) { printServiceReport(command.OutOrStdout(), report, *isVerbose) }
		options.ReportStep = func(step string) { slog.Info(step) }
		// PAM varies its delay by up to a half in either direction.
		options.Handshake = map[string]persona.Samples{string(persona.PhaseFailedLogin): learn.SpreadSamples(*failureDelay/2, *failureDelay*3/2)}
		if options.Accounts, err = parseAccounts(*accounts); err != nil {
			return err
		}
		endpoints, err := parseEndpoints(urls, *keyPath)
		if err != nil {
			return err
		}
		previous := &persona.Persona{}
		if *isUpdate {
			if previous, err = persona.Load(*outputPath); err != nil {
				return err
			}
		}
		options.Accounts = previous.MergeAccounts(options.Accounts)
		learned, err := learnMachine(command.Context(), endpoints, *configPath, *decoyName, options)
		if err != nil {
			return err
		}
		learned.InheritSettings(previous)
		if learned.InheritServices(previous); !*isUpdate && len(endpoints) == 0 {
			learn.EnableVariety(learned)
		}
		return learned.Save(*outputPath)
	}
	return command
}

func learnMachine(ctx context.Context, endpoints map[string]learn.Endpoint, configPath, decoyName string, options learn.Options) (*persona.Persona, error) {
	switch {
	case len(endpoints) > 0 && decoyName != "":
		return nil, errors.New("--decoy and URLs both name a machine: pass only one of them")
	case len(endpoints) > 0:
		return learn.LearnRemote(ctx, endpoints, options)
	case decoyName == "":
		return learn.LearnLocal(ctx, options)
	}
	deployment, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	return learn.LearnDecoy(ctx, deployment, decoyName, options)
}

func parseAccounts(values []string) (accounts []persona.Account, err error) {
	for _, value := range values {
		parts := strings.SplitN(value, ":", 3)
		if len(parts) != 3 {
			return nil, fmt.Errorf("--account %q is not PROTOCOL:USER:PASSWORD", value)
		}
		accounts = append(accounts, persona.Account{Protocol: parts[0], User: parts[1], Password: parts[2]})
	}
	return accounts, nil
}

func parseEndpoints(urls []string, keyPath string) (map[string]learn.Endpoint, error) {
	endpoints := map[string]learn.Endpoint{}
	for _, value := range urls {
		parsed, err := url.Parse(value)
		if err != nil || parsed.Port() == "" {
			return nil, fmt.Errorf("URL %q is not PROTOCOL://USER@HOST:PORT", value)
		}
		if _, ok := emulators.Find(parsed.Scheme); !ok {
			return nil, fmt.Errorf("protocol %q has no bundled emulator", parsed.Scheme)
		}
		variable := "DECOYSPLICE_" + strings.ToUpper(parsed.Scheme) + "_PASSWORD"
		if _, hasPassword := parsed.User.Password(); hasPassword {
			return nil, fmt.Errorf("URL %q has a password, which other users can see; set the variable %s instead", parsed.Redacted(), variable)
		}
		endpoint := learn.Endpoint{Address: parsed.Host, User: parsed.User.Username(), Password: os.Getenv(variable)}
		if parsed.Scheme == "ssh" && keyPath == "" && endpoint.Password == "" {
			return nil, fmt.Errorf("URL %q needs --key or the variable %s", value, variable)
		}
		if parsed.Scheme == "ssh" && keyPath != "" {
			if endpoint.PrivateKey, err = os.ReadFile(keyPath); err != nil {
				return nil, err
			}
		}
		endpoints[parsed.Scheme] = endpoint
	}
	return endpoints, nil
}

func printServiceReport(output io.Writer, report learn.ServiceReport, isVerbose bool) {
	var details strings.Builder
	reproducedCount := 0
	for _, key := range report.VolatileKeys {
		fmt.Fprintf(&details, "  volatile    %+q\n", key)
	}
	for _, check := range report.Checks {
		verdict := "reproduced"
		switch {
		case check.IsFlagged:
			verdict = "escalates"
		case check.Divergence != nil:
			verdict = "differs"
		default:
			reproducedCount++
		}
		if line := fmt.Sprintf("  %-11s %+.100q\n", verdict, check.Input); isVerbose || verdict != "reproduced" && !strings.Contains(details.String(), line) {
			details.WriteString(line)
		}
		if isVerbose && check.Divergence != nil {
			fmt.Fprintln(&details, check.Divergence.Diff)
		}
	}
	fmt.Fprintf(output, "%s: the cheap decoy reproduces %d of %d checked replies\n%s", report.Protocol, reproducedCount, len(report.Checks), &details)
}
