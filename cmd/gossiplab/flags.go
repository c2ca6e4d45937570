package main

import (
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/platform/security"
)

// scenarioFlags modify the scenario of a command.
type scenarioFlags struct {
	seed      uint64
	overrides []string
}

func addScenarioFlags(command *cobra.Command) *scenarioFlags {
	var f scenarioFlags
	command.Flags().Uint64Var(&f.seed, "seed", 0, "seed (default: the scenario's)")
	command.Flags().StringArrayVar(&f.overrides, "set", nil, "override a scenario key, as in network.peers=2000; repeatable")
	return &f
}

func (f *scenarioFlags) listOverrides(command *cobra.Command) []string {
	if command.Flags().Changed("seed") {
		return append(f.overrides, fmt.Sprint("seed=", f.seed))
	}
	return f.overrides
}

// launchFlags configure the processes that a command starts.
type launchFlags struct {
	mapperPath       string
	coordinatorFlags []string
}

func addLaunchFlags(command *cobra.Command) *launchFlags {
	var f launchFlags
	command.Flags().StringVar(&f.mapperPath, "mapper", "", "the gossipmap program (default: beside gossiplab, or on PATH)")
	addCoordinatorFlag(command, &f.coordinatorFlags)
	return &f
}

func addCoordinatorFlag(command *cobra.Command, values *[]string) {
	command.Flags().StringArrayVar(values, "coordinator-flag", nil, "additional coordinator flag, as in --coordinator-flag=--budget=5; repeatable")
}

// addProfileFlag wraps command.RunE, which must be set.
func addProfileFlag(command *cobra.Command) {
	path, runCommand := command.Flags().String("cpu-profile", "", "write a pprof CPU profile of this process to this file"), command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *path == "" {
			return runCommand(command, arguments)
		}
		profile, err := os.Create(*path)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return runCommand(command, arguments)
	}
}

func (f *launchFlags) buildLaunch() (cluster.Launch, error) {
	programs, err := cluster.FindPrograms(f.mapperPath)
	return cluster.Launch{Programs: programs, CoordinatorFlags: f.coordinatorFlags}, err
}

// apiFlags identify the coordinators of a running cluster.
type apiFlags struct {
	urls                 []string
	credentialsDirectory string
}

func addAPIFlags(command *cobra.Command) *apiFlags {
	var f apiFlags
	command.Flags().StringSliceVar(&f.urls, "api", nil, "API addresses or URLs of all coordinators (required)")
	command.Flags().StringVar(&f.credentialsDirectory, "credentials", "", "directory with ca.pem and admin.token or read.token")
	cobra.CheckErr(command.MarkFlagRequired("api"))
	return &f
}

func (f *apiFlags) loadConfig() (client.Config, error) {
	credentials, err := security.LoadClient(f.credentialsDirectory)
	return client.Config{URLs: f.urls, TLS: credentials.TLS, Token: credentials.Token}, err
}

func addOutputFlag(command *cobra.Command) *string {
	outputDirectory := command.Flags().String("output", "", "output directory; the output of an earlier run in it is replaced (required)")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return outputDirectory
}
