package cli

import (
	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

type scrapeJob struct {
	Name    string            `yaml:"job_name"`
	Scheme  string            `yaml:"scheme"`
	TLS     map[string]string `yaml:"tls_config"`
	Targets []scrapeTarget    `yaml:"static_configs"`
}

type scrapeTarget struct {
	Addresses []string          `yaml:"targets,flow"`
	Labels    map[string]string `yaml:"labels,flow"`
}

func newConfigPrometheusCommand() *cobra.Command {
	command := &cobra.Command{Use: "prometheus", Short: "Print the scrape_configs section for this deployment", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	directory := command.Flags().String("pki", "/etc/prometheus/decoysplice", "`directory` in which Prometheus finds ca.crt, monitor.crt and monitor.key")
	command.RunE = func(command *cobra.Command, _ []string) error {
		deployment, err := flags.loadDeployment()
		if err != nil {
			return err
		}
		encoded, err := yaml.Marshal(map[string][]scrapeJob{"scrape_configs": listScrapeJobs(deployment, pki.GetFiles(*directory, config.MonitorName))})
		if err == nil {
			_, err = command.OutOrStdout().Write(encoded)
		}
		return err
	}
	return command
}

// listScrapeJobs returns one job for each role, since a role is a TLS server name.
func listScrapeJobs(deployment *config.Deployment, files pki.Files) (jobs []scrapeJob) {
	for _, node := range deployment.ListNodes() {
		if name := "decoysplice-" + string(node.Role); len(jobs) == 0 || jobs[len(jobs)-1].Name != name {
			jobs = append(jobs, scrapeJob{Name: name, Scheme: "https", TLS: map[string]string{
				"ca_file": files.Authority, "cert_file": files.Certificate, "key_file": files.Key, "server_name": node.Role.ServerName(),
			}})
		}
		job := &jobs[len(jobs)-1]
		job.Targets = append(job.Targets, scrapeTarget{Addresses: []string{node.MetricsAddress().String()}, Labels: map[string]string{"instance": node.Name}})
	}
	return jobs
}
