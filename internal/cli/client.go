package cli

import (
	"crypto/x509"
	"fmt"

	"github.com/spf13/cobra"

	"regioncheck/client"
	"regioncheck/client/operator"
)

// client connects to the cluster that the shared flags name.
func (a *app) client(cmd *cobra.Command) (*client.Client, error) {
	key, err := a.key(cmd)
	if err != nil {
		return nil, err
	}
	return a.clientWith(cmd, key)
}

func (a *app) clientWith(cmd *cobra.Command, apiKey string) (*client.Client, error) {
	config, err := a.clientConfig(cmd, apiKey)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

func (a *app) clientConfig(cmd *cobra.Command, apiKey string) (client.Config, error) {
	config := client.Config{URLs: a.urls(), APIKey: apiKey, Tenant: a.tenantName(), Sticky: true}
	if a.cellsPath() != "" && (a.cells != "" || len(config.URLs) == 0) {
		return config, usageErrorf("this command acts on one cell: name it with --cell")
	}
	if len(config.URLs) == 0 {
		return config, usageErrorf("name a coordinator with --url or $REGIONCHECK_URL")
	}
	if file, lasting := a.caFile(); lasting {
		config.CAFile = file
	} else if file != "" {
		pem, err := readText(cmd, file)
		if err != nil {
			return config, fmt.Errorf("read the authority: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(pem) {
			return config, fmt.Errorf("%s holds no PEM certificate", file)
		}
	}
	return config, nil
}

// connected returns a command's RunE that has a client for as long as it runs.
func (a *app) connected(run func(cmd *cobra.Command, args []string, service *client.Client) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		service, err := a.client(cmd)
		if err != nil {
			return err
		}
		defer service.Close()
		return run(cmd, args, service)
	}
}

// operating is connected for a command that makes an operator's calls.
func (a *app) operating(run func(cmd *cobra.Command, args []string, service *operator.Client) error) func(*cobra.Command, []string) error {
	return a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
		return run(cmd, args, operator.For(service))
	})
}
