package cli

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// app holds the flags that every command shares.
type app struct {
	url        string
	apiKey     string
	apiKeyFile string
	ca         string
	tenant     string
	json       bool
	// cells is the file of cells, and cell the one of them that url and ca have been taken from.
	cells, cell string
	// data is the index, or the folder of them, of the commands that prove.
	data string
	// line is the whole command line.
	line []string
}

// addFlags leaves the environment out of the flags' defaults, which help prints.
func (a *app) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&a.url, "url", "", "coordinators' URLs, separated by commas ($REGIONCHECK_URL)")
	flags.StringVar(&a.apiKey, "api-key", "", "API key; other users can see it here, so prefer $REGIONCHECK_API_KEY")
	flags.StringVar(&a.apiKeyFile, "api-key-file", "", "file that holds the API key ($REGIONCHECK_API_KEY_FILE)")
	flags.StringVar(&a.ca, "ca", "", "PEM file of the cluster's authority; default: the system's ($REGIONCHECK_CA)")
	flags.StringVar(&a.tenant, "tenant", "", "tenant that an admin key acts for ($REGIONCHECK_TENANT)")
	flags.StringVar(&a.cells, "cells", "", "file of cells, in place of --url, --ca and a key ($REGIONCHECK_CELLS)")
	flags.StringVar(&a.cell, "cell", "", "the one cell of that file to act on")
	flags.BoolVar(&a.json, "json", false, "print JSON")
}

// key returns the API key, or "" if none was given. Flags beat the environment.
func (a *app) key(cmd *cobra.Command) (_ string, err error) {
	key, file := a.apiKey, a.apiKeyFile
	if key == "" && file == "" {
		key, file = os.Getenv("REGIONCHECK_API_KEY"), os.Getenv("REGIONCHECK_API_KEY_FILE")
	}
	if key != "" {
		file = ""
	}
	// It is kept, since the file may be a pipe, which can be read only once.
	if a.apiKey, err = readSecret(cmd, file, key); err != nil {
		return "", fmt.Errorf("read the API key: %w", err)
	}
	return a.apiKey, nil
}

func (a *app) urls() []string {
	return strings.FieldsFunc(cmp.Or(a.url, os.Getenv("REGIONCHECK_URL")), func(r rune) bool { return r == ',' || r == ' ' })
}

func (a *app) tenantName() string { return cmp.Or(a.tenant, os.Getenv("REGIONCHECK_TENANT")) }
